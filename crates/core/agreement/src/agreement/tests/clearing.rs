//! Once the log has had a purge, no value stays in the WAL for longer than it is needed.

use super::*;
use crate::limits::{ABANDONED_AFTER, CLEARING_INTERVAL};
use crate::members::Change;
use crate::testing::half_batch;

/// A voter, and its WAL's segments: the first record of each, and its bytes.
struct Node(Agreement, Vec<(u64, Vec<u8>)>);

impl Node {
    fn new() -> Self {
        let mut agreement = voter(3, &[]);
        agreement.handle_purged();
        Self(agreement, vec![(0, Vec::new())])
    }

    /// Lets the time pass with a store that keeps up, and hears `LANE`'s owner if it `is_alive`.
    fn run(&mut self, time: Duration, is_alive: bool) {
        let (end, Self(agreement, segments)) = (self.0.now + time, self);
        while agreement.now < end {
            agreement.now += ms(250);
            is_alive.then(|| agreement.hear(status(1, 0)));
            agreement.deliver_all();
            agreement.handle_durable(agreement.applied().slot);
            agreement.retire();
            agreement.clear_wal();
            let Some(write) = agreement.poll_write() else { continue };
            if write.begins_segment {
                segments.push((write.end - write.records.len() as u64, Vec::new()));
            }
            segments.last_mut().unwrap().1.extend(write.records.concat());
            while segments.get(1).is_some_and(|(start, _)| *start <= write.keep_from) {
                segments.remove(0);
            }
            agreement.handle_synced(write.end);
        }
    }

    fn holds(&self, text: &str) -> bool {
        self.1.iter().any(|(_, bytes)| bytes.windows(text.len()).any(|it| it == text.as_bytes()))
    }

    /// Also checks that an idle WAL is then left alone.
    fn expect_cleared(&mut self, text: &str) {
        self.run(ABANDONED_AFTER + 3 * CLEARING_INTERVAL, false);
        let end = self.0.wal.end().number;
        assert!(!self.holds(text));
        self.run(5 * CLEARING_INTERVAL, false);
        assert_eq!(self.0.wal.end().number, end);
    }
}

#[test]
fn an_applied_value_leaves_whenever_it_comes_and_whatever_void_votes_lie_before_it() {
    let mut node = Node::new();
    node.0.hedge_in(SlotId { number: 99, ..first_slot() });
    for slot in 1..=3 {
        node.0.apply_through(slot);
        node.expect_cleared("command");
    }
    assert!(
        node.0
            .recorder
            .get(SlotId { number: 99, ..first_slot() })
            .is_some_and(|slot| { slot.place().is_some_and(|place| node.0.wal.keeps(place)) })
    );
}

#[test]
fn what_can_never_be_decided_of_a_dead_replicas_lane_is_dropped_and_a_live_ones_is_kept() {
    for (stuck, text) in [(batch(LANE, 1), "command"), (half_batch(LANE, 0), "half")] {
        let mut node = Node::new();
        node.0.keep(&stuck, None);
        node.run(5 * CLEARING_INTERVAL, true);
        assert!(node.holds(text));
        node.expect_cleared(text);
    }
}

#[test]
fn the_part_of_a_dead_replicas_lane_that_a_peer_holds_is_kept_while_we_fill_our_gap() {
    let mut node = Node::new();
    node.0.keep(&Batch::new(header(LANE, 1), &[b"held by a peer"]), None);
    node.0.keep(&half_batch(LANE, 2), None);
    for _ in 0..40 {
        node.0.hear(Status { lanes: vec![holding(LANE, 0, 2)], ..status(2, 0) });
        node.run(ms(250), false);
    }
    assert!(node.holds("held by a peer") && !node.holds("half"));
    node.expect_cleared("held by a peer");
}

#[test]
fn a_batch_that_a_vote_may_rest_on_stays_and_the_wal_does_not_grow_meanwhile() {
    let mut node = Node::new();
    node.0.keep(&batch(LANE, 0), None);
    node.run(3 * CLEARING_INTERVAL, false);
    let end = node.0.wal.end().number;
    node.run(9 * CLEARING_INTERVAL, false);
    assert!(node.holds("command") && node.0.wal.end().number == end);
    node.0.decide(first_slot(), value(LANE, 1));
    node.0.run_pipeline();
    node.expect_cleared("command");
}

#[test]
fn the_batches_of_a_removed_member_and_of_a_sealed_lane_hold_nothing_back() {
    let removal = Change::new(0, members([0, 2]).list);
    for (lane, change) in [(incarnation(2, 1), Some(Box::new(removal))), (incarnation(1, 2), None)] {
        let mut node = Node::new();
        node.0.apply_through(1);
        [1, 3].into_iter().for_each(|index| node.0.keep(&batch(LANE, index), None));
        node.0.keep(&Batch::new(Header { change, ..header(lane, 0) }, &[]), None);
        node.0.decide(node.0.applied().next_slot(), value(lane, 1));
        node.0.run_pipeline();
        assert_eq!(node.0.applied().slot, 2);
        node.expect_cleared("command");
    }
}

#[test]
fn an_applied_value_leaves_although_no_majority_decides_the_batch_beside_it() {
    let mut node = Node::new();
    node.0.apply_through(1);
    node.0.keep(&Batch::new(header(LANE, 1), &[b"other"]), None);
    node.0.hedge_in(node.0.applied().next_slot());
    node.expect_cleared("command");
    let vote = node.0.recorder.get(node.0.applied().next_slot()).and_then(|slot| slot.place());
    assert!(node.holds("other") && vote.is_some_and(|place| node.0.wal.keeps(place)));
}

#[test]
fn each_standstill_clears_what_was_applied_or_dropped_since_the_last() {
    let (mut node, other) = (Node::new(), incarnation(2, 1));
    node.0.keep(&Batch::new(header(other, 0), &[b"other"]), None);
    node.run(5 * CLEARING_INTERVAL, true);
    node.0.apply_through(1);
    node.0.keep(&half_batch(LANE, 1), None);
    node.run(5 * CLEARING_INTERVAL, true);
    assert!(!node.holds("command") && node.holds("half"));
    node.expect_cleared("half");
    assert!(node.holds("other"));
}

#[test]
fn a_round_copies_no_vote_while_an_older_batch_holds_the_wal_back() {
    let (mut node, slot) = (Node::new(), SlotId { number: 99, ..first_slot() });
    let vote = |node: &Node| node.0.recorder.get(slot).and_then(|slot| slot.place()).unwrap().number;
    node.0.keep(&batch(LANE, 0), None);
    node.0.hedge_in(slot);
    let first = vote(&node);
    node.run(ms(250), true);
    assert!(node.0.wal.keep_from() < node.0.clearing.goal.number, "a round has begun");
    assert_eq!(vote(&node), first);
    node.0.apply_through(1);
    node.expect_cleared("command");
    assert!(vote(&node) > first);
}
