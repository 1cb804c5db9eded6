//! What the survivors of a lost majority hold beyond their stores, put together and in order.
//!
//! A replica that is lost may have acknowledged any command that a survivor holds, in memory or only in its WAL. Each survivor
//! may lack batches and decisions that another has, so they hand over their records as they are, and those are merged here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;

use crate::batch::{self, Batch};
use crate::checkpoint::Checkpoint;
use crate::codec::{Malformed, decode};
use crate::cut::{Cut, Incarnation, Prefix};
use crate::era::{SlotId, Value};
use crate::wal::Record;

/// The batches and decisions of some WALs.
#[derive(Debug, Default)]
pub struct Remains {
    batches: BTreeMap<(Incarnation, u64), Arc<Batch>>,
    /// A void instance of a slot may be decided too.
    decided: BTreeMap<SlotId, Arc<Value>>,
    /// Where any proposal has ended a lane. Those batches were sent, and no command goes on past them.
    ends: BTreeSet<Prefix>,
    /// The last slot that any replica is known to have applied, and the last that a survivor has.
    heard_of: u64,
    applied: u64,
}

#[derive(Debug, Default)]
pub struct Salvage {
    /// By the slots that name them, and then those that no known decision covers.
    pub commands: Vec<Remain>,
    /// The members that are known to have sent batches which no survivor has, and how many.
    pub missing: Vec<(String, u64)>,
    /// A survivor knows the decision of a slot that the state lacks.
    pub is_ahead: bool,
    /// So many slots were decided after the last that the state or a survivor knows.
    pub unknown_slots: u64,
    /// The last slot that the state has applied.
    pub reached: u64,
}

/// A command, and how well its place is known.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Remain {
    pub command: Bytes,
    /// Before cluster version 5, the first after a hole in its lane may be the end of a command that was split.
    pub is_whole: bool,
    pub lane: Incarnation,
    /// No survivor has the batch before it in its lane.
    pub resumes_lane: bool,
    pub place: Place,
    /// The first slot whose known decision covers it, or `u64::MAX`. It was in none later.
    pub slot: u64,
    /// When its replica sent it, in milliseconds since 1970. Batches say so from cluster version 5 on.
    pub sent_ms: Option<u64>,
}

/// Best known first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    /// The survivors have every decision and every command up to it.
    Exact,
    /// They have every decision up to its slot. A batch that they lack may have held another attempt of its request.
    Certain,
    /// A decision has named its lane since the last unknown slot, and did not cover it.
    Likely,
    /// It may have been in a slot that no survivor knows.
    Loose,
}

/// The first slot that is not known whole, and its first batch that no survivor has, if its decision is known.
type Hole = (u64, Option<(Incarnation, u64)>);

/// A decided slot, and all that is covered once it is applied.
struct Step {
    slot: u64,
    covered: Cut,
    is_certain: bool,
    /// The lanes that a decision has named since the last unknown slot, before this one.
    named: BTreeSet<Incarnation>,
}

impl Remains {
    /// Whether [`Self::add`] needs this record of a replica whose store stands at `stored`.
    pub fn needs(stored: &Checkpoint, record: &[u8]) -> bool {
        match decode(record) {
            Ok(Record::Batch(batch)) => is_beyond(stored, batch.header.incarnation, batch.header.index),
            Ok(Record::Register { slot, .. } | Record::Decided { slot, .. }) => slot.number > stored.slot,
            Ok(Record::Base(base)) => base.retired.slot > stored.slot,
            Ok(Record::FreshBase(_)) | Err(_) => true,
            Ok(_) => false,
        }
    }

    /// Takes the next record of one replica.
    pub fn add(&mut self, record: &[u8]) -> Result<(), Malformed> {
        match decode(record)? {
            Record::Batch(batch) => {
                let batch = Batch::decoded(batch, record, Bytes::copy_from_slice(record));
                self.ends.extend(batch.header.opens.iter().flat_map(|(_, value)| value.cut.prefixes()));
                self.batches.insert((batch.header.incarnation, batch.header.index), batch);
            }
            Record::Register { register, .. } => {
                self.ends.extend(register.values().flat_map(|value| value.cut.prefixes()))
            }
            Record::Decided { slot, value } => {
                self.ends.extend(value.cut.prefixes());
                self.decided.insert(slot, value);
            }
            // It outlasts a restart, as what the peers have said does not.
            Record::Base(base) => self.heard_of = self.heard_of.max(base.retired.slot),
            Record::FreshBase(_) => *self = Self::default(),
            _ => {}
        }
        Ok(())
    }

    /// The replica whose records these are has heard of one that was `lag` slots further.
    pub fn add_lag(&mut self, stored: &Checkpoint, lag: u64) {
        let (_, (first_unapplied, _)) = self.steps(stored);
        self.applied = first_unapplied - 1;
        self.heard_of = self.heard_of.max(self.applied + lag);
    }

    /// Adds all that another replica holds.
    pub fn merge(&mut self, other: Self) {
        self.batches.extend(other.batches);
        self.decided.extend(other.decided);
        self.ends.extend(other.ends);
        (self.applied, self.heard_of) = (self.applied.max(other.applied), self.heard_of.max(other.heard_of));
    }

    /// What goes beyond a state that has applied the slots up to `reached`, and at least those of `stored`.
    pub fn salvage(&self, stored: &Checkpoint, reached: u64) -> Salvage {
        let (steps, exact_until) = self.steps(stored);
        let exact_until = if reached > stored.slot { (0, None) } else { exact_until };
        let step_of = |incarnation, count| {
            steps.get(steps.partition_point(|it| !it.covered.covers(Prefix { incarnation, count })))
        };
        // A later incarnation has sealed its lane before it.
        let is_void = |step: &Step, lane| step.is_certain && step.covered.seals(lane);

        let beyond = self.batches.iter().filter(|((lane, index), _)| {
            is_beyond(stored, *lane, *index)
                && !step_of(*lane, index + 1).is_some_and(|it| is_void(it, *lane))
        });
        let batches = Vec::from_iter(beyond.map(|(_, batch)| batch.clone()));
        let follows = |earlier: &Arc<Batch>, later: &Arc<Batch>| {
            (earlier.header.incarnation, earlier.header.index + 1)
                == (later.header.incarnation, later.header.index)
        };
        let (mut commands, mut sent) = (Vec::new(), BTreeMap::new());
        for run in batches.chunk_by(follows) {
            let (lane, first, last) = (run[0].header.incarnation, &run[0].header, &run[run.len() - 1].header);
            sent.insert(lane, last.index + 1 + u64::from(last.continued));
            let mut resumes_lane = first.index > stored.cut.count(lane);
            let is_at_end =
                !resumes_lane || self.ends.contains(&Prefix { incarnation: lane, count: first.index });
            let mut begins_command =
                first.start.0.map(|it| !it.is_within_command).or(is_at_end.then_some(true));
            for joined in run.chunk_by(|earlier, _| earlier.header.continued) {
                let header = &joined[0].header;
                let step = step_of(lane, header.index + 1);
                let slot = step.map_or(u64::MAX, |it| it.slot);
                let is_exact = match exact_until {
                    (end, Some(hole)) => (slot, (lane, header.index)) < (end, hole),
                    (end, None) => slot < end,
                };
                let place = match step {
                    _ if is_exact => Place::Exact,
                    Some(step) if step.is_certain => Place::Certain,
                    Some(step) if step.named.contains(&lane) && !step.covered.seals(lane) => Place::Likely,
                    _ => Place::Loose,
                };
                let sent_ms = header.start.0.map(|it| it.sent_ms).filter(|ms| *ms > 0);
                for (_, command) in batch::commands(joined) {
                    let is_whole = begins_command.replace(true);
                    if is_whole != Some(false) {
                        let (is_whole, resumes_lane) =
                            (is_whole.is_some(), std::mem::take(&mut resumes_lane));
                        let command = command.into();
                        commands.push(Remain { command, is_whole, lane, resumes_lane, place, slot, sent_ms });
                    }
                }
                begins_command = Some(true);
            }
        }
        commands.sort_by_key(|it| it.slot);

        for end in self.ends.iter().filter(|it| is_beyond(stored, it.incarnation, it.count.saturating_sub(1)))
        {
            if !step_of(end.incarnation, end.count).is_some_and(|it| is_void(it, end.incarnation)) {
                let count = sent.entry(end.incarnation).or_default();
                *count = end.count.max(*count);
            }
        }
        let applied = steps.iter().rfind(|it| it.slot <= reached).map_or(&stored.cut, |it| &it.covered);
        let missing = sent.into_iter().filter_map(|(lane, end)| {
            let first = applied.count(lane).min(end);
            let count = end - first - self.batches.range((lane, first)..(lane, end)).count() as u64;
            let name = stored.members().get(lane.member).map(|it| it.name.to_string());
            (count > 0).then(|| (name.unwrap_or_else(|| format!("member {}", lane.member.0)), count))
        });
        let (is_ahead, unknown_slots) = self.lead(&steps, reached);
        Salvage { commands, missing: missing.collect(), is_ahead, unknown_slots, reached }
    }

    /// Whether the steps go beyond the slot `reached`, and how many slots follow all that is known.
    fn lead(&self, steps: &[Step], reached: u64) -> (bool, u64) {
        let last = steps.last().map_or(0, |it| it.slot);
        (last > reached, self.heard_of.saturating_sub(last.max(reached).max(self.applied)))
    }

    /// The decided slots beyond `stored`.
    fn steps(&self, stored: &Checkpoint) -> (Vec<Step>, Hole) {
        let (mut steps, mut point, mut exact_until) = (Vec::new(), stored.clone(), None);
        while let Some(value) = self.decided.get(&point.next_slot()) {
            let mut changes = Vec::new();
            for Prefix { incarnation: lane, count } in value.cut.prefixes() {
                let (first, mut next) = (point.cut.count(lane).min(count), point.cut.count(lane).min(count));
                for (&(_, index), batch) in self.batches.range((lane, first)..(lane, count)) {
                    next += u64::from(index == next);
                    changes.extend(batch.header.change.as_deref());
                }
                exact_until = exact_until.or((next < count).then_some((point.slot + 1, Some((lane, next)))));
            }
            // A move makes the positions jump.
            if point.advance(value, changes.into_iter()).is_some() {
                exact_until = exact_until.or(Some((point.slot + 1, None)));
            }
            steps.push(Step {
                slot: point.slot,
                covered: point.cut.clone(),
                is_certain: true,
                named: BTreeSet::new(),
            });
        }
        let exact_until = exact_until.unwrap_or((point.slot + 1, None));

        // From here on the era is not known, so a slot counts only if one instance of it is decided, and no handover has voided that.
        let rest = Vec::from_iter(self.decided.iter().filter(|(id, _)| id.number > point.slot));
        let handovers = self.decided.iter().filter(|(_, value)| value.next.is_some());
        let ended = BTreeMap::from_iter(handovers.rev().map(|(id, _)| (id.era, id.number)));
        let (mut covered, mut last, mut named) = (point.cut, None, BTreeSet::new());
        for instances in rest.chunk_by(|one, other| one.0.number == other.0.number) {
            let is_live = |id: &SlotId| ended.get(&id.era).is_none_or(|end| *end >= id.number);
            let [(id, value)] = Vec::from_iter(instances.iter().filter(|(id, _)| is_live(id)))[..] else {
                continue;
            };
            if last.replace(id.number) != Some(id.number - 1) {
                named.clear();
            }
            covered.merge(&value.cut);
            steps.push(Step {
                slot: id.number,
                covered: covered.clone(),
                is_certain: false,
                named: named.clone(),
            });
            named.extend(value.cut.prefixes().map(|it| it.incarnation));
        }
        (steps, exact_until)
    }
}

/// A store that is far behind does not know the members that have joined since, so only those that it has seen leave are left out.
fn is_beyond(stored: &Checkpoint, incarnation: Incarnation, index: u64) -> bool {
    index >= stored.cut.count(incarnation) && !stored.was_removed(incarnation.member)
}

#[cfg(test)]
mod tests {
    use quorumline_version::codec::Since;

    use super::*;
    use crate::batch::{Header, Start};
    use crate::codec::encode;
    use crate::cut::LogPoint;
    use crate::era::EraId;
    use crate::members::DiskId;
    use crate::testing::{header, incarnation, members, value};
    use crate::wal::Base;

    fn stored() -> Checkpoint {
        Checkpoint::genesis(members(0..3))
    }

    fn batch(incarnation: Incarnation, index: u64, continued: bool, text: &str) -> Bytes {
        Batch::new(Header { continued, ..header(incarnation, index) }, &[text.as_bytes()]).encoded.clone()
    }

    fn decided(slot: u64, lane: Incarnation, count: u64) -> Bytes {
        encode(&Record::Decided { slot: stored().era.slot(slot), value: value(lane, count) })
    }

    fn salvage(survivors: &[&[Bytes]], reached: u64) -> Salvage {
        let mut all = Remains::default();
        for records in survivors {
            let mut own = Remains::default();
            records.iter().filter(|it| Remains::needs(&stored(), it)).for_each(|it| own.add(it).unwrap());
            all.merge(own);
        }
        all.salvage(&stored(), reached)
    }

    fn remains(survivors: &[&[Bytes]]) -> Vec<Remain> {
        salvage(survivors, 0).commands
    }

    /// A command that may not be whole ends with a question mark.
    fn commands(survivors: &[&[Bytes]]) -> Vec<String> {
        let show =
            |it: Remain| format!("{}{}", it.command.escape_ascii(), if it.is_whole { "" } else { "?" });
        remains(survivors).into_iter().map(show).collect()
    }

    #[test]
    fn a_place_is_known_only_from_decisions_that_leave_no_doubt_of_its_lane() {
        use Place::*;
        let lane = incarnation(1, 1);
        let places = |batches: &[u64], slots: &[u64]| {
            let batches = Vec::from_iter(batches.iter().map(|index| batch(lane, *index, false, "")));
            let slots = Vec::from_iter(slots.iter().map(|slot| decided(*slot, lane, *slot)));
            Vec::from_iter(remains(&[&batches, &slots]).iter().map(|it| it.place))
        };
        assert_eq!(places(&[0, 1, 2], &[1, 2]), [Exact, Exact, Loose]);
        assert_eq!(places(&[0, 2], &[1, 2, 3]), [Exact, Certain]);
        assert_eq!(places(&[0, 1, 2, 3], &[1, 3, 4]), [Exact, Loose, Loose, Likely]);

        let holed = [0, 2, 3].map(|index| batch(lane, index, false, ""));
        assert!(remains(&[&holed]).iter().map(|it| it.resumes_lane).eq([false, true, false]));

        // A replica that wakes from a pause may open a slot that has long been decided otherwise.
        let (woken, slot) = (incarnation(2, 1), stored().era.slot(1));
        let header = Header { opens: Some((slot, value(woken, 1))), ..header(woken, 0) };
        let records =
            [Batch::new(header, &[b""]).encoded.clone(), batch(lane, 0, false, ""), decided(2, lane, 1)];
        assert!(remains(&[&records]).iter().map(|it| it.place).eq([Loose, Loose]));
    }

    #[test]
    fn the_decision_of_a_void_slot_places_nothing() {
        let (one, two) = (incarnation(1, 1), incarnation(2, 1));
        let void = |era| encode(&Record::Decided { slot: SlotId { number: 1, era }, value: value(two, 1) });
        let real =
            [batch(one, 0, false, "a"), batch(two, 0, false, "b"), decided(1, one, 1), decided(2, two, 1)];
        assert_eq!(commands(&[&real, &[void(EraId(0)), void(EraId(u64::MAX))]]), ["a", "b"]);
    }

    #[test]
    fn survivors_fill_each_others_gaps_in_the_order_of_the_slots() {
        let (one, two) = (incarnation(1, 1), incarnation(2, 1));
        let first = [
            batch(one, 0, false, "b"),
            batch(two, 1, true, "sp"),
            batch(one, 1, false, "open"),
            decided(2, one, 1),
        ];
        let second =
            [batch(two, 0, false, "a"), batch(two, 2, false, "lit"), decided(1, two, 1), decided(3, two, 3)];
        assert_eq!(commands(&[&first, &second]), ["a", "b", "split", "open"]);
        assert_eq!(commands(&[&second]), ["a", "lit?"]);
    }

    #[test]
    fn a_batch_that_says_where_it_begins_leaves_no_doubt_behind_a_hole() {
        let after_hole = |is_within_command| {
            let start = Since(Some(Start { is_within_command, sent_ms: 7 }));
            [Batch::new(Header { start, ..header(incarnation(1, 1), 1) }, &[b"first", b"second"])
                .encoded
                .clone()]
        };
        assert_eq!(commands(&[&after_hole(false)]), ["first", "second"]);
        assert_eq!(commands(&[&after_hole(true)]), ["second"]);
        assert_eq!(remains(&[&after_hole(true)])[0].sent_ms, Some(7));
    }

    #[test]
    fn a_batch_is_missing_if_any_record_shows_that_it_was_sent_and_the_state_may_lack_it() {
        let lane = incarnation(1, 1);
        let missing = |records: &[Bytes], reached| {
            salvage(&[records], reached).missing.iter().map(|(_, count)| count).sum::<u64>()
        };
        assert_eq!(missing(&[batch(lane, 0, false, ""), decided(2, lane, 1)], 0), 0);
        assert_eq!(missing(&[batch(lane, 2, false, "")], 0), 2);
        assert_eq!(missing(&[batch(lane, 0, true, "")], 0), 1);
        let slots = [decided(4, lane, 5), decided(5, lane, 7)];
        assert_eq!([0, 4, 5].map(|reached| missing(&slots, reached)), [7, 2, 0]);
    }

    #[test]
    fn slots_are_unknown_if_a_peer_had_applied_them_and_neither_the_state_nor_a_survivor_has() {
        let retired = LogPoint { slot: 7, ..LogPoint::default() };
        let base = encode(&Record::Base(Base { disk: DiskId(1), generation: 0, votes: 0, retired }));
        let records = [base, decided(3, incarnation(1, 1), 1)];
        assert_eq!([0, 5, 7].map(|reached| salvage(&[&records], reached).unknown_slots), [4, 2, 0]);

        let (mut behind, mut ahead) = (Remains::default(), Remains::default());
        behind.add_lag(&stored(), 10);
        assert_eq!(behind.salvage(&stored(), 0).unknown_slots, 10);
        ahead.add_lag(&Checkpoint { slot: 10, ..stored() }, 0);
        behind.merge(ahead);
        assert_eq!(behind.salvage(&stored(), 0).unknown_slots, 0);
    }

    #[test]
    fn a_lane_counts_behind_a_gap_after_its_owners_restart_and_if_the_store_does_not_know_its_owner() {
        let (old, new, joined) = (incarnation(1, 1), incarnation(1, 2), incarnation(7, 1));
        let batches =
            [batch(old, 1, false, "old"), batch(new, 0, false, "new"), batch(joined, 0, false, "joined")];
        assert_eq!(commands(&[&batches, &[decided(3, new, 1)]]), ["old?", "new", "joined"]);
        assert_eq!(
            commands(&[&batches, &[decided(1, old, 1), decided(3, new, 1)]]),
            ["old", "new", "joined"]
        );
        // With every decision known, it never committed.
        assert_eq!(commands(&[&batches, &[decided(1, old, 1), decided(2, new, 1)]]), ["new", "joined"]);
    }

    #[test]
    fn a_fresh_start_voids_only_its_own_disks_records() {
        let lane = incarnation(1, 1);
        let base = Base { disk: DiskId(1), generation: 0, votes: 0, retired: LogPoint::default() };
        let voided = [batch(lane, 1, false, "foreign"), encode(&Record::FreshBase(base))];
        assert_eq!(commands(&[&[batch(lane, 0, false, "ours")], &voided]), ["ours"]);
    }
}
