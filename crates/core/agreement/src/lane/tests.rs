//! What is held and freed, what our own lane makes of commands, and what a peer that asks is sent.

use std::time::Duration;

use bytes::Bytes;

use super::{Asker, Lanes, OwnLane, Requests};
use crate::batch::commands;
use crate::cut::{Cut, Incarnation, Prefix};
use crate::limits::{BATCH_BYTES_MAX, FLUSH_BYTES_MAX, KEPT_LANES_MAX, LANES_MAX};
use crate::members::{Change, MemberId};
use crate::testing::{batch, cut, half_batch, incarnation};
use crate::wal::{Place, Wal};

const INCARNATION: Incarnation = Incarnation { member: MemberId(1), generation: 1, nonce: 0 };

/// Each batch arrives a second after the last.
fn holding(indexes: &[u64]) -> Lanes {
    let mut lanes = Lanes::default();
    for (second, index) in (1..).zip(indexes) {
        lanes.insert(Duration::from_secs(second), &batch(INCARNATION, *index), Place::default);
    }
    lanes
}

#[test]
fn a_lane_knows_its_gaps_and_when_it_last_grew() {
    let lanes = holding(&[0, 3, 6, 7, 2, 2]);
    let lane = lanes.get(INCARNATION).unwrap();
    assert!(lane.gaps(0..5).eq([1..2, 4..5]) && lane.gaps(2..9).eq([4..6, 8..9]));
    assert_eq!((lane.end(), lane.grew_at().as_secs()), (8, 4));
    assert!(lanes.lacks(INCARNATION, 1) && !lanes.lacks(INCARNATION, 2));
    assert_eq!(lanes.bytes(), 5 * batch(INCARNATION, 0).memory_bytes());
    assert!(lane.has_gap() && !holding(&[1, 0]).get(INCARNATION).unwrap().has_gap());
}

#[test]
fn no_cut_that_we_hold_ends_inside_a_command() {
    let mut lanes = holding(&[0]);
    lanes.insert(Duration::ZERO, &half_batch(INCARNATION, 1), Place::default);
    assert!(lanes.held() == cut(INCARNATION, 1) && !lanes.holds(&cut(INCARNATION, 2)));
    lanes.insert(Duration::ZERO, &batch(INCARNATION, 2), Place::default);
    assert_eq!(lanes.held(), cut(INCARNATION, 3));
    let within =
        [0, 1, 2, 3, u64::MAX].map(|limit| lanes.held_within(&cut(INCARNATION, limit)).count(INCARNATION));
    assert_eq!(within, [0, 1, 1, 3, 3]);
}

#[test]
fn what_was_applied_elsewhere_counts_as_held() {
    let mut lanes = holding(&[4]);
    for (count, held) in [(2, 2), (4, 5), (4, 5)] {
        lanes.note_applied(Prefix { incarnation: INCARNATION, count });
        assert_eq!(
            (lanes.held(), lanes.get(INCARNATION).unwrap().applied_somewhere()),
            (cut(INCARNATION, held), count)
        );
    }
    assert!(lanes.holds(&cut(incarnation(1, 0), 9)), "an earlier run is sealed");
}

#[test]
fn dropped_batches_and_sealed_or_removed_lanes_are_freed() {
    let mut lanes = holding(&[0, 1]);
    lanes.insert(Duration::ZERO, &batch(incarnation(2, 1), 0), Place::default);
    lanes.drop_through(&cut(INCARNATION, 1), |incarnation| incarnation.member == MemberId(2));
    assert_eq!((lanes.iter().count(), lanes.bytes()), (1, batch(INCARNATION, 1).memory_bytes()));
    lanes.drop_through(&cut(incarnation(1, 2), 1), |_| false);
    lanes.insert(Duration::ZERO, &batch(INCARNATION, 5), Place::default);
    assert!(lanes.bytes() == 0 && !lanes.lacks(INCARNATION, 5) && lanes.get(INCARNATION).is_none());
}

#[test]
fn a_full_table_takes_no_new_lane_but_serves_the_old() {
    let mut lanes = Lanes::default();
    (0..2 * KEPT_LANES_MAX as u32)
        .for_each(|id| lanes.insert(Duration::ZERO, &batch(incarnation(id, 1), 0), Place::default));
    assert_eq!(lanes.iter().count(), KEPT_LANES_MAX);
    lanes.insert(Duration::ZERO, &batch(INCARNATION, 1), Place::default);
    assert!(lanes.holds(&cut(INCARNATION, 2)));
}

#[test]
fn only_a_batch_that_is_long_behind_a_gap_is_written_again() {
    let (mut lanes, mut wal) = (Lanes::default(), Wal::default());
    for batch in [batch(INCARNATION, 0), half_batch(INCARNATION, 1)] {
        lanes.insert(Duration::ZERO, &batch, || wal.add(batch.encoded.clone()));
    }
    assert_eq!(lanes.oldest_record(&cut(INCARNATION, 1), None, &mut wal, 1000, u64::MAX), Some(1));
    // A batch that is held, or a register, keeps the older records.
    assert_eq!(lanes.oldest_record(&Cut::default(), None, &mut wal, 0, u64::MAX), Some(0));
    assert_eq!(lanes.oldest_record(&cut(INCARNATION, 1), Some(0), &mut wal, 0, u64::MAX), Some(0));
    assert_eq!(lanes.oldest_record(&cut(INCARNATION, 1), None, &mut wal, 1000, u64::MAX), Some(1));
    assert_eq!(lanes.oldest_record(&cut(INCARNATION, 1), None, &mut wal, 0, u64::MAX), Some(2));
}

#[test]
fn each_way_of_giving_up_a_batch_is_counted_and_takes_nothing_from_the_bytes_ever_taken() {
    let ways: [fn(&mut Lanes, &mut Wal); 3] = [
        |lanes, _| _ = lanes.drop_unheld(|_, _| Some(0)),
        |lanes, wal| _ = lanes.oldest_record(&cut(INCARNATION, 1), None, wal, 0, 0),
        |lanes, _| lanes.keep_only(&cut(INCARNATION, 1)),
    ];
    for give_up in ways {
        let (mut lanes, mut wal) = (Lanes::default(), Wal::default());
        for batch in [batch(INCARNATION, 0), half_batch(INCARNATION, 1)] {
            lanes.insert(Duration::ZERO, &batch, || wal.add(batch.encoded.clone()));
        }
        let taken = lanes.bytes_taken();
        give_up(&mut lanes, &mut wal);
        assert!(lanes.lacks(INCARNATION, 1) && !lanes.lacks(INCARNATION, 0));
        assert_eq!((lanes.given_up(), lanes.bytes_taken()), (1, taken));
    }
}

#[test]
fn a_ticket_comes_back_only_with_its_batch_and_frees_its_bytes() {
    let mut own = OwnLane::new(INCARNATION);
    own.submit(7, "command".into());
    own.flush(crate::testing::AT_START, |_| None);
    assert_eq!([own.deliver(0), own.deliver(1)], [None, Some(7)]);
    assert_eq!(own.unapplied_bytes(), 0);
}

#[test]
fn a_backlog_leaves_in_small_batches_and_bounded_flushes() {
    let mut own = OwnLane::new(INCARNATION);
    (0..5000).for_each(|ticket| own.submit(ticket, vec![0; 1000].into()));
    while own.has_queued() {
        let sizes: Vec<_> =
            own.flush(crate::testing::AT_START, |_| None).iter().map(|batch| batch.encoded.len()).collect();
        assert!(sizes.iter().all(|bytes| *bytes < BATCH_BYTES_MAX + 100));
        assert!(sizes.iter().sum::<usize>() <= FLUSH_BYTES_MAX);
    }
    assert_eq!(own.queued_bytes(), 0);
}

#[test]
fn commands_of_any_size_come_out_of_their_batches_as_they_went_in() {
    let (mut own, sent) =
        (OwnLane::new(INCARNATION), [5, 40_000, 0, 7].map(|size| Bytes::from(vec![size as u8; size])));
    sent.iter().for_each(|command| own.submit(0, command.clone()));
    assert!(
        commands(&own.flush(crate::testing::AT_START, |_| None))
            .map(|(_, command)| Bytes::from(command))
            .eq(sent)
    );
}

#[test]
fn a_cut_can_end_before_a_large_command_and_the_opening_covers_it_too() {
    let mut own = OwnLane::new(INCARNATION);
    (0..)
        .zip([5, 6, BATCH_BYTES_MAX + 1, 7])
        .for_each(|(ticket, size)| own.submit(ticket, vec![0; size].into()));
    let batches = own.flush(crate::testing::AT_START, |end| {
        assert_eq!(end.count, 3);
        None
    });
    assert!(batches.iter().map(|batch| batch.header.continued).eq([false, true, false]));
    assert_eq!(
        [1, 1, 1, 2, 3, 3].map(|count| own.deliver(count)),
        [Some(0), Some(1), None, None, Some(2), Some(3)]
    );
}

#[test]
fn a_change_of_members_is_reason_enough_for_a_batch() {
    let mut own = OwnLane::new(INCARNATION);
    own.submit_change(Change::new(0, Vec::new()));
    assert!(own.has_queued() && own.flush(crate::testing::AT_START, |_| None)[0].has_content());
}

/// The member and index of each batch that is sent, when nothing has been applied.
fn served(requests: &mut Requests, lanes: &Lanes) -> Vec<(u32, u64)> {
    served_from(requests, lanes, &Cut::default(), false)
}

fn served_from(requests: &mut Requests, lanes: &Lanes, applied: &Cut, is_applied: bool) -> Vec<(u32, u64)> {
    let name = |(incarnation, index): (Incarnation, u64)| (incarnation.member.0, index);
    std::iter::from_fn(|| requests.poll(lanes, applied, is_applied)).map(name).collect()
}

#[test]
fn lanes_take_turns_at_repair_and_a_request_replaces_the_last() {
    let (mut lanes, mut requests) = (holding(&[0, 1, 2, 4, 6]), Requests::default());
    (0..3).for_each(|index| lanes.insert(Duration::ZERO, &batch(incarnation(2, 1), index), Place::default));
    requests.replace(Asker::Strategy, INCARNATION, vec![0..1, 6..7]);
    requests.replace(Asker::Strategy, incarnation(2, 1), vec![0..1, 2..3]);
    requests.replace(Asker::Strategy, INCARNATION, vec![1..3, 3..4, 4..6]);
    assert_eq!(served(&mut requests, &lanes), [(2, 0), (1, 1), (2, 2), (1, 2), (1, 4)]);
    assert!(served(&mut requests, &lanes).is_empty(), "a request is served once");

    (10..10 + LANES_MAX as u32)
        .for_each(|id| requests.replace(Asker::Strategy, incarnation(id, 1), Vec::new()));
    requests.replace(Asker::Strategy, INCARNATION, vec![0..1, 1..2]);
    assert!(served(&mut requests, &lanes).is_empty(), "too many requests wait");
}

#[test]
fn a_strategy_can_neither_replace_nor_crowd_out_the_backstops_request() {
    let mut requests = Requests::default();
    (1..=LANES_MAX as u32).for_each(|id| requests.replace(Asker::Strategy, incarnation(id, 1), Vec::new()));
    requests.replace(Asker::Backstop, INCARNATION, vec![0..1, 1..2]);
    requests.replace(Asker::Strategy, INCARNATION, Vec::new());
    assert_eq!(served(&mut requests, &holding(&[0, 1])), [(1, 0), (1, 1)]);
}

#[test]
fn a_batch_that_the_strategy_and_the_backstop_both_ask_for_is_sent_once() {
    let mut requests = Requests::default();
    requests.replace(Asker::Strategy, INCARNATION, vec![0..2, 3..4]);
    requests.replace(Asker::Backstop, INCARNATION, vec![0..1, 1..5]);
    let mut sent = served(&mut requests, &holding(&[0, 1, 2, 3, 4]));
    sent.sort();
    assert_eq!(sent, [0, 1, 2, 3, 4].map(|index| (1, index)));
}

#[test]
fn a_request_is_served_in_two_classes_that_meet_at_the_applied_cut() {
    for order in [[true, false], [false, true]] {
        let (lanes, mut requests) = (holding(&[0, 1, 2, 3, 5]), Requests::default());
        requests.replace(Asker::Strategy, INCARNATION, vec![0..1, 1..6]);
        for is_applied in order {
            let expected: &[_] = if is_applied { &[(1, 0), (1, 1), (1, 2)] } else { &[(1, 3), (1, 5)] };
            assert_eq!(served_from(&mut requests, &lanes, &cut(INCARNATION, 3), is_applied), expected);
        }
    }
}
