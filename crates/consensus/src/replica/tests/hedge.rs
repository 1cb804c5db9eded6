use super::*;
use crate::slot::Register;

const OTHER: Run = Run { member: MemberId(2), generation: 1, nonce: 0 };

/// Member 1 is first, and has yet to propose a batch that we got at the start.
fn waiting() -> Replica {
    let mut replica = idle();
    replica.keep(&batch(OTHER, 0), None);
    replica
}

fn idle() -> Replica {
    voter(&[1, 3, 2, 4, 0])
}

/// When each hedge comes. `meanwhile` runs before each millisecond's tick.
fn hedges(mut replica: Replica, meanwhile: impl Fn(&mut Replica, u64)) -> Vec<u64> {
    let mut times = Vec::new();
    for now in 0..4000 {
        replica.now = ms(now);
        meanwhile(&mut replica, now);
        replica.tick_at(now);
        times.resize(replica.recorder.votes as usize, now);
    }
    times
}

fn first_hedge(replica: Replica, meanwhile: impl Fn(&mut Replica, u64)) -> Option<u64> {
    hedges(replica, meanwhile).first().copied()
}

/// The first proposer is last heard at 88, and is late from 101 on.
fn silent(mut replica: Replica, missed_by: &[u32]) -> Replica {
    replica.peers.silence(1, 100);
    replica.missed_by(missed_by, 1);
    replica
}

#[test]
fn each_first_that_talks_gets_our_patience_and_a_round_trip_of_its_own() {
    assert_eq!(hedges(waiting(), |_, _| {})[..3], [317, 584, 821]);
    let comes_at_500 =
        |replica: &mut Replica, now| _ = (now == 500).then(|| replica.keep(&batch(OTHER, 0), None));
    assert_eq!(first_hedge(idle(), comes_at_500), Some(817));
    let new_era_at_200 = |replica: &mut Replica, now| {
        if now == 200 {
            replica.history.applied.era = voter(&[1, 2]).history.applied.era;
        }
    };
    assert_eq!(first_hedge(waiting(), new_era_at_200), Some(517));

    let mut eager = waiting();
    eager.settings.hedging_delay = ms(0);
    assert_eq!(hedges(eager, |_, _| {})[..5], [0; 5], "four hedges, and then its own opening");
}

#[test]
fn while_slots_are_applied_a_batch_that_few_hold_waits_much_longer() {
    let held_by = |holders: &[u32], last_slot: u64| {
        let mut replica = waiting();
        holders.iter().for_each(|id| replica.peers.said(*id).lanes = vec![holds(OTHER, 1)]);
        first_hedge(replica, |replica, now| replica.apply_through(last_slot.min(now / 100)))
    };
    assert_eq!([held_by(&[2, 3], 99), held_by(&[2], 99), held_by(&[2], 5)], [317, 3557, 716].map(Some));
}

#[test]
fn a_silent_first_is_passed_over_unless_its_lane_grows_or_others_go_on_hearing_it() {
    let relayed_until = |end: u64| {
        move |replica: &mut Replica, now: u64| {
            _ = (now <= end).then(|| replica.keep(&batch(LANE, 9 + now), None))
        }
    };
    assert_eq!(first_hedge(silent(waiting(), &[]), |_, _| {}), Some(108));
    assert_eq!(first_hedge(silent(waiting(), &[]), relayed_until(125)), Some(145));
    assert_eq!(first_hedge(silent(waiting(), &[]), relayed_until(126)), Some(217), "2 vouches for it");
    assert_eq!(first_hedge(silent(waiting(), &[2]), relayed_until(126)), Some(146));
    assert_eq!(first_hedge(silent(waiting(), &[3, 4]), relayed_until(126)), Some(146));
}

#[test]
fn a_first_that_is_catching_up_or_has_restarted_is_passed_over() {
    assert_eq!(first_hedge(waiting(), |replica, _| replica.peers.said(1).current = false), Some(20));
    for replica in [waiting(), idle()] {
        assert_eq!(first_hedge(replica, |replica, _| replica.peers.said(1).run = run(1, 2)), Some(0));
    }
    assert_eq!(first_hedge(voter(&[9, 1]), |_, _| {}), Some(0), "it is no member");
}

#[test]
fn with_nothing_to_do_only_a_first_that_most_miss_is_passed_over() {
    assert_eq!(first_hedge(silent(idle(), &[2]), |_, _| {}), None);
    assert_eq!(first_hedge(silent(idle(), &[2, 3]), |_, _| {}), Some(108));
}

#[test]
fn nobody_hedges_early_without_a_majority_of_the_rest() {
    let without_3_and_4 = |mut replica: Replica| {
        for id in [3, 4] {
            replica.peers.silence(id, 50);
            replica.missed_by(&[1, 2], id);
        }
        replica
    };
    assert_eq!(first_hedge(without_3_and_4(silent(idle(), &[2])), |_, _| {}), None);
    let cut_off = hedges(without_3_and_4(silent(waiting(), &[2])), |_, _| {});
    assert_eq!(cut_off, [217], "cut off, it goes one slot at a time");
    let falls_behind = |replica: &mut Replica, now| replica.peers.said(1).current = now < 60;
    assert_eq!(first_hedge(without_3_and_4(waiting()), falls_behind), Some(317));
    let restarts = |replica: &mut Replica, now| replica.peers.said(1).run = run(1, 1 + u64::from(now >= 60));
    assert_eq!(first_hedge(without_3_and_4(idle()), restarts), Some(60), "its next run votes");
}

#[test]
fn only_a_voter_hedges_and_never_behind_a_peer() {
    assert_eq!(first_hedge(waiting(), |replica, _| replica.identity.voting = false), None);
    assert_eq!(first_hedge(waiting(), |replica, _| replica.peers.said(2).applied = 1), None);
}

/// The first proposer's batch 0 has come, and 1 has not. Batch 2 came from `via`.
fn with_a_gap(via: u32) -> Replica {
    let mut replica = waiting();
    for (from, index) in [(1, 0), (via, 2)] {
        replica.handle_message(NOW, MemberId(from), batch(LANE, index).encoded.clone()).unwrap();
    }
    replica
}

#[test]
fn a_first_whose_own_stream_has_a_gap_is_passed_over_once_a_repair_is_late_or_another_has_hedged() {
    let tip = |replica: &Replica| replica.history.applied.next_slot();
    let unheard = |replica: &mut Replica, _| _ = replica.recorder.slot(NOW, tip(replica));
    assert_eq!([1, 2].map(|via| first_hedge(with_a_gap(via), unheard)), [Some(71), Some(317)]);
    let hedge_at_10 = |replica: &mut Replica, now| {
        if now == 10 {
            replica.recorder.hear(ms(now), tip(replica), DiskId(2), Register::opened(None), false);
        }
    };
    assert_eq!([1, 2].map(|via| first_hedge(with_a_gap(via), hedge_at_10)), [Some(10), Some(317)]);
}

#[test]
fn nobody_hedges_early_while_a_third_has_more_of_the_firsts_lane() {
    let held_by = |id, count| {
        first_hedge(with_a_gap(1), |replica, _| replica.peers.said(id).lanes = vec![holds(LANE, count)])
    };
    assert_eq!([held_by(2, 1), held_by(2, 2), held_by(1, 3)], [71, 317, 71].map(Some));
}

#[test]
fn while_slots_are_applied_a_batch_that_an_heir_would_leave_out_too_waits_much_longer() {
    let held_by = |holders: &[u32]| {
        let mut replica = waiting();
        replica.keep(&batch(OTHER, 2), None);
        replica.peers.said(2).current = false;
        holders.iter().for_each(|id| replica.peers.said(*id).lanes = vec![holds(OTHER, 1)]);
        first_hedge(replica, |replica, now| replica.apply_through(now / 100))
    };
    assert_eq!([held_by(&[1, 3, 4]), held_by(&[3, 4])], [317, 3557].map(Some));
}

#[test]
fn an_heirs_time_begins_with_the_handover_though_we_had_no_part_in_it_and_again_once_that_is_decided() {
    let heir_is_hedged_at = |decided_at: u64| {
        let mut replica = waiting();
        let (slot, handover) = (replica.history.applied.next_slot(), replica.history.applied.era.handover());
        (0..999).find(|now| {
            if *now == 200 {
                let hedge = || Register::opened(None);
                (2..5).for_each(|disk| replica.recorder.hear(ms(200), slot, DiskId(disk), hedge(), false));
            } else if *now == decided_at {
                replica.decide(slot, handover.clone());
            }
            replica.tick_at(*now);
            replica.sync();
            replica.votes().steps.keys().any(|(number, _)| *number > slot.number)
        })
    };
    assert_eq!([999, 300].map(heir_is_hedged_at), [467, 567].map(Some));
}
