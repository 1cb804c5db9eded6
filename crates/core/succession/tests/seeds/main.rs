//! Successions in seeds: lagging survivors, holes, late copies, purges and changes of rights, several times over.
//!
//! The oracle is what clients were told. `SEEDS=N` plays more, and `SEED=N` one.

mod cases;
mod uploads;
mod world;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use quorumline_agreement::{Checkpoint, Remains, Salvage};
use quorumline_state::*;
use quorumline_succession::{Later, Replay, Report};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use world::{Call, LANES, RIGHTS, State, World};

/// Does what `restore --succeed` does with a store.
fn succeed(mut state: State, salvage: Salvage, later: Later, now_ms: u64) -> (State, Report) {
    let (shared, State { machine, ledger }) = (state.machine.position(), &mut state);
    let mut replay = Replay::new(salvage, later.clone(), machine, now_ms).unwrap();
    let history = |ms: u64| History { id: ms, began_at_micros: ms * 1000 };
    machine.begin_history(history(now_ms), Cause::Guess { first_position: now_ms * 1000 }, ledger).unwrap();
    while !replay.is_done() {
        replay.step(machine, ledger).unwrap();
    }
    let report = replay.finish(machine);
    machine.adopt_cluster_version(ClusterVersion::NEWEST).unwrap();
    let cause = Cause::Restore {
        first_position: (now_ms + 100) * 1000,
        leases: OldLeases::Ended { wait_ms: Some(0) },
    };
    machine.begin_history(history(now_ms + 100), cause, ledger).unwrap();

    let purges = later.purges.iter().filter(|(_, (at, _))| *at > shared);
    let purges = purges.map(|(key, _)| (key.clone(), Operation::Purge { key: key.clone() }));
    let revocation = Request::append(id(0, 0), vec![Write::delete(RIGHTS.into())]).operation;
    let revocation =
        (later.position > shared && later.rights.is_empty()).then_some((RIGHTS.into(), revocation));
    for ((_, operation), sequence) in
        purges.chain(revocation).filter(|(key, _)| !report.spared.contains(key)).zip(1..)
    {
        let id = RequestId { client: ClientId { issued_at: state.machine.position(), nonce: 0 }, sequence };
        state.apply(&Request { operation, ..Request::append(id, Vec::new()) });
    }
    (state, report)
}

fn id(nonce: u64, sequence: u64) -> RequestId {
    RequestId { client: ClientId { issued_at: 0, nonce }, sequence }
}

/// What outlasts the loss.
struct Loss {
    base: usize,
    /// For each of the world's records, whether a survivor has it.
    kept: Vec<bool>,
    later: Later,
}

fn lose(world: &mut World) -> Loss {
    let (rng, last) = (&mut world.rng, world.slots.len() - 1);
    let base = rng.random_range(0..=last);
    let (from_ms, mut kept) = (world.slots[base].2, vec![false; world.records.len()]);
    for _ in 0..rng.random_range(1..=2) {
        // It hears nothing from some of the others for a while, and some of them never again.
        let silences = Vec::from_iter((0..rng.random_range(0..6)).map(|_| {
            let start = rng.random_range(from_ms..=world.now_ms);
            let length = [3, 30, 100, 10_000][rng.random_range(0..4)];
            (start..start + rng.random_range(1..length), [(); LANES + 1].map(|()| rng.random_bool(0.6)))
        }));
        for (record, kept) in world.records.iter().zip(&mut kept) {
            let source = record.lane.unwrap_or(LANES);
            let is_lost = silences.iter().any(|(span, of)| span.contains(&record.at_ms) && of[source]);
            *kept |= !is_lost || record.bytes.len() > 1000 && rng.random_bool(0.3);
        }
    }
    let archived = rng.random_bool(0.4).then(|| rng.random_range(base..=last));
    Loss { base, kept, later: archived.map(|slot| world.restrictions(slot)).unwrap_or_default() }
}

fn entries(call: &Call) -> &[Entry] {
    call.applied.as_ref().map_or(&[], |(.., entries)| entries)
}

fn label(value: &Option<Bytes>) -> Option<String> {
    value.as_ref().map(|it| String::from_utf8_lossy(it).trim().into())
}

struct Verdict<'a> {
    world: &'a World,
    loss: &'a Loss,
    successor: &'a State,
    report: &'a Report,
    /// The calls beyond the base of which a survivor has a whole copy.
    held: BTreeMap<usize, &'a Call>,
    /// Those that were sent with others in several batches, of which it has some.
    maybe_held: Vec<&'a Call>,
}

impl Verdict<'_> {
    fn base(&self) -> &State {
        &self.world.slots[self.loss.base].0
    }

    /// The true entries beyond the base that no survivor holds.
    fn lost(&self) -> impl Iterator<Item = &Entry> {
        let calls = self.world.calls.iter().enumerate().filter(|(index, _)| !self.held.contains_key(index));
        calls.flat_map(|(_, call)| entries(call)).filter(|it| it.position > self.base().machine.position())
    }

    fn says_missing(&self) -> bool {
        self.report.doubts.notes.iter().any(|it| it.contains("missing"))
    }

    /// Where the successor has written it as a guess.
    fn guessed(&self, call: &Call) -> Option<&Entry> {
        let first = match self.successor.machine.recall(&call.request.encode().0)? {
            Outcome::Written { first } => first,
            _ => return None,
        };
        self.successor.ledger.log.iter().rfind(|it| it.position == first)
    }

    fn each_key_keeps_its_last_acknowledged_value_or_is_named(&self) {
        let mut last = BTreeMap::<&Bytes, &Entry>::new();
        for entry in self.held.values().filter(|it| it.answered_ms.is_some()).flat_map(|it| entries(it)) {
            let known = last.entry(entry.key.as_ref().unwrap()).or_insert(entry);
            *known = if entry.position > known.position { entry } else { known };
        }
        for (key, entry) in
            last.into_iter().filter(|(key, _)| !key.starts_with(b"lock/") && ObjectPart::of(key).is_none())
        {
            let found = self.successor.value(key);
            let is_unanswered = |call: &&Call| {
                let deletes = !matches!(&call.request.operation, Operation::Append(batch) if batch.writes[0].value.is_some());
                let puts = call
                    .request
                    .operation
                    .writes()
                    .any(|it| it.key.as_ref() == Some(key) && it.value == found);
                // What an earlier cluster acknowledged and lost is open again in this one.
                call.answered_ms < Some(self.world.slots[0].2) && (puts || deletes && found.is_none())
            };
            let is_later =
                |it: &Entry| it.key == entry.key && it.position > entry.position && it.value == found;
            if self.maybe_held.iter().any(|call| is_unanswered(call) || entries(call).iter().any(is_later)) {
                continue;
            }
            let is_purged = self.loss.later.purges.get(key).is_some_and(|(at, _)| *at > entry.position);
            let is_revoked = key == RIGHTS && self.loss.later.position > entry.position;
            if found == entry.value
                || self.held.values().any(is_unanswered)
                || found.is_none() && (is_purged || is_revoked)
            {
                continue;
            }
            let shown = format!("{key:?} has {:?} and not {:?}", label(&found), label(&entry.value));
            // A write that nobody has heard of may have changed the outcome of another. So may one that is lost, if it changed rights.
            let is_lost = |key: &[u8]| self.lost().any(|it| it.key.as_deref() == Some(key));
            if !self.report.open_keys.contains(key) {
                assert!(
                    is_lost(key) && !self.says_missing() || is_lost(RIGHTS.as_bytes()),
                    "{shown}, and is not named"
                );
                continue;
            }
            assert!(!key.starts_with(b"chain/"), "{shown}, although each step names the one before");
            let purges = |call: &&Call| call.request.operation == Operation::Purge { key: key.clone() };
            let may_be_purged = self.loss.later.purges.contains_key(key)
                || self.held.values().chain(&self.maybe_held).any(purges);
            let saved = entry
                .value
                .as_ref()
                .map(|value| serde_json::json!(str::from_utf8(value).unwrap()).to_string());
            let is_saved =
                saved.is_none_or(|saved| self.report.doubts.values.iter().any(|it| it.contains(&saved)));
            let is_replaced = |it: &Entry| it.key == entry.key && it.position > entry.position;
            let is_replaced = self.held.values().flat_map(|it| entries(it)).any(is_replaced);
            assert!(is_saved || may_be_purged || is_replaced, "{shown}, which is not saved");
        }
    }

    /// Naming a key must not stand in for evidence that is there.
    fn what_the_evidence_settles_is_kept(&self, version: ClusterVersion) {
        let records = || self.world.records.iter().zip(&self.loss.kept);
        let decided = BTreeSet::from_iter(
            records().filter(|(it, kept)| it.lane.is_none() && **kept).map(|(it, _)| it.number),
        );
        for (index, call) in &self.held {
            let is_plain = matches!(&call.request.operation, Operation::Append(it) if it.conditions.is_empty() && it.holding.is_none());
            let guess = self.guessed(call);
            if is_plain
                && call.request.service.is_root()
                && version >= ClusterVersion::V5
                && !entries(call).is_empty()
            {
                // One from before an earlier succession may pass for a late copy.
                let is_old =
                    call.request.id.client.issued_at + 1 < self.base().machine.histories().dense_from();
                let is_named = self.report.open_keys.contains(entries(call)[0].key.as_ref().unwrap());
                assert!(guess.is_some() || is_old && is_named, "call {index} is not written");
            }
            let Some(guess) = guess else { continue };
            assert!(guess.time_ms() + 20 >= call.began_ms, "call {index} is dated before it was sent");
            let Some(((slot, ..), answered_ms)) = call.applied.as_ref().zip(call.answered_ms) else {
                continue;
            };
            if call.copies == 1 && (version >= ClusterVersion::V5 || decided.contains(slot)) {
                for (other, later) in self.held.iter().filter(|(_, it)| it.began_ms >= answered_ms) {
                    let is_behind = self.guessed(later).is_none_or(|it| it.position > guess.position);
                    assert!(
                        is_behind,
                        "call {other} is ahead of {index}, which was acknowledged before it began"
                    );
                }
            }
        }
        if self.loss.kept.iter().all(|kept| *kept) {
            let from = self.base().ledger.log.len();
            let writes = |state: &State| {
                Vec::from_iter(state.ledger.log[from..].iter().map(|it| (it.key.clone(), label(&it.value))))
            };
            assert!(
                self.loss.later.position > 0
                    || writes(self.successor).starts_with(&writes(&self.world.state)),
                "the logs differ"
            );
            assert!(!self.says_missing(), "nothing is missing");
        }
    }

    fn a_hole_is_reported(&self) {
        let knows_of_loss =
            self.world.is_varied && self.lost().next().is_some() && self.maybe_held.is_empty();
        assert!(!knows_of_loss || self.says_missing(), "the survivors know that they lag, and say nothing");
        let (records, from_ms) = (
            Vec::from_iter(self.world.records.iter().zip(&self.loss.kept)),
            self.world.slots[self.loss.base].2,
        );
        for lane in 0..LANES {
            let own = records.iter().filter(|(it, _)| it.lane == Some(lane) && it.at_ms > from_ms);
            let mut after_hole = own.skip_while(|(_, kept)| **kept).filter(|(_, kept)| **kept);
            let shows_hole =
                after_hole.any(|(it, _)| it.calls.iter().any(|call| self.held.contains_key(call)));
            assert!(!shows_hole || self.says_missing(), "the hole in lane {lane} is not reported");
        }
    }
}

fn no_late_copy_replaces_its_clients_later_write(world: &World) {
    for (index, late) in world.calls.iter().enumerate().filter(|(_, it)| it.answered_ms.is_some()) {
        let is_later = |it: &&Call| {
            it.request.id.client == late.request.id.client && Some(it.began_ms) >= late.answered_ms
        };
        let is_lost = late.answered_ms < Some(world.slots[0].2);
        for entry in entries(late).iter().filter(|_| is_lost) {
            let key = entry.key.as_ref().unwrap();
            let has_written = |call: &Call| match (&call.request.operation, &call.applied) {
                (Operation::Txn { txn, .. }, Some((_, Outcome::Transacted(trace), _))) if txn.compares.is_empty() => {
                    trace.first <= entry.position && txn.all_deleted().any(|keys| keys.contains(key))
                }
                _ => false,
            } || entries(call).iter().any(|it| it.key == entry.key && it.position < entry.position);
            assert!(
                !world.calls[index + 1..].iter().filter(is_later).any(has_written),
                "the late copy of call {index} undoes a later write"
            );
        }
    }
}

/// How many slots a replica with these records cannot apply.
fn lag(world: &World, loss: &Loss) -> u64 {
    let (stored, mut counts) = (&world.slots[loss.base].1, [0; LANES]);
    let lacked = world.records.iter().zip(&loss.kept).filter_map(|(record, kept)| {
        let index = record.lane.map(|lane| (counts[lane] += 1, counts[lane]).1);
        let needs_it = |(_, after, _): &(State, Checkpoint, u64)| match record.lane {
            Some(lane) => after
                .cut()
                .prefixes()
                .any(|it| it.incarnation.member.0 == lane as u32 && Some(it.count) >= index),
            None => after.slot() == record.number,
        };
        world.slots.iter().position(needs_it).filter(|_| !kept && Remains::needs(stored, &record.bytes))
    });
    lacked.min().map_or(0, |first| (world.slots.len() - first) as u64)
}

fn play(seed: u64, is_varied: bool) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let version = if rng.random_bool(0.35) { ClusterVersion::V4 } else { ClusterVersion::NEWEST };
    let mut world = World::new(rng, version);
    world.is_varied = is_varied;
    for _ in 0..3 {
        let (version, for_ms) = (world.state.machine.cluster_version(), world.rng.random_range(50..400));
        world.run(for_ms);
        no_late_copy_replaces_its_clients_later_write(&world);
        uploads::the_object_is_whole(&world.state);
        let loss = lose(&mut world);
        let (base, stored, _) = &world.slots[loss.base];
        let (mut remains, mut whole) = (Remains::default(), BTreeMap::new());
        for (record, kept) in world.records.iter().zip(&loss.kept) {
            if *kept && Remains::needs(stored, &record.bytes) {
                remains.add(&record.bytes).unwrap();
            }
            let is_needed = Remains::needs(stored, &record.bytes);
            whole.entry((record.lane, record.number)).or_insert((&record.calls, true)).1 &=
                *kept && is_needed;
        }
        let parts = world
            .records
            .iter()
            .zip(&loss.kept)
            .filter(|(it, kept)| **kept && !whole[&(it.lane, it.number)].1);
        let maybe_held =
            parts.filter(|(it, _)| Remains::needs(stored, &it.bytes)).flat_map(|(it, _)| &it.calls);
        let maybe_held = maybe_held.map(|index| &world.calls[*index]).collect();
        let held = whole.into_values().filter(|(_, is_whole)| *is_whole).flat_map(|(calls, _)| calls);
        let held = held.map(|index| (*index, &world.calls[*index]));
        let held = held.filter(|(_, call)| base.machine.recall(&call.request.encode().0).is_none()).collect();
        if is_varied {
            remains.add_lag(stored, lag(&world, &loss));
        }
        let salvage = remains.salvage(stored, stored.slot());
        let (successor, report) = succeed(base.clone(), salvage, loss.later.clone(), world.now_ms + 5000);

        let verdict =
            Verdict { world: &world, loss: &loss, successor: &successor, report: &report, held, maybe_held };
        verdict.each_key_keeps_its_last_acknowledged_value_or_is_named();
        verdict.what_the_evidence_settles_is_kept(version);
        verdict.a_hole_is_reported();
        uploads::the_object_is_whole(&successor);
        world.go_over(successor, 10_000);
    }
}

#[test]
fn a_successor_keeps_every_acknowledged_write_that_a_survivor_holds_in_order_or_names_it() {
    let number = |name| std::env::var(name).ok().map(|it| it.parse::<u64>().unwrap());
    let seeds = number("SEED").map_or(0..number("SEEDS").unwrap_or(200), |seed| seed..seed + 1);
    let failed = Vec::from_iter(
        seeds.filter(|seed| std::panic::catch_unwind(|| [false, true].map(|it| play(*seed, it))).is_err()),
    );
    assert!(failed.is_empty(), "{} seeds fail: {failed:?}", failed.len());
}
