use std::ops::Range;

use super::*;
use crate::cut::Prefix;
use crate::limits::{CUT_OFF_BATCHES_MAX, LANE_BYTES_MAX, UNSYNCED_BYTES_MAX};
use crate::message::Report;
use crate::peer::Mark;

/// A voter that has just said all that it had to.
fn quiet() -> Replica {
    let mut replica = voter(&[1]);
    assert_eq!(replica.tick_at(1000).len(), 4);
    replica.sync();
    replica
}

fn transmits(replica: &mut Replica, time: Range<u64>) -> Vec<u64> {
    time.filter(|now| !replica.tick_at(*now).is_empty()).collect()
}

/// What it tells member 4 at this time.
fn told(replica: &mut Replica, now: u64) -> (Status, Option<Report>) {
    let (mut status, mut report) = (None, None);
    for bytes in replica.tick_at(now).swap_remove(3).messages {
        match Message::decode(&bytes).unwrap() {
            Message::Status(told) => status = Some(told),
            Message::Report(told) => report = Some(told),
            _ => {}
        }
    }
    (status.unwrap(), report)
}

#[test]
fn heartbeats_are_fast_from_when_a_peer_has_work_until_a_while_after() {
    let mut replica = quiet();
    replica.hear(Status { next_within: ms(9999), ..status(1, 0) });
    assert_eq!((transmits(&mut replica, 1000..2100), replica.next_tick()), (vec![1500, 2000], ms(2500)));
    replica.now = ms(2100);
    replica.hear(Status { working: true, next_within: ms(9999), ..status(1, 0) });
    assert!(transmits(&mut replica, 2100..4200).into_iter().eq((2100..=3604).step_by(8).chain([4104])));

    for (round_trip, heartbeat) in [(640, 20), (64_000, 250)] {
        let mut replica = quiet();
        (replica.peers, replica.sending.worked_at) = (Peers::at_distances(&[round_trip; 4]), Some(ms(1500)));
        assert_eq!(told(&mut replica, 1500).0.next_within, ms(heartbeat));
    }
}

#[test]
fn any_work_is_told_and_wakes_an_idle_peer() {
    let works: [fn(&mut Replica); 5] = [
        |replica| replica.own.submit(0, Bytes::new()),
        |replica| replica.identity.voting = false,
        |replica| replica.peers.said(2).applied = 1,
        |replica| replica.keep(&batch(LANE, 0), None),
        |replica| {
            replica.recorder.hear_opening(ms(1500), replica.history.applied.next_slot(), value(LANE, 1))
        },
    ];
    for work in works {
        let mut replica = quiet();
        work(&mut replica);
        let (status, _) = told(&mut replica, 1500);
        assert!(status.working && status.next_within == ms(8));
        assert!(replica.peers.peer(2).link.is_late(ms(1545)));
    }
    assert!(!told(&mut quiet(), 1500).0.working);
}

#[test]
fn news_leaves_once_a_spacing_has_passed_since_the_last_and_a_heartbeat_does_not_delay_it() {
    let news: [fn(&mut Replica); 6] = [
        |replica| replica.own.submit(0, Bytes::new()),
        |replica| replica.apply_through(1),
        |replica| replica.marks.untold = true,
        |replica| replica.peers.send(MemberId(1), Bytes::new()),
        |replica| replica.peers.peer(1).supply.want(LANE, Vec::new()),
        |replica| replica.show(after(0).next_slot(), crate::slot::Register::opened(Some(value(LANE, 1)))),
    ];
    for add in news {
        let mut replica = quiet();
        add(&mut replica);
        assert!(replica.tick_at(1001).is_empty() && replica.next_tick() == ms(1004));
        assert_eq!(transmits(&mut replica, 1002..1011), [1004]);
        let mut replica = quiet();
        replica.tick_at(1500);
        add(&mut replica);
        assert_eq!(transmits(&mut replica, 1501..1502), [1501]);
    }
}

#[test]
fn it_looks_again_a_spacing_after_it_added_to_its_lane_or_left_a_repair_unfinished() {
    let mut replica = quiet();
    replica.own.submit(0, Bytes::new());
    replica.tick_at(1004);
    assert_eq!(replica.next_tick(), ms(1008));
    replica.tick_at(1012);
    assert_eq!(replica.next_tick(), ms(1020));
    replica.peers.peer(1).supply.want(replica.own.end.run, vec![0..1; 99_999]);
    replica.tick_at(1020);
    assert_eq!(replica.next_tick(), ms(1024));
}

#[test]
fn a_lane_is_bounded_and_stops_growing_when_cut_off_or_ahead_of_its_disk() {
    let grown = |mut replica: Replica| {
        for flush in 0..200 {
            replica.own.submit(flush, Bytes::new());
            replica.tick_at(1004 + 4 * flush);
        }
        replica.own.end.count
    };
    let (mut cut_off, mut unsynced) = (quiet(), quiet());
    cut_off.peers = Peers::default();
    unsynced.wal.add(vec![0; UNSYNCED_BYTES_MAX as usize].into());
    assert_eq!([quiet(), cut_off, unsynced].map(grown), [200, CUT_OFF_BATCHES_MAX, 0]);

    let mut replica = quiet();
    replica.own.unapplied_bytes = LANE_BYTES_MAX - 2;
    assert!(
        replica.submit(ms(1000), 0, "abc".into()).is_err()
            && replica.submit(ms(1000), 0, "ab".into()).is_ok()
    );
}

#[test]
fn a_status_names_the_lanes_that_matter_the_late_peers_and_the_relays_wanted() {
    let mut replica = quiet();
    [batch(run(1, 0), 0), batch(run(2, 1), 5), batch(run(5, 1), 0)]
        .iter()
        .for_each(|one| replica.keep(one, None));
    // Member 5 was removed.
    replica.history.applied.last_id = MemberId(5);
    replica.apply_through(1);
    replica.keep(&batch(LANE, 1), None);
    [1, 2, 3].into_iter().for_each(|id| replica.peers.silence(id, 1100));
    let (status, _) = told(&mut replica, 1101);
    assert!(
        status.lanes.iter().map(|lane| (lane.applied, lane.more)).eq([(Prefix { run: LANE, count: 1 }, 1)])
    );
    assert_eq!(status.late, [1, 2, 3].map(MemberId));
    assert_eq!(status.relay, [Prefix { run: LANE, count: 2 }, Prefix { run: run(2, 1), count: 0 }]);
    assert_eq!(status.echo.unwrap().sent_at, ms(1101));
}

#[test]
fn a_report_has_the_rates_the_members_round_trips_and_the_time_of_a_sync() {
    let mut replica = quiet();
    replica.hear(status(9, 0));
    replica.peers.peer(9).link.handle_round_trip(NOW, ms(1));
    (0..22).for_each(|ticket| replica.submit(ms(1000), ticket, vec![0; 1000].into()).unwrap());
    replica.handle_demand(22);
    assert!([1004, 1012].into_iter().all(|now| told(&mut replica, now).1.is_none()));
    replica.wal = Default::default();
    replica.write_base();
    let write = replica.poll_write().unwrap();
    assert_eq!(replica.wal.sync_time(ms(1052)), ms(40), "it hangs");
    replica.handle_synced(ms(1092), write.end);
    let report = told(&mut replica, 1100).1.unwrap();
    assert_eq!((report.round_trips_us.len(), report.sync_us), (4, 10_000));
    assert!((19..=20).contains(&report.commands_per_s));
    assert!((20e3..21e3).contains(&replica.sending.lane_bytes.per_s));
}

#[test]
fn news_of_marks_is_written_and_told_at_once_with_witnesses_only_for_a_run_that_waits() {
    let mut replica = quiet();
    replica.peers.said(2).voting = false;
    for (disk, run) in [(1, LANE), (2, run(2, 1)), (3, run(3, 2)), (9, run(9, 1))] {
        replica.marks.merge(DiskId(disk), Mark::new(run, 0..0), DiskId(0));
    }
    let witnesses = |report: Option<Report>| -> Vec<_> {
        report.unwrap().marks.iter().map(|(_, mark)| mark.witnesses.len()).collect()
    };
    assert_eq!(witnesses(told(&mut replica, 1004).1), [0, 0, 1, 1, 1]);
    assert_eq!(replica.sync().len(), 1);
    replica.identity.voting = false;
    assert_eq!(witnesses(told(&mut replica, 1200).1)[0], 1);
    assert!(replica.sync().is_empty());
}

#[test]
fn a_synced_vote_is_sent_whole_unless_the_status_can_tell_it() {
    for (backed, messages) in [(Some(value(LANE, 1)), 0), (None, 1)] {
        let mut replica = quiet();
        replica.recorder.vote(NOW, after(0).next_slot(), &mut replica.wal, |register| register.open(backed));
        replica.sync();
        assert_eq!(replica.outbox(1).len(), messages);
    }
}

#[test]
fn transmits_that_nobody_takes_do_not_pile_up() {
    let mut replica = quiet();
    replica.tick(ms(1500));
    assert_eq!(replica.tick_at(2000).len(), 4);
}

#[test]
fn a_peers_count_of_votes_goes_to_the_disk_with_our_next_write() {
    let mut replica = quiet();
    replica.hear(Status { votes: Some(0..7), ..status(1, 0) });
    replica.write_base();
    assert_eq!(start(after(0), 0, replica.sync()).marks.get(DiskId(1)).unwrap().votes, 0..7);
}

#[test]
fn a_burst_of_demand_is_forgotten_in_the_first_report_after_it() {
    let mut replica = quiet();
    replica.handle_demand(30_000);
    let rates = [1500, 2000].map(|now| told(&mut replica, now).1.unwrap().commands_per_s);
    assert!(rates[0] == 20_000 && rates[1] < 100, "{rates:?}");
}
