//! When to ask again about a slot, and whom to ask for a decision that we missed.

use std::ops::Range;

use quorumline_agreement::limits::ASKED_SLOTS_MAX;

use super::{RETRY_DELAY, SLACK, Scene};
use crate::retry::Retry;

/// Ticks through this time, and gives when and to whom we send a message whose line in a trace starts so.
fn sends(scene: &mut Scene, retry: &mut Retry, time: Range<u64>, start: &str) -> Vec<(u64, u32)> {
    let mut sent = Vec::new();
    for now in time {
        scene.tick(now, |moves, evidence| retry.tick(moves, evidence.peers, evidence.situation));
        scene.votes();
        sent.extend(
            scene.sent().iter().filter(|(_, line)| line.starts_with(start)).map(|(to, _)| (now, *to)),
        );
    }
    sent
}

#[test]
fn a_slot_that_outlasts_the_retry_delay_gets_our_vote_and_then_our_question() {
    // We hear of the slot at 100, but cannot back it, since it names a batch that we lack.
    let (mut scene, mut retry) = (Scene::five(&[1]), Retry::default());
    let opening = scene.open(1, &[(2, 1)], None);
    scene.at(100).get(1, [opening]);
    let (votes, overdue) = (scene.votes(), 100 + RETRY_DELAY + 1);
    assert!(sends(&mut scene, &mut retry, 100..overdue, "asks").is_empty() && scene.votes() == votes);
    assert!(sends(&mut scene, &mut retry, overdue..overdue + 1, "asks").is_empty() && scene.votes() > votes);

    let to_everyone = |retries: u64| (1..5).map(move |to| (overdue + retries * RETRY_DELAY, to));
    let questions = sends(&mut scene, &mut retry, overdue + 1..800, "asks");
    assert_eq!(questions, Vec::from_iter((1..3).flat_map(to_everyone)));
}

/// We have applied slot 1, and these peers say that they have applied a thousand.
fn trailing(ahead: &[u32]) -> (Scene, Retry) {
    let mut scene = Scene::five(&[1]);
    ahead.iter().for_each(|id| scene.script(*id).status.applied = 1000);
    (scene, Retry::default())
}

#[test]
fn a_missed_decision_is_asked_of_each_peer_that_has_it_nearest_first() {
    let (mut scene, mut retry) = trailing(&[1, 2, 3, 4]);
    scene.script(3).status.history_from = 3;
    assert_eq!(sends(&mut scene, &mut retry, 0..300, "wants"), [(SLACK, 2), (56, 4), (140, 1), (264, 2)]);

    // Once we have caught up, the next miss starts with the nearest again.
    scene.commit(&[], None);
    (1..5).for_each(|id| scene.script(id).status.applied = 2);
    assert_eq!(sends(&mut scene, &mut retry, 300..400, "wants"), []);
    (1..5).for_each(|id| scene.script(id).status.applied = 3);
    assert_eq!(sends(&mut scene, &mut retry, 400..420, "wants"), [(400 + SLACK, 2)]);

    let (mut scene, mut retry) = trailing(&[2, 3]);
    scene.silence(2, 11);
    assert_eq!(sends(&mut scene, &mut retry, 0..20, "wants"), [(SLACK, 3)], "a suspect comes last");
}

#[test]
fn decisions_are_asked_for_again_only_beyond_the_last_request_or_once_its_time_is_up() {
    let (mut scene, mut retry) = trailing(&[2, 3]);
    assert_eq!(sends(&mut scene, &mut retry, 0..13, "wants the slots from 2"), [(SLACK, 2)]);
    for now in [13, 27, 41] {
        scene.at(now).commit(&[], None);
        assert_eq!(sends(&mut scene, &mut retry, now..now + 14, "wants"), []);
    }
    assert_eq!(sends(&mut scene, &mut retry, 55..57, "wants the slots from 5"), [(56, 3)]);

    (1..ASKED_SLOTS_MAX).for_each(|_| scene.commit(&[], None));
    assert_eq!(sends(&mut scene, &mut retry, 57..58, "wants"), []);
    scene.commit(&[], None);
    assert_eq!(sends(&mut scene, &mut retry, 58..59, "wants"), [(58, 3)], "it has answered in full");
}

#[test]
fn a_claim_to_be_ahead_counts_for_two_retry_delays_and_a_deaf_peers_not_at_all() {
    let gives_up_at = |deaf: &[u32]| {
        let (mut scene, mut retry) = trailing(&[2, 3]);
        (0..5).for_each(|suspect| scene.suspect(deaf, suspect));
        (0..999).find(|now| {
            sends(&mut scene, &mut retry, *now..now + 1, "");
            scene.us().is_stalled()
        })
    };
    assert_eq!([gives_up_at(&[2]), gives_up_at(&[2, 3])], [Some(2 * RETRY_DELAY + 1), Some(0)]);
}
