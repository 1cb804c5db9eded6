//! Applies the requests that a survivor's last backup, or a succession, takes on a guess, and describes them for an operator to check.
//!
//! The survivor may have acknowledged any of them, and their outcomes in the lost log may have been others. No value is shown.

use std::collections::{BTreeMap, BTreeSet};
use std::slice;

use anyhow::Result;
use bytes::Bytes;
use quorumline_archive::apply;
use quorumline_replica::consensus::Remain;
use quorumline_state::{Answer, Command, Keys, Machine, Operation, Outcome, RequestKey, Step};
use quorumline_store::Store;

const KEYS_SHOWN_MAX: usize = 16;

#[derive(Default)]
pub struct Guesses {
    settled: BTreeSet<RequestKey>,
    /// Each has the request's ID, its service, what it asked for and its outcome, between tabs.
    pub lines: Vec<String>,
}

struct Stamps {
    latest_ms: Option<u64>,
    /// The indexes of the attempts that wait for the lane's next stamp.
    unstamped: Vec<usize>,
}

/// The last two are as in [`Remain`].
struct Attempt {
    key: RequestKey,
    command: Bytes,
    /// The latest time that its replica had put in its lane. If that is lost, the next one, if there is any.
    stamp_ms: Option<u64>,
    is_placed: bool,
    follows_gap: bool,
}

/// The attempts among [these commands](quorumline_replica::consensus::Remains::commands) whose requests the machine lacks, in
/// the likeliest order.
///
/// What may be the end of a long value counts only if it has an identity that its service has used. The author of that value knows
/// no other service's.
pub fn undecided(commands: Vec<Remain>, machine: &Machine) -> Result<Vec<(RequestKey, Bytes)>> {
    let (mut clients, mut attempts, mut stamps) = (BTreeSet::new(), Vec::<Attempt>::new(), BTreeMap::new());
    for Remain { command, is_whole, lane, resumes_lane, is_placed, follows_gap } in commands {
        let stamps = stamps.entry(lane).or_insert(Stamps { latest_ms: Some(0), unstamped: Vec::new() });
        stamps.latest_ms.take_if(|_| resumes_lane);
        let decoded =
            if is_whole { Some(Command::decode(&command)?) } else { Command::decode(&command).ok() };
        if let (true, Some(Command::Time { ms } | Command::MeasuredTime { ms, .. })) = (is_whole, &decoded) {
            // A clock that is set back must not reorder its own lane.
            stamps.latest_ms = stamps.latest_ms.max(Some(*ms));
            stamps.unstamped.drain(..).for_each(|index| attempts[index].stamp_ms = Some(*ms));
        }
        if let Some(Command::Request(request)) = decoded
            && (is_whole || request.validate().is_ok())
        {
            let (key, _) = request.encode();
            clients.extend(is_whole.then(|| (key.service.clone(), key.id.client)));
            let stamp_ms = stamps.latest_ms;
            stamps.unstamped.extend(stamp_ms.is_none().then_some(attempts.len()));
            attempts.push(Attempt { key, command, stamp_ms, is_placed, follows_gap });
        }
    }
    let is_known = |key: &RequestKey| {
        machine.knows_client(key) || clients.contains(&(key.service.clone(), key.id.client))
    };
    attempts.retain(|it| is_known(&it.key) && machine.recall(&it.key).is_none());
    let guessed = attempts.split_off(attempts.partition_point(|it| !it.follows_gap));
    Ok(attempts.into_iter().chain(in_sequence(by_stamps(guessed))).map(|it| (it.key, it.command)).collect())
}

/// Puts each attempt that has no place in front of the first with a later stamp. A write that was acknowledged before another began
/// has the earlier stamp, as far as the replicas' clocks agree.
fn by_stamps(attempts: Vec<Attempt>) -> Vec<Attempt> {
    let (mut latest, mut keyed) = ((0, 0), Vec::new());
    for (index, attempt) in attempts.into_iter().enumerate() {
        let own = (attempt.stamp_ms.unwrap_or(if attempt.is_placed { 0 } else { u64::MAX }), index);
        latest = if attempt.is_placed { latest.max(own) } else { latest };
        keyed.push((if attempt.is_placed { latest } else { own }, attempt));
    }
    keyed.sort_by_key(|(key, _)| *key);
    keyed.into_iter().map(|(_, attempt)| attempt).collect()
}

/// Moves each attempt in front of its client's later requests. The attempt that took effect may be lost, and this one a late copy.
fn in_sequence(attempts: Vec<Attempt>) -> impl Iterator<Item = Attempt> {
    let mut placed = Vec::from_iter(attempts.into_iter().enumerate());
    placed.sort_by_key(|(_, it)| (it.key.service.clone(), it.key.id.client, it.key.id.sequence));
    for later in (1..placed.len()).rev() {
        let [this, next] = [later - 1, later].map(|index| &placed[index].1.key);
        if (&this.service, this.id.client) == (&next.service, next.id.client) {
            placed[later - 1].0 = placed[later - 1].0.min(placed[later].0);
        }
    }
    placed.sort_by_key(|(place, _)| *place);
    placed.into_iter().map(|(_, attempt)| attempt)
}

impl Guesses {
    /// Applies the attempts to a scratch store. A request that must follow another may have come before it, by another replica. It is
    /// tried again once all others have had their turn.
    pub fn apply(store: &Store, attempts: Vec<(RequestKey, Bytes)>) -> Result<Self> {
        let (mut guesses, mut early) = (Self::default(), BTreeMap::new());
        for (key, command) in attempts {
            match apply(store, None, slice::from_ref(&command))? {
                answers if matches!(&answers[..], [Some(Answer { outcome: Outcome::Early, .. })]) => {
                    _ = early.insert(key, command)
                }
                answers => guesses.add(&[command], answers),
            }
        }
        for command in early.values().map(slice::from_ref) {
            guesses.add(command, apply(store, None, command)?);
        }
        Ok(guesses)
    }

    /// Later attempts of a request that has its outcome are left out.
    fn add(&mut self, commands: &[Bytes], answers: Vec<Option<Answer>>) {
        for (command, answer) in commands.iter().zip(answers) {
            let (Ok(Command::Request(request)), Some(Answer { request: key, outcome })) =
                (Command::decode(command), answer)
            else {
                continue;
            };
            if self.settled.contains(&key) {
                continue;
            }
            self.settled.extend(outcome.is_final().then_some(key));
            let (client, sequence) = (request.id.client, request.id.sequence);
            self.lines.push(format!(
                "{:016x}-{}-{sequence}\t{}\t{}\t{}",
                client.nonce,
                client.issued_at,
                request.service,
                describe(&request.operation),
                describe_outcome(&outcome)
            ));
        }
    }
}

fn quoted(key: &[u8]) -> String {
    format!("{:?}", String::from_utf8_lossy(key))
}

fn describe(operation: &Operation) -> String {
    let writes = operation.writes().map(|write| match (&write.key, &write.value) {
        (Some(key), Some(_)) => format!("put {}", quoted(key)),
        (Some(key), None) => format!("delete {}", quoted(key)),
        (None, _) => "an entry without a key".into(),
    });
    let deletes = |keys: &Keys| match keys {
        Keys::One(key) => format!("delete {}", quoted(key)),
        Keys::Range(range) => format!("delete a range from {}", quoted(&range.start)),
    };
    match operation {
        Operation::Append(_) => some_of(writes),
        Operation::Txn { txn, .. } => {
            format!("transaction: {}", some_of(writes.chain(txn.all_deleted().map(deletes))))
        }
        Operation::RollBack { txn, .. } => {
            format!("rollback: {}", some_of(writes.chain(txn.all_deleted().map(deletes))))
        }
        Operation::Acquire { key, .. } => format!("acquire {}", quoted(key)),
        Operation::Claim(claim) => format!("lock {}", quoted(&claim.key)),
        Operation::Withdraw { key, .. } => format!("stop waiting for {}", quoted(key)),
        Operation::Purge { key } => format!("purge {}", quoted(key)),
        Operation::Retain { prefix, .. } => format!("set the retention of {}", quoted(prefix)),
        Operation::KeepAlive { ids } => some_of(ids.iter().map(|id| format!("keep lease {id} alive"))),
        Operation::Renew { token } => format!("renew token {token}"),
        Operation::Release { token, .. } => format!("release token {token}"),
        Operation::Grant { ttl_ms, .. } => format!("grant a lease of {ttl_ms} ms"),
        Operation::Revoke { id } => format!("revoke lease {id}"),
        Operation::Compact { revision } => format!("compact to revision {revision}"),
        Operation::SkipToRevision { revision } => format!("skip to revision {revision}"),
    }
}

fn some_of(mut parts: impl Iterator<Item = String>) -> String {
    let shown = Vec::from_iter(parts.by_ref().take(KEYS_SHOWN_MAX)).join(", ");
    match parts.count() {
        0 => shown,
        more => format!("{shown} and {more} more"),
    }
}

fn describe_outcome(outcome: &Outcome) -> String {
    match outcome {
        Outcome::Written { first } => format!("written at position {first}"),
        Outcome::Transacted(trace) => match trace.steps.first() {
            Some(Step::Chose(false)) => format!("a comparison failed, at revision {}", trace.revision),
            _ => format!("done at revision {}", trace.revision),
        },
        Outcome::Held { fence } => format!("held with token {}", fence.token),
        Outcome::Granted { id } => format!("granted as lease {id}"),
        Outcome::KeptAlive { ttls_ms } if ttls_ms.contains(&0) => "done, but a lease had ended".into(),
        Outcome::Renewed | Outcome::KeptAlive { .. } => "done".into(),
        Outcome::Waiting { .. } => "waiting".into(),
        Outcome::ConditionFailed { .. } => "not written: a condition failed".into(),
        Outcome::LeaseGone => "not written: the lease had ended".into(),
        other => format!("not written: {other:?}"),
    }
}

#[cfg(test)]
mod tests {
    use quorumline_disk::SimDisk;
    use quorumline_replica::consensus::{Incarnation, MemberId};
    use quorumline_state::{ClientId, MemoryLedger, Request, RequestId, Write};

    use super::*;

    fn put(nonce: u64, sequence: u64) -> Bytes {
        let id = RequestId { client: ClientId { issued_at: 0, nonce }, sequence };
        Request::append(id, vec![Write::put(None, "value".into())]).encode().1
    }

    fn placed(member: u32, command: Bytes) -> Remain {
        let lane = Incarnation { member: MemberId(member), generation: 1, nonce: 0 };
        Remain { command, is_whole: true, lane, resumes_lane: false, is_placed: true, follows_gap: false }
    }

    fn order(remains: impl IntoIterator<Item = Remain>) -> Vec<(u64, u64)> {
        let attempts = undecided(Vec::from_iter(remains), &Machine::default()).unwrap();
        attempts.into_iter().map(|(key, _)| (key.id.client.nonce, key.id.sequence)).collect()
    }

    #[test]
    fn requests_whose_slots_are_unknown_come_in_the_order_of_their_lanes_stamps() {
        let time = |ms| Command::Time { ms }.encode_at(quorumline_state::ClusterVersion::NEWEST);
        let first = [time(100), put(1, 1), time(900), put(2, 1), time(50), put(3, 1)].map(|it| placed(1, it));
        let lanes = [&first[..], &[time(500), put(4, 1)].map(|it| placed(2, it))].concat();
        assert_eq!(order(lanes.clone()), [(1, 1), (2, 1), (3, 1), (4, 1)]);
        let loose = lanes.iter().map(|it| Remain { is_placed: false, follows_gap: true, ..it.clone() });
        assert_eq!(order(loose), [(1, 1), (4, 1), (2, 1), (3, 1)]);

        // After a hole in a lane, the stamp from before it says nothing.
        let holed = [time(10), put(6, 1), time(600), put(7, 1)].map(|it| placed(3, it));
        let holed = holed
            .into_iter()
            .zip([false, true, false, true])
            .map(|(it, resumes_lane)| Remain { resumes_lane, ..it });
        let loose = holed.chain(lanes.clone()).map(|it| Remain { is_placed: false, follows_gap: true, ..it });
        assert_eq!(order(loose), [(1, 1), (4, 1), (6, 1), (2, 1), (3, 1), (7, 1)]);

        // Those that have places keep their order, whatever their stamps.
        let third = [time(300), put(5, 1)].map(|it| Remain { is_placed: false, ..placed(3, it) });
        let mixed = lanes.into_iter().chain(third).map(|it| Remain { follows_gap: true, ..it });
        assert_eq!(order(mixed), [(1, 1), (5, 1), (2, 1), (3, 1), (4, 1)]);
    }

    #[test]
    fn behind_a_gap_a_late_copy_goes_before_its_clients_later_requests_and_moves_no_other() {
        let remains = [put(8, 1), put(7, 2), put(8, 2), put(7, 3), put(7, 1)].map(|it| placed(1, it));
        assert_eq!(order(remains.clone()), [(8, 1), (7, 2), (8, 2), (7, 3), (7, 1)]);
        let behind_gap = remains.map(|it| Remain { follows_gap: true, ..it });
        assert_eq!(order(behind_gap), [(8, 1), (7, 1), (7, 2), (8, 2), (7, 3)]);
    }

    #[test]
    fn a_request_is_taken_if_it_is_new_and_is_whole_or_of_a_known_client() {
        let mut machine = Machine::default();
        machine.apply(&put(7, 1), &mut MemoryLedger::default()).unwrap();
        let remains = [
            (put(7, 1), true),
            (put(7, 2), false),
            (put(8, 1), false),
            ("\u{ff}".into(), false),
            (put(9, 1), false),
            (put(9, 2), true),
        ];
        let remains = remains.map(|(command, is_whole)| Remain { is_whole, ..placed(1, command) });
        let taken = undecided(remains.into(), &machine).unwrap().into_iter().map(|(_, command)| command);
        assert_eq!(Vec::from_iter(taken), [put(7, 2), put(9, 1), put(9, 2)]);
    }

    #[test]
    fn requests_that_must_follow_each_other_are_written_once_and_in_order_however_the_lanes_had_them() {
        let put = |sequence| {
            let id = RequestId { client: ClientId { issued_at: 0, nonce: 7 }, sequence };
            let request = Request::append(id, vec![Write::put(None, "value".into())]);
            Request { after: (sequence > 1).then(|| sequence - 1), ..request }.encode()
        };
        let store = Store::create(
            std::sync::Arc::new(SimDisk::new()),
            quorumline_store::Limits::tiny(),
            0,
            "".into(),
        )
        .unwrap();
        let lines = Guesses::apply(&store, [4, 2, 3, 1, 2, 1].map(put).into()).unwrap().lines;
        assert_eq!(lines.len(), 4);
        for (line, number) in lines.iter().zip(1..) {
            assert!(
                line.contains(&format!("-{number}\t")) && line.ends_with(&format!("at position {number}")),
                "{line}"
            );
        }
    }
}
