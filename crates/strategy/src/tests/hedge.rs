//! When to hedge against the first proposer, which is peer 1 and is 100 ms away.

use std::ops::Range;

use super::{RETRY_DELAY, SLACK, Scene, ms};
use crate::proposer::Proposer;

const FIRST: u32 = 1;
/// The owner of the batches that wait to be proposed.
const WRITER: u32 = 2;
/// The first millisecond after a retry delay and the round trip to a majority, which is shorter than that to the first.
const TOO_SLOW: u64 = RETRY_DELAY + 50 + 1;

fn idle() -> Scene {
    Scene::five(&[FIRST, 3, 2, 4, 0])
}

/// The first proposer has yet to propose a batch that we got at time 0.
fn waiting() -> Scene {
    let mut scene = idle();
    scene.get(WRITER, [0]);
    scene
}

/// The first proposer is last heard at 88, and we suspect it from 101 on. So do these peers.
fn silent(mut scene: Scene, suspected_by: &[u32]) -> Scene {
    scene.silence(FIRST, 100);
    scene.suspect(suspected_by, FIRST);
    scene
}

/// The time of each of our hedges. `meanwhile` runs before each millisecond's tick.
fn hedges(mut scene: Scene, mut meanwhile: impl FnMut(&mut Scene, u64)) -> impl Iterator<Item = u64> {
    let mut proposer = Proposer::default();
    (0..4000).flat_map(move |now| {
        meanwhile(scene.at(now), now);
        let mut slots = Range::default();
        scene.tick(now, |moves, evidence| {
            slots.start = moves.tip().number;
            proposer.hedge(moves, evidence);
            slots.end = moves.tip().number;
        });
        slots.map(move |_| now)
    })
}

fn first_hedge(scene: Scene, meanwhile: impl FnMut(&mut Scene, u64)) -> Option<u64> {
    hedges(scene, meanwhile).next()
}

/// Does something at one time.
fn once(at: u64, event: impl Fn(&mut Scene)) -> impl FnMut(&mut Scene, u64) {
    move |scene, now| _ = (now == at).then(|| event(scene))
}

#[test]
fn a_first_that_talks_gets_a_retry_delay_and_a_round_trip_from_the_batch_or_from_its_era() {
    assert_eq!(first_hedge(waiting(), |_, _| {}), Some(TOO_SLOW));
    assert_eq!(first_hedge(idle(), once(500, |scene| scene.get(WRITER, [0]))), Some(500 + TOO_SLOW));
    let new_era = once(200, |scene| scene.commit(&[], Some(&[FIRST, 2])));
    assert_eq!(first_hedge(waiting(), new_era), Some(200 + TOO_SLOW));

    let away = |round_trip| {
        let mut scene = Scene::new(&[round_trip, 50, 50, 60], &[FIRST]);
        scene.get(WRITER, [0]);
        first_hedge(scene, |_, _| {})
    };
    let expected = [RETRY_DELAY + 30 + 1, TOO_SLOW].map(Some);
    assert_eq!([30, 3000].map(away), expected, "its round trip counts only up to the majority's");

    let mut eager = waiting();
    eager.settings.hedging_delay = ms(0);
    assert_eq!(Vec::from_iter(hedges(eager, |_, _| {})), [0; 4], "then we are first ourselves");
}

#[test]
fn each_heir_gets_some_time_of_its_own_and_no_more_than_the_first() {
    let times = Vec::from_iter(hedges(waiting(), |_, _| {}));
    assert_eq!(times.len(), 4);
    assert!(times.windows(2).all(|pair| (SLACK..=TOO_SLOW).contains(&(pair[1] - pair[0]))), "{times:?}");
}

#[test]
fn an_heirs_time_begins_with_the_handover_though_we_had_no_part_in_it() {
    let heir_is_hedged_at = |handover_at| {
        let others_hedge = once(handover_at, |scene| {
            [2, 3].into_iter().for_each(|id| scene.act(id, |moves| moves.hedge()));
            scene.exchange(&[2, 3], &[0]);
            scene.act(0, |moves| moves.hedge());
        });
        first_hedge(waiting(), others_hedge).unwrap()
    };
    let [earlier, later] = [200, 250].map(heir_is_hedged_at);
    assert!(earlier >= 200 + SLACK && later == earlier + 50, "{earlier} and {later}");
}

#[test]
fn an_heir_gets_half_a_retry_delay_from_the_decision_of_the_handover() {
    let heir_is_hedged_at = |decided_at| {
        // The heir is peer 3. It claims the batch, so it could propose it.
        let mut scene = waiting();
        scene.claim(&[2, 3], WRITER, 1);
        first_hedge(scene, |scene, now| {
            if now == 200 {
                [2, 3, 4].into_iter().for_each(|id| scene.act(id, |moves| moves.hedge()));
                scene.exchange(&[2, 3], &[0]);
                scene.act(0, |moves| moves.hedge());
            } else if now == decided_at {
                scene.settle(&[0, 2, 3, 4]);
                assert_eq!(scene.us().applied().slot(), 2, "the handover is decided");
            }
        })
    };
    let expected = [200 + TOO_SLOW, 300 + RETRY_DELAY / 2 + 1, 400 + RETRY_DELAY / 2 + 1];
    assert_eq!([9999, 300, 400].map(heir_is_hedged_at), expected.map(Some));
}

/// The first proposer commits a slot every 100 ms until `end`, and leaves the writer's lane out of each.
fn commits_until(end: u64) -> impl FnMut(&mut Scene, u64) {
    move |scene, now| _ = (now % 100 == 0 && now <= end).then(|| scene.commit(&[], None))
}

#[test]
fn while_slots_are_applied_a_batch_that_few_hold_waits_much_longer() {
    let held_by = |holders: &[u32], last_commit| {
        let mut scene = waiting();
        scene.claim(holders, WRITER, 1);
        first_hedge(scene, commits_until(last_commit))
    };
    assert_eq!(held_by(&[2, 3], 9999), Some(TOO_SLOW));
    assert_eq!(held_by(&[2], 9999), Some(15 * RETRY_DELAY + TOO_SLOW));
    assert_eq!(held_by(&[2], 500), Some(500 + RETRY_DELAY));
}

#[test]
fn a_batch_that_an_heir_would_leave_out_too_is_owed_only_once_the_heir_would_name_it() {
    let held_by = |holders: &[u32]| {
        // The writer is catching up and its lane has a gap, so we would name only what others hold.
        let mut scene = waiting();
        scene.get(WRITER, [2]);
        scene.script(WRITER).heartbeat.current = false;
        scene.claim(holders, WRITER, 1);
        first_hedge(scene, commits_until(9999))
    };
    assert_eq!([held_by(&[2, 3, 4]), held_by(&[2, 3])], [TOO_SLOW, RETRY_DELAY + TOO_SLOW].map(Some));
}

#[test]
fn a_first_that_covers_one_batch_now_and_then_is_hedged_against_and_one_that_keeps_up_is_not() {
    // Five batches reach a majority every 100 ms. Each slot covers `step` more, though never the newest five.
    let covering = |step: u64| {
        first_hedge(idle(), |scene, now| {
            if now % 100 == 0 {
                let round = now / 100;
                scene.get(WRITER, 5 * round..5 * round + 5);
                scene.claim(&[2, 3], WRITER, 5 * round + 5);
                scene.commit(&[(WRITER, step * round)], None);
            }
        })
    };
    assert_eq!([1, 5].map(covering), [Some(TOO_SLOW), None]);
}

#[test]
fn a_silent_first_is_passed_over_unless_its_lane_grows_or_others_go_on_hearing_it() {
    let relayed_until = |end: u64| {
        move |scene: &mut Scene, now: u64| _ = (now <= end).then(|| scene.get_through(2, FIRST, 9 + now))
    };
    assert_eq!(first_hedge(silent(waiting(), &[]), |_, _| {}), Some(108), "a hedging delay of silence");
    assert_eq!(first_hedge(silent(waiting(), &[]), relayed_until(125)), Some(145));
    // By 146, peer 2 has had time to say that it suspects the first too.
    assert_eq!(first_hedge(silent(waiting(), &[]), relayed_until(126)), Some(RETRY_DELAY + 1));
    assert_eq!(first_hedge(silent(waiting(), &[2]), relayed_until(126)), Some(146));
    assert_eq!(first_hedge(silent(waiting(), &[3, 4]), relayed_until(126)), Some(146));
}

#[test]
fn a_first_that_is_catching_up_or_has_restarted_is_passed_over() {
    let mut catching_up = waiting();
    catching_up.get(FIRST, [0]);
    catching_up.script(FIRST).heartbeat.current = false;
    assert_eq!(first_hedge(catching_up, |_, _| {}), Some(20), "a hedging delay after its lane last grew");
    for mut scene in [waiting(), idle()] {
        scene.script(FIRST).status.run.generation += 1;
        assert_eq!(first_hedge(scene, |_, _| {}), Some(0));
    }
}

#[test]
fn with_nothing_to_do_only_a_first_that_most_suspect_is_passed_over() {
    assert_eq!(first_hedge(silent(idle(), &[2]), |_, _| {}), None);
    assert_eq!(first_hedge(silent(idle(), &[2, 3]), |_, _| {}), Some(108));
}

#[test]
fn nobody_hedges_early_without_a_majority_of_the_rest() {
    let without_3_and_4 = |mut scene: Scene| {
        for id in [3, 4] {
            scene.silence(id, 50);
            scene.suspect(&[1, 2], id);
        }
        scene
    };
    assert_eq!(first_hedge(without_3_and_4(silent(idle(), &[2])), |_, _| {}), None);
    let cut_off = Vec::from_iter(hedges(without_3_and_4(silent(waiting(), &[2])), |_, _| {}));
    assert_eq!(cut_off, [RETRY_DELAY + 1], "cut off, it goes one slot at a time");
    let falls_behind = once(60, |scene| scene.script(FIRST).heartbeat.current = false);
    assert_eq!(first_hedge(without_3_and_4(waiting()), falls_behind), Some(TOO_SLOW));
    let restarts = once(60, |scene| scene.script(FIRST).status.run.generation += 1);
    assert_eq!(first_hedge(without_3_and_4(idle()), restarts), Some(60), "its next run votes");
}

#[test]
fn only_a_voter_hedges_and_never_behind_a_peer() {
    let mut restarted = idle();
    restarted.restart(restarted.us().applied().clone());
    restarted.get(WRITER, [0]);
    assert_eq!(first_hedge(restarted, |_, _| {}), None);
    assert_eq!(first_hedge(waiting(), |scene, _| scene.script(2).status.applied = 2), None);
}

/// The first proposer's batch 0 has come, and 1 has not. Batch 2 came from `sender`.
fn with_a_gap(sender: u32) -> Scene {
    let mut scene = waiting();
    scene.get(FIRST, [0]);
    scene.get_through(sender, FIRST, 2);
    scene
}

#[test]
fn a_first_whose_own_stream_has_a_gap_is_passed_over_once_a_repair_is_late_or_another_has_hedged() {
    // A repair has the round trip to a majority and a hedging delay.
    assert_eq!([FIRST, 2].map(|sender| first_hedge(with_a_gap(sender), |_, _| {})), [71, TOO_SLOW].map(Some));
    let another_hedges = |sender| {
        let hedge = once(10, |scene| {
            scene.act(2, |moves| moves.hedge());
            scene.exchange(&[2], &[0]);
        });
        first_hedge(with_a_gap(sender), hedge)
    };
    assert_eq!([FIRST, 2].map(another_hedges), [10, TOO_SLOW].map(Some));
}

#[test]
fn nobody_hedges_early_while_a_third_has_more_of_the_firsts_lane() {
    let held_by = |id, count| {
        let mut scene = with_a_gap(FIRST);
        scene.claim(&[id], FIRST, count);
        first_hedge(scene, |_, _| {})
    };
    assert_eq!([held_by(2, 1), held_by(2, 2), held_by(FIRST, 3)], [71, TOO_SLOW, 71].map(Some));
}
