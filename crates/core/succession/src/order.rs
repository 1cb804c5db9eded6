//! The likeliest order of the survivors' commands.

use std::collections::{BTreeMap, BTreeSet};

use quorumline_agreement::{Place, Remain};
use quorumline_state::{Command, Machine, Malformed, RequestKey};

/// A lane gets a stamp before each command that comes this long after the last stamp.
const STAMP_INTERVAL_MS: u64 = 20;

pub struct Attempt {
    pub command: Command,
    /// For a request.
    pub key: Option<RequestKey>,
    pub place: Place,
    /// The bounds on when its replica sent it, in milliseconds since 1970.
    pub sent_ms: (u64, u64),
    /// The time that its entries get at least.
    pub date_ms: u64,
    /// It may be the end of a long value, which only looks like a request.
    pub is_unproven: bool,
    /// Where it came before the clients' sequence numbers had their say.
    pub rank: usize,
}

#[derive(Default)]
struct Lane {
    stamp_ms: u64,
    /// A later stamp may be in a batch that no survivor has.
    is_stamp_lost: bool,
    sent_ms: u64,
    /// The indexes of the attempts that only the next stamp can date.
    undated: Vec<usize>,
}

/// The commands that the machine may lack, in the likeliest order. Each lane's stamps have become their dates.
pub fn attempts(
    commands: Vec<Remain>,
    reached: u64,
    machine: &Machine,
    now_ms: u64,
) -> Result<Vec<Attempt>, Malformed> {
    let mut attempts = decode(commands, reached, now_ms)?;
    // The author of a long value knows no identity of another service.
    let client = |key: &RequestKey| (key.service.clone(), key.id.client);
    let proven = attempts.iter().filter(|it| !it.is_unproven);
    let clients = BTreeSet::from_iter(proven.filter_map(|it| it.key.as_ref().map(client)));
    attempts.retain_mut(|it| {
        let Some(key) = &it.key else { return !it.is_unproven };
        it.is_unproven &= !machine.knows_client(key) && !clients.contains(&client(key));
        machine.recall(key).is_none()
    });
    let guesses = attempts.split_off(attempts.partition_point(|it| it.place == Place::Exact));
    attempts.extend(in_sequence(guesses));
    Ok(attempts)
}

fn decode(commands: Vec<Remain>, reached: u64, now_ms: u64) -> Result<Vec<Attempt>, Malformed> {
    let (mut attempts, mut origins, mut lanes) = (Vec::<Attempt>::new(), Vec::new(), BTreeMap::new());
    for Remain { command, is_whole, lane: owner, resumes_lane, place, slot, sent_ms } in commands {
        let lane: &mut Lane = lanes.entry(owner).or_default();
        lane.is_stamp_lost |= resumes_lane;
        let command = match Command::decode(&command) {
            Err(_) if !is_whole => continue,
            decoded => decoded?,
        };
        let key = match &command {
            Command::Barrier => continue,
            // Within these bounds, a stamp that is only the end of a value does no harm.
            Command::Time { ms } | Command::MeasuredTime { ms, .. } => {
                if is_whole || (lane.stamp_ms..=now_ms).contains(ms) {
                    // A clock that is set back must not reorder its own lane.
                    (lane.stamp_ms, lane.is_stamp_lost) = (lane.stamp_ms.max(*ms), false);
                    for index in lane.undated.drain(..) {
                        (attempts[index].sent_ms.1, attempts[index].date_ms) = (lane.stamp_ms, lane.stamp_ms);
                    }
                }
                continue;
            }
            // A backup has applied it. If that was a denial, the machine does not remember it.
            _ if slot <= reached => continue,
            Command::Request(request) if !is_whole && request.validate().is_err() => continue,
            Command::Request(request) => Some(request.encode().0),
            _ => None,
        };
        lane.sent_ms = lane.sent_ms.max(sent_ms.unwrap_or(lane.stamp_ms));
        let (latest_ms, date_ms) = match (sent_ms, lane.is_stamp_lost) {
            (Some(_), true) => (lane.sent_ms, lane.sent_ms),
            (Some(_), false) if lane.stamp_ms == 0 => (lane.sent_ms, lane.sent_ms),
            (Some(_), false) => (lane.sent_ms, lane.stamp_ms),
            (None, false) => (lane.sent_ms + STAMP_INTERVAL_MS, lane.stamp_ms),
            (None, true) => {
                lane.undated.push(attempts.len());
                (u64::MAX, now_ms)
            }
        };
        let sent_ms = (lane.sent_ms, latest_ms);
        attempts.push(Attempt { command, key, place, sent_ms, date_ms, is_unproven: !is_whole, rank: 0 });
        origins.push((owner, slot));
    }
    Ok(by_time(attempts.into_iter().zip(origins).collect()))
}

/// Keeps the order of the slots that name the attempts, but moves each that may have been in an earlier slot in front of the first
/// that was sent later. So a write that was acknowledged before another began stays ahead of it, as far as the clocks agree.
fn by_time<L: Ord>(mut attempts: Vec<(Attempt, (L, u64))>) -> Vec<Attempt> {
    let is_loose = |attempt: &Attempt| attempt.place == Place::Loose;
    attempts.sort_by_key(|(it, (_, slot))| (*slot, if is_loose(it) { it.sent_ms.1 } else { u64::MAX }));
    let movable_from = attempts.iter().rposition(|(it, _)| it.place <= Place::Certain).map_or(0, |it| it + 1);
    let sent_by = Vec::from_iter(attempts[movable_from..].iter().scan(0, |latest, (it, _)| {
        *latest = it.sent_ms.0.max(*latest);
        Some(*latest)
    }));
    let (mut keyed, mut lanes) = (Vec::new(), BTreeMap::new());
    for (index, (attempt, (lane, _))) in attempts.into_iter().enumerate() {
        let first_later = movable_from + sent_by.partition_point(|ms| *ms <= attempt.sent_ms.1);
        let moves = is_loose(&attempt) && first_later < index;
        let own = if moves { (first_later, attempt.sent_ms.1) } else { (index, u64::MAX) };
        let in_lane = lanes.entry(lane).or_insert(own);
        *in_lane = own.max(*in_lane);
        keyed.push((*in_lane, attempt));
    }
    keyed.sort_by_key(|(key, _)| *key);
    keyed.into_iter().map(|(_, attempt)| attempt).collect()
}

/// Moves each attempt in front of its client's later requests. The attempt that took effect may be lost, and this one a late copy.
fn in_sequence(attempts: Vec<Attempt>) -> impl Iterator<Item = Attempt> {
    let mut placed =
        Vec::from_iter(attempts.into_iter().enumerate().map(|(rank, it)| (rank, Attempt { rank, ..it })));
    placed.sort_by_cached_key(|(_, it)| it.key.as_ref().map(|key| (key.service.clone(), key.id)));
    for later in (1..placed.len()).rev() {
        let [this, next] = [later - 1, later].map(|index| &placed[index]);
        if let Some((key, next_key)) = this.1.key.as_ref().zip(next.1.key.as_ref())
            && (&key.service, key.id.client) == (&next_key.service, next_key.id.client)
            && next.0 < this.0
        {
            let (place, date_ms) = (next.0, next.1.date_ms.min(this.1.date_ms));
            (placed[later - 1].0, placed[later - 1].1.date_ms) = (place, date_ms);
        }
    }
    placed.sort_by_key(|(place, _)| *place);
    placed.into_iter().map(|(_, attempt)| attempt)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use quorumline_agreement::{Incarnation, MemberId};
    use quorumline_state::{ClientId, ClusterVersion, MemoryLedger, Request, RequestId, Write};

    use super::*;

    fn put(nonce: u64, sequence: u64) -> Bytes {
        let id = RequestId { client: ClientId { issued_at: 0, nonce }, sequence };
        Request::append(id, vec![Write::put(None, "value".into())]).encode_at(ClusterVersion::V4).1
    }

    /// As at cluster version 4, where only the stamps date a command.
    fn loose(member: u32, command: Bytes) -> Remain {
        let (lane, place) = (Incarnation { member: MemberId(member), generation: 1, nonce: 0 }, Place::Loose);
        Remain { command, is_whole: true, lane, resumes_lane: false, place, slot: u64::MAX, sent_ms: None }
    }

    fn order(machine: &Machine, remains: impl IntoIterator<Item = Remain>) -> Vec<(u64, u64)> {
        let attempts = attempts(remains.into_iter().collect(), 0, machine, 10_000).unwrap().into_iter();
        let keys = attempts.filter(|it| !it.is_unproven).filter_map(|it| it.key);
        keys.map(|key| (key.id.client.nonce, key.id.sequence)).collect()
    }

    #[test]
    fn requests_whose_slots_are_unknown_come_in_the_order_of_their_lanes_stamps() {
        let (machine, time) = (Machine::default(), |ms| Command::Time { ms }.encode_at(ClusterVersion::V4));
        let clients =
            |remains: Vec<Remain>| Vec::from_iter(order(&machine, remains).into_iter().map(|it| it.0));
        let first = [time(100), put(1, 1), time(900), put(2, 1), time(50), put(3, 1)].map(|it| loose(1, it));
        let lanes = [&first[..], &[time(500), put(4, 1)].map(|it| loose(2, it))].concat();
        assert_eq!(clients(lanes.clone()), [1, 4, 2, 3]);

        // After a hole in a lane, the stamp from before it says nothing.
        let holed = [time(10), put(6, 1), time(600), put(7, 1)].into_iter().zip([false, true, false, true]);
        let holed = holed.map(|(command, resumes_lane)| Remain { resumes_lane, ..loose(3, command) });
        assert_eq!(clients(holed.chain(lanes.clone()).collect()), [1, 4, 6, 2, 3, 7]);

        // Those that have places keep their order, whatever their stamps.
        let placed = lanes.into_iter().map(|it| Remain { place: Place::Likely, slot: 1, ..it });
        let third = [time(300), put(5, 1)].map(|it| loose(3, it));
        assert_eq!(clients(placed.chain(third).collect()), [1, 5, 2, 3, 4]);
    }

    #[test]
    fn behind_a_gap_a_late_copy_goes_before_its_clients_later_requests_and_moves_no_other() {
        let commands = [put(8, 1), put(7, 2), put(8, 2), put(7, 3), put(7, 1)];
        let at = |place| {
            order(&Machine::default(), commands.clone().map(|it| Remain { place, slot: 1, ..loose(1, it) }))
        };
        assert_eq!(at(Place::Exact), [(8, 1), (7, 2), (8, 2), (7, 3), (7, 1)]);
        assert_eq!(at(Place::Certain), [(8, 1), (7, 1), (7, 2), (8, 2), (7, 3)]);
    }

    #[test]
    fn a_request_is_taken_if_it_is_new_and_is_whole_or_of_a_known_client() {
        let mut machine = Machine::default();
        machine.apply(&put(7, 1), &mut MemoryLedger::default()).unwrap();
        let commands = [put(7, 1), put(7, 2), put(8, 1), "\u{ff}".into(), put(9, 1), put(9, 2)];
        let remains = commands.into_iter().zip([true, false, false, false, false, true]);
        let remains = remains.map(|(command, is_whole)| Remain { is_whole, ..loose(1, command) });
        assert_eq!(order(&machine, remains), [(7, 2), (9, 1), (9, 2)]);
    }
}
