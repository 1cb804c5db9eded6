use quorumline_budget::Purpose;
use quorumline_state::{
    Answer, Batch, ClientId, Condition, Operation, Request, RequestId, RequestKey, Write,
};

use super::*;
use crate::screen::Price;

const NOW: Duration = Duration::ZERO;
const WRITTEN: Outcome = Outcome::Written { first: 1 };
/// The positions after a slot that our store applies, and after one that a peer reports.
const APPLIED: u64 = 3;
const FORWARDED: u64 = 5;
const UNKNOWN: Reply = Reply::Unknown { reason: "catching up" };

type Named = Waiters<&'static str>;

fn request() -> RequestKey {
    let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: 0 };
    RequestKey { service: ServiceName::root(), id, fingerprint: 0 }
}

impl Named {
    fn give_room(&mut self) {
        self.tick(NOW, Allowance { bytes: 1 << 20, ..Allowance::default() });
    }

    /// Each is a copy of the same request. Returns its ticket.
    fn append_as(&mut self, name: &'static str) -> u64 {
        self.give_room();
        let price = Price { bytes: 0, purpose: Purpose::Grow };
        let append = Append {
            key: request(),
            command: Bytes::new(),
            price,
            work: 0,
            has_predecessor: false,
            is_divisible: false,
        };
        self.append(NOW, Writer::Connection(1), Urgency::Fresh, append, name)
    }

    fn apply(&mut self, ticket: Option<u64>, outcome: Option<Outcome>) {
        let answers = vec![outcome.map(|outcome| Answer { request: request(), outcome })];
        self.handle_applied(
            NOW,
            SlotAnswers {
                slot: 1,
                position: APPLIED,
                tickets: vec![ticket],
                answers,
                parts: Vec::new(),
                cost: 0,
                results_hash: 0,
                time_ms: 0,
            },
        );
    }

    fn replies(&mut self) -> Vec<(&'static str, Reply)> {
        std::iter::from_fn(|| self.poll_answer()).collect()
    }
}

#[test]
fn an_append_that_a_catch_up_may_have_skipped_is_not_called_too_old() {
    let mut waiters = Named::default();
    let before = waiters.append_as("before");
    waiters.handle_restored();
    let after = waiters.append_as("after");
    [before, after].into_iter().for_each(|ticket| waiters.apply(Some(ticket), Some(Outcome::TooOld)));
    assert_eq!(
        waiters.replies(),
        [("before", UNKNOWN), ("after", Reply::Outcome { outcome: Outcome::TooOld, as_of: APPLIED })]
    );
}

/// A copy can be too old for its `after` alone, and copies may differ in that.
#[test]
fn a_refusal_that_is_not_recorded_answers_only_the_copy_that_met_it() {
    for refusal in [Outcome::TooOld, Outcome::Early, Outcome::Denied] {
        let mut waiters = Named::default();
        let [first, second] = ["first", "second"].map(|name| waiters.append_as(name));
        waiters.apply(None, Some(refusal.clone()));
        assert_eq!(waiters.replies(), [], "that copy was in another replica's lane");
        waiters.apply(Some(first), Some(refusal.clone()));
        waiters.apply(Some(second), Some(WRITTEN));
        let reply = |outcome| Reply::Outcome { outcome, as_of: APPLIED };
        assert_eq!(waiters.replies(), [("first", reply(refusal)), ("second", reply(WRITTEN))]);
    }
}

#[test]
fn another_lanes_outcome_answers_every_copy_but_no_other_services_request_with_the_same_id() {
    let mut waiters = Named::default();
    let other = RequestKey { service: ServiceName::parse(b"other").unwrap(), ..request() };
    let first = waiters.append_as("first");
    waiters.callers.add(first + 1, other, "other");
    waiters.last_ticket += 1;
    let third = waiters.append_as("third");
    waiters.apply(None, Some(WRITTEN));
    let written = Reply::Outcome { outcome: WRITTEN, as_of: APPLIED };
    assert_eq!(waiters.replies(), [("first", written.clone()), ("third", written)]);
    [first, third].into_iter().for_each(|ticket| waiters.apply(Some(ticket), Some(WRITTEN)));
    waiters.abandon("catching up");
    assert_eq!(waiters.replies(), [("other", UNKNOWN)]);
    assert!(waiters.callers.is_empty());
}

#[test]
fn a_peers_outcome_answers_every_copy_once() {
    let mut waiters = Named::default();
    let [first, second] = ["first", "second"].map(|name| waiters.append_as(name));
    assert!(!waiters.handle_forwarded(NOW, first, None, FORWARDED) && waiters.replies().is_empty());
    assert!(waiters.handle_forwarded(NOW, first, Some(WRITTEN), FORWARDED));
    assert_eq!(
        waiters.replies(),
        ["first", "second"].map(|name| (name, Reply::Outcome { outcome: WRITTEN, as_of: FORWARDED }))
    );
    waiters.handle_forwarded(NOW, first, Some(WRITTEN), FORWARDED);
    [first, second].into_iter().for_each(|ticket| waiters.apply(Some(ticket), Some(WRITTEN)));
    assert!(waiters.replies().is_empty() && waiters.callers.is_empty());
}

#[test]
fn a_peers_refusal_answers_only_its_own_copy_and_only_if_that_was_in_the_lane_once() {
    for refusal in [Outcome::TooOld, Outcome::Early, Outcome::Denied] {
        let mut waiters = Named::default();
        let twice = waiters.append_as("twice");
        waiters.handle_repeated();
        let [once, _] = ["once", "other"].map(|name| waiters.append_as(name));
        for ticket in [twice, once] {
            assert!(waiters.handle_forwarded(NOW, ticket, Some(refusal.clone()), FORWARDED));
        }
        let refused = match refusal {
            Outcome::TooOld => UNKNOWN,
            outcome => Reply::Outcome { outcome, as_of: FORWARDED },
        };
        assert_eq!(waiters.replies(), [("twice", UNKNOWN), ("once", refused)]);
    }
}

#[test]
fn no_peer_can_pass_a_barrier_for_us() {
    let mut waiters = Named::default();
    let ticket = waiters.barrier("read");
    waiters.give_room();
    assert!(!waiters.handle_forwarded(NOW, ticket, Some(WRITTEN), FORWARDED) && waiters.replies().is_empty());
    waiters.apply(Some(ticket), None);
    assert_eq!(waiters.replies(), [("read", Reply::Applied)]);
}

#[test]
fn a_copied_state_passes_the_barriers_in_it_and_an_append_is_sent_again_only_once() {
    let mut waiters = Named::default();
    let barrier = waiters.barrier("read");
    let tickets = [barrier, waiters.append_as("append"), waiters.submit(NOW, Bytes::new(), "expiry")];
    assert_eq!(tickets.map(|ticket| waiters.handle_skipped(NOW, ticket)), [true, false, true]);
    waiters.handle_restored();
    assert_eq!(waiters.replies(), [("read", Reply::Applied), ("expiry", Reply::Applied)]);
    assert!(waiters.handle_skipped(NOW, tickets[1]));
    assert_eq!(waiters.replies(), [("append", UNKNOWN)]);
    assert!(
        waiters.callers.is_empty() && tickets.iter().all(|it| waiters.admission.entered_at(*it).is_none())
    );
}

#[test]
fn commands_count_until_the_lane_takes_them() {
    let mut waiters = Waiters::default();
    let mut submit = |is_taken: bool| {
        waiters.feed_lane(|_, _, _| is_taken);
        waiters.submit(NOW, vec![0; SUBMITTED_BYTES_MAX].into(), ());
        waiters.poll_answer().is_none()
    };
    assert_eq!([submit(false), submit(false), submit(true)], [true, false, true]);
}

/// Each of these appends has 5 kB, and makes every replica look up a thousand keys.
#[test]
fn a_burst_of_conditions_puts_little_work_ahead_of_another_writer() {
    let mut waiters = Named::default();
    let mut offer = |writer, sequence, conditions| {
        let (writes, condition) =
            (vec![Write::delete("t".into())], Condition { key: "t12".into(), position: 1 });
        let batch = Batch { writes, conditions: vec![condition; conditions], holding: None };
        let id = RequestId { sequence, ..request().id };
        let append =
            Append::of(&Request { operation: Operation::Append(batch), ..Request::append(id, Vec::new()) });
        waiters.tick(NOW, Allowance { bytes: 1 << 30, spare_bytes: 1 << 30, ..Allowance::default() });
        let ticket = waiters.append(NOW, Writer::Connection(writer), Urgency::Fresh, append, "");
        waiters.admission().entered_at(ticket).is_some()
    };
    let admitted = (1..=320).filter(|sequence| offer(1, *sequence, 1000)).count();
    assert!((1..=10).contains(&admitted), "{admitted} entered the lane");
    assert!(offer(2, 321, 0));
    assert!(waiters.replies().iter().any(|(_, reply)| matches!(reply, Reply::Busy { .. })));
}

/// Each of these has under 100 bytes, and makes every replica look up a key, as a condition does.
#[test]
fn a_flood_of_single_deletes_puts_no_more_lookups_ahead_of_another_writer_than_one_of_conditions() {
    let lookups_admitted = |conditions: usize| {
        let mut waiters = Named::default();
        // An append that is decided at once widens the window.
        let tickets = [waiters.append_as("first"), waiters.append_as("second")];
        tickets.into_iter().for_each(|ticket| waiters.apply(Some(ticket), Some(WRITTEN)));
        let is_admitted = |sequence: &u64| {
            let condition = Condition { key: "t12".into(), position: 1 };
            let writes = vec![Write::delete("t".into())];
            let batch = Batch { writes, conditions: vec![condition; conditions], holding: None };
            let id = RequestId { sequence: *sequence, ..request().id };
            let request = Request { operation: Operation::Append(batch), ..Request::append(id, Vec::new()) };
            waiters.tick(NOW, Allowance { bytes: 1 << 30, spare_bytes: 1 << 30, ..Allowance::default() });
            let ticket = waiters.append(NOW, Writer::Connection(1), Urgency::Fresh, Append::of(&request), "");
            waiters.admission().entered_at(ticket).is_some()
        };
        (1..200_000).take_while(is_admitted).count() * (1 + conditions)
    };
    let (of_deletes, of_conditions) = (lookups_admitted(0), lookups_admitted(1000));
    assert!(of_conditions > 0);
    assert!(
        of_deletes <= 2 * of_conditions,
        "a flood of deletes puts {of_deletes} lookups in the lane, and one of conditions {of_conditions}"
    );
}

/// Each of these has under 100 bytes, and makes every replica compare eight followers' rules with its author's.
#[test]
fn renewals_through_a_long_chain_put_little_work_ahead_of_another_writer() {
    let mut waiters = Named::default();
    let mut offer = |sequence| {
        let append = Append::of(&Request {
            forwarders: vec![ServiceName::parse(b"f").unwrap(); 8],
            operation: Operation::Renew { token: 1 },
            ..Request::append(RequestId { sequence, ..request().id }, Vec::new())
        });
        waiters.tick(NOW, Allowance { bytes: 1 << 30, spare_bytes: 1 << 30, ..Allowance::default() });
        let ticket = waiters.append(NOW, Writer::Connection(1), Urgency::Fresh, append, "");
        waiters.admission().entered_at(ticket).is_some()
    };
    let admitted = (1..=5000).filter(|sequence| offer(*sequence)).count();
    assert!((1..=1000).contains(&admitted), "{admitted} entered the lane");
}

/// For 20 s, one service offers a thousand conditions each 10 ms at each of three replicas, and another one plain append each 100 ms.
/// Every store applies all lanes in order, and takes this long for a key. Gives the other service's longest wait.
fn longest_wait_beside_a_flood_of_conditions(lookup: Duration) -> Duration {
    let mut lanes = [(); 3].map(|()| Waiters::<Option<Duration>>::default());
    let mut applying = VecDeque::<(Duration, usize, u64, RequestKey)>::new();
    let (mut busy_until, mut longest) = (NOW, NOW);
    for step in 0..4000 {
        let now = Duration::from_millis(10 * step);
        while let Some((_, lane, ticket, key)) = applying.pop_front_if(|(done_at, ..)| *done_at <= now) {
            let answers = vec![Some(Answer { request: key, outcome: WRITTEN })];
            let (tickets, parts) = (vec![Some(ticket)], Vec::new());
            lanes[lane].handle_applied(
                now,
                SlotAnswers {
                    slot: 1,
                    position: APPLIED,
                    tickets,
                    answers,
                    parts,
                    cost: 0,
                    results_hash: 0,
                    time_ms: 0,
                },
            );
        }
        for (lane, waiters) in (0..).zip(&mut lanes) {
            waiters.tick(now, Allowance { bytes: 1 << 30, spare_bytes: 1 << 30, ..Allowance::default() });
            let offers = [(1, 1000, None)].into_iter().chain((step % 10 == 0).then_some((2, 0, Some(now))));
            for (writer, conditions, token) in offers.filter(|_| step < 2000) {
                let (writes, condition) =
                    (vec![Write::delete("t".into())], Condition { key: "t12".into(), position: 1 });
                let batch = Batch { writes, conditions: vec![condition; conditions], holding: None };
                let id = RequestId { sequence: 2 * step + writer, ..request().id };
                let request =
                    Request { operation: Operation::Append(batch), ..Request::append(id, Vec::new()) };
                waiters.append(now, Writer::Connection(writer), Urgency::Fresh, Append::of(&request), token);
            }
            let mut taken = Vec::new();
            waiters.feed_lane(|ticket, _, _| {
                taken.push(ticket);
                true
            });
            for (ticket, key) in
                taken.into_iter().map(|ticket| (ticket, waiters.callers.in_lane(ticket).unwrap().clone()))
            {
                let is_flood = key.id.sequence % 2 == 1;
                busy_until = busy_until.max(now) + lookup * if is_flood { 1001 } else { 1 };
                applying.push_back((busy_until, lane, ticket, key));
            }
            for (token, reply) in std::iter::from_fn(|| waiters.poll_answer()) {
                let Some(sent_at) = token else { continue };
                assert!(matches!(reply, Reply::Outcome { .. }), "the other service was told {reply:?}");
                longest = longest.max(now - sent_at);
            }
        }
    }
    assert!(applying.is_empty() && longest > NOW);
    longest
}

/// A real store took 1 s for what three lanes hold, which is 27,000 keys.
const LOOKUP: Duration = Duration::from_micros(37);

#[test]
fn a_flood_of_conditions_holds_up_another_writer_for_under_two_seconds() {
    let wait = longest_wait_beside_a_flood_of_conditions(LOOKUP);
    assert!(wait < Duration::from_secs(2), "{wait:?}");
}

/// Each store has a fifth of a core.
#[test]
fn a_flood_of_conditions_holds_up_another_writer_for_under_two_seconds_on_a_busy_host() {
    let wait = longest_wait_beside_a_flood_of_conditions(5 * LOOKUP);
    assert!(wait < Duration::from_secs(2), "the lanes hold as much work however slow the stores: {wait:?}");
}

/// A busy lane is stamped every 20 ms, which would fill it in a catch-up of hours.
#[test]
fn a_time_that_a_peer_has_applied_keeps_no_place_in_the_lane_but_a_barrier_does() {
    let mut waiters = Waiters::default();
    let tickets = [clocks::FIRST_TICKET, waiters.barrier(())];
    assert_eq!(
        tickets.map(|ticket| waiters.handle_forwarded(Duration::ZERO, ticket, None, 0)),
        [true, false]
    );
}
