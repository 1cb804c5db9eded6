//! When to hedge against the first proposer, which is peer 1 and is 100 ms away.

use std::ops::Range;

use super::{RETRY_DELAY, Scene, ms};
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
fn a_first_that_talks_gets_a_retry_delay_and_a_round_trip_from_the_batch() {
    assert_eq!(first_hedge(waiting(), |_, _| {}), Some(TOO_SLOW));
    assert_eq!(first_hedge(idle(), once(500, |scene| scene.get(WRITER, [0]))), Some(500 + TOO_SLOW));
    let new_era = once(200, |scene| scene.commit(&[], Some(&[FIRST, 2])));
    assert_eq!(
        first_hedge(waiting(), new_era),
        Some(200 + RETRY_DELAY),
        "few hold it, and a slot was applied"
    );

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
fn an_overdue_batch_passes_over_the_whole_order_up_to_our_own_place() {
    assert_eq!(Vec::from_iter(hedges(waiting(), |_, _| {})), [TOO_SLOW; 4]);
}

#[test]
fn a_handover_does_not_restart_the_clock_of_a_batch_that_a_majority_holds() {
    let mut scene = waiting();
    scene.claim(&[2, 3], WRITER, 1);
    let handover = once(200, |scene| scene.commit(&[], Some(&[4, FIRST])));
    assert_eq!(first_hedge(scene, handover), Some(TOO_SLOW));
}

#[test]
fn a_batch_that_we_started_with_is_overdue_at_once() {
    let mut scene = waiting();
    let (votes, mut proposer) = (scene.votes(), Proposer::new(scene.us()));
    scene.tick(0, |moves, evidence| proposer.hedge(moves, evidence));
    assert_eq!(scene.votes(), votes + 4);
}

#[test]
fn the_heir_of_a_first_that_has_given_notice_opens_its_era_without_a_vote_in_the_last_slot() {
    let may_open = |order: &[u32]| {
        let (mut scene, mut proposer) = (Scene::five(order), Proposer::default());
        let votes = scene.votes();
        scene.tick(0, |moves, evidence| proposer.hedge(moves, evidence));
        assert_eq!(scene.votes(), votes);
        scene.us().may_open()
    };
    assert_eq!(
        [&[FIRST, 0, FIRST][..], &[FIRST, 0, 2], &[FIRST, 2, 0, FIRST]].map(may_open),
        [true, false, false]
    );
}

#[test]
fn a_first_that_is_left_as_its_own_heir_keeps_its_slot() {
    assert_eq!(first_hedge(Scene::five(&[0, 0]), |_, _| {}), None);
}

#[test]
fn we_give_up_our_own_turn_only_if_a_peer_has_passed_it_over() {
    let slots_joined = |peers_hedges: usize| {
        let mut scene = Scene::five(&[FIRST, 0, 2]);
        scene.get(WRITER, [0]);
        scene.act(3, |moves| (0..peers_hedges).for_each(|_| moves.hedge()));
        scene.exchange(&[3], &[0]);
        hedges(scene, |_, _| {}).filter(|now| *now == TOO_SLOW).count()
    };
    assert_eq!([1, 2].map(slots_joined), [1, 4], "three hedges, and a proposal as one of equals");
}

#[test]
fn an_opening_that_we_cannot_vote_for_does_not_put_off_the_hedge() {
    // The opening names the waiting batch, and one of peer 3 that we never get.
    let mut scene = waiting();
    let opening = scene.open(FIRST, &[(WRITER, 1), (3, 1)], None);
    scene.get(FIRST, [opening]);
    let (votes, mut proposer) = (scene.votes(), Proposer::default());
    let has_voted = |now: &u64| {
        scene.tick(*now, |moves, evidence| proposer.hedge(moves, evidence));
        scene.votes() > votes
    };
    assert_eq!((0..999).find(has_voted), Some(TOO_SLOW));
    scene.observe(TOO_SLOW + 1);
    assert_eq!(
        scene.us().tip().era.first(),
        Some(scene.incarnation(3)),
        "we expect the slot to be a handover"
    );
}

/// The first proposer commits a slot every 100 ms until `end`, and leaves the writer's lane out of each.
fn commits_until(end: u64) -> impl FnMut(&mut Scene, u64) {
    move |scene, now| _ = (now % 100 == 0 && now <= end).then(|| scene.commit(&[], None))
}

#[test]
fn while_slots_are_applied_a_batch_that_few_hold_is_left_to_the_backstop() {
    let held_by = |holders: &[u32], last_commit| {
        let mut scene = waiting();
        scene.claim(holders, WRITER, 1);
        first_hedge(scene, commits_until(last_commit))
    };
    assert_eq!(held_by(&[2, 3], 9999), Some(TOO_SLOW));
    assert_eq!(held_by(&[2], 9999), None);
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
        scene.script(FIRST).status.incarnation.generation += 1;
        assert_eq!(first_hedge(scene, |_, _| {}), Some(0));
    }
}

#[test]
fn a_first_that_says_it_hears_nobody_is_passed_over() {
    let mut deaf = waiting();
    deaf.get(FIRST, [0]);
    [0, 2, 3, 4].into_iter().for_each(|id| deaf.suspect(&[FIRST], id));
    assert_eq!(first_hedge(deaf, |_, _| {}), Some(20));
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
    let restarts = once(60, |scene| scene.script(FIRST).status.incarnation.generation += 1);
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
