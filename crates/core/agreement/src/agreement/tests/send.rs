//! What we tell our peers, and when they are waiting for it.

use super::*;
use crate::limits::STATUS_INTERVAL_MAX;

/// A voter of five that has just said all that it had to.
fn quiet() -> Agreement {
    let mut agreement = voter(5, &[]);
    agreement.now = ms(1000);
    (1..5).for_each(|member| agreement.hear(status(member, 0)));
    agreement.play(|_| {});
    assert_eq!(agreement.take_messages().len(), 4);
    agreement.sync();
    agreement
}

/// What it tells member 4 at this time.
fn told(agreement: &mut Agreement, now: u64) -> (Status, Option<Report>) {
    agreement.now = ms(now);
    let messages = agreement.take_messages().swap_remove(3).1;
    let mut decoded = messages.iter().rev().map(|message| Message::decode(message).unwrap());
    let Some(Message::Status(status)) = decoded.next() else { panic!("the status must come last") };
    (
        status,
        decoded.find_map(|message| if let Message::Report(report) = message { Some(report) } else { None }),
    )
}

/// Hazard 9: a quiet replica learns from these that it is behind.
#[test]
fn a_status_is_due_at_intervals_whatever_the_strategy_thinks() {
    let (mut agreement, due) = (quiet(), ms(1000) + STATUS_INTERVAL_MAX);
    assert_eq!(agreement.next_tick(), due);
    for (now, must_send) in [(due - ms(1), false), (due, true)] {
        agreement.tick(now, |_| {});
        assert_eq!(agreement.must_send(), must_send);
    }
    let numbers = [2000, 2000].map(|now| told(&mut agreement, now).0.number);
    assert!(numbers[0] < numbers[1] && !agreement.must_send());
}

#[test]
fn whatever_peers_wait_for_is_news_until_it_is_sent() {
    let news: [fn(&mut Agreement); 4] = [
        |agreement| agreement.apply_through(1),
        |agreement| agreement.vote_counts.merge(DiskId(1), VoteCount::new(LANE, 0..0), DiskId(0)),
        |agreement| agreement.peers.send(MemberId(1), &Message::WantDecided { from: 1 }),
        |agreement| {
            agreement
                .recorder
                .vote(NOW, first_slot(), &mut agreement.wal, |own| own.open(Some(value(LANE, 1))));
            agreement.sync();
        },
    ];
    for add in news {
        let mut agreement = quiet();
        assert!(!agreement.has_news());
        add(&mut agreement);
        assert!(agreement.has_news());
        agreement.take_messages();
        assert!(!agreement.has_news());
    }
}

#[test]
fn a_status_names_only_the_lanes_that_matter() {
    let mut agreement = quiet();
    // Member 5 was removed.
    agreement.history = History::new(Checkpoint { last_id: MemberId(5), ..agreement.applied().clone() });
    for one in [batch(incarnation(1, 0), 0), batch(incarnation(2, 1), 5), batch(incarnation(5, 1), 0)] {
        agreement.keep(&one, None);
    }
    agreement.apply_through(1);
    agreement.keep(&batch(LANE, 1), None);
    let (status, _) = told(&mut agreement, 1101);
    assert!(
        status
            .lanes
            .iter()
            .map(|lane| (lane.applied.incarnation, lane.applied.count, lane.more))
            .eq([(LANE, 1, 1)])
    );
    assert_eq!([status.held(LANE), status.held(incarnation(2, 1))], [2, 0]);
}

#[test]
fn a_report_goes_a_few_times_a_second() {
    let mut agreement = quiet();
    assert_eq!([1099, 1100, 1199].map(|now| told(&mut agreement, now).1.is_some()), [false, true, false]);
}

#[test]
fn news_of_vote_counts_is_written_and_told_at_once_with_witnesses_only_for_an_incarnation_that_waits() {
    let mut agreement = quiet();
    agreement.hear(Status { voting: false, ..status(2, 0) });
    for (disk, incarnation) in
        [(1, LANE), (2, incarnation(2, 1)), (3, incarnation(3, 2)), (9, incarnation(9, 1))]
    {
        agreement.vote_counts.merge(DiskId(disk), VoteCount::new(incarnation, 0..0), DiskId(0));
    }
    let witnesses = |report: Option<Report>| -> Vec<_> {
        report.unwrap().vote_counts.iter().map(|(_, count)| count.witnesses.len()).collect()
    };
    assert_eq!(witnesses(told(&mut agreement, 1004).1), [0, 0, 1, 1, 1]);
    assert_eq!(agreement.sync().len(), 1);
    agreement.identity.replace_disk(DiskId(0));
    assert_eq!(witnesses(told(&mut agreement, 1200).1)[0], 1);
    assert!(agreement.sync().is_empty());
}

#[test]
fn a_synced_vote_is_sent_whole_unless_the_status_can_tell_it() {
    for (backed, messages) in [(Some(value(LANE, 1)), 0), (None, 1)] {
        let mut agreement = quiet();
        agreement.recorder.vote(NOW, first_slot(), &mut agreement.wal, |register| register.open(backed));
        assert!(agreement.outbox(1).is_empty(), "it is not synced");
        agreement.sync();
        assert_eq!(agreement.outbox(1).len(), messages);
    }
}

#[test]
fn a_batch_that_a_member_asks_for_waits_for_the_caller_to_send_it() {
    let mut agreement = quiet();
    agreement.keep(&batch(LANE, 0), None);
    agreement.receive(2, &Message::WantBatches { incarnation: LANE, gaps: vec![0..1, 1..2] });
    assert_eq!(agreement.poll_requested_batch(MemberId(1), false), None, "it did not ask");
    assert_eq!(agreement.poll_requested_batch(MemberId(2), true), None, "the batch is not applied");
    assert_eq!(agreement.poll_requested_batch(MemberId(2), false), Some((LANE, 0)));
    assert_eq!(agreement.poll_requested_batch(MemberId(2), false), None);
}
