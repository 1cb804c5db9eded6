//! A replica that is catching up asks for no second copies, since its inbound links are full.

use quorumline_agreement::MemberId;
use quorumline_agreement::limits::ASKED_SLOTS_MAX;

use super::fetch::{Fetching, OWNER, asks};
use super::{RETRY_DELAY, SLACK};

/// How long peer 2, the nearest, has to answer: its round trip and twice the slack.
const ANSWER_TIME: u64 = 44;
const KEEPING_UP: u64 = ASKED_SLOTS_MAX as u64;
const CATCHING_UP: u64 = KEEPING_UP + 1;

/// The peers have applied five batches of the owner's lane without us, and say that they are this many slots ahead.
fn lagging_by(slots: u64) -> Fetching {
    let mut scene = Fetching::holding(&[]);
    for _ in 0..5 {
        scene.open(OWNER, &[], None);
    }
    scene.settle(&[1, 2, 3]);
    scene.exchange(&[OWNER], &[0]);
    scene.get(OWNER, [5]);
    let applied = scene.us().applied().slot() + slots;
    (1..4).for_each(|id| scene.script(id).status.applied = applied);
    scene
}

/// For how long the first request stays with its peer, which sends nothing.
fn patience(mut scene: Fetching) -> u64 {
    let (asked_at, peer, _) = scene.request(0..999).unwrap();
    assert_eq!(peer, 2);
    scene.request(asked_at + 1..9999).unwrap().0 - asked_at
}

#[test]
fn a_catch_up_outwaits_a_pause_of_the_spare_rate_but_not_a_peer_that_never_sends() {
    assert_eq!(patience(lagging_by(KEEPING_UP)), ANSWER_TIME);
    assert_eq!(patience(lagging_by(CATCHING_UP)), 2 * RETRY_DELAY + ANSWER_TIME);
}

#[test]
fn a_catch_up_is_not_patient_with_a_silent_peer_or_for_a_batch_that_a_vote_needs() {
    let mut scene = lagging_by(CATCHING_UP);
    scene.silence(2, SLACK + 1);
    assert_eq!(patience(scene), ANSWER_TIME);

    let mut scene = lagging_by(CATCHING_UP);
    scene.get(OWNER, [7]);
    assert_eq!(patience(scene), ANSWER_TIME);
}

#[test]
fn a_catch_up_has_a_lane_relayed_only_if_its_owner_has_long_been_silent() {
    let is_relayed = |slots, silent_from: Option<u64>, until| {
        let mut scene = lagging_by(slots);
        scene.claim(&[2], OWNER, 9);
        silent_from.into_iter().for_each(|at| scene.silence(OWNER, at));
        (0..until).for_each(|now| drop(scene.fetch(now)));
        !scene.fetcher.relays(MemberId(2), scene.us().lanes()).is_empty()
    };
    assert!(is_relayed(KEEPING_UP, None, 50));
    assert!(!is_relayed(CATCHING_UP, None, 50));
    assert!(!is_relayed(CATCHING_UP, Some(10), 50));
    assert!(is_relayed(CATCHING_UP, Some(10), 200));
}

#[test]
fn a_peer_that_lags_too_is_asked_beside_the_others_for_what_it_has_applied() {
    let mut scene = Fetching::holding(&[]);
    for _ in 0..200 {
        scene.open(OWNER, &[], None);
    }
    scene.settle(&[1, 2, 3]);
    scene.exchange(&[OWNER], &[0]);
    scene.get(OWNER, [200]);
    let status = super::scene::status_of(scene.replica(3));
    for id in [2, 3] {
        let incarnation = scene.script(id).status.incarnation;
        scene.script(id).status = status.clone();
        scene.script(id).status.incarnation = incarnation;
    }
    scene.script(3).heartbeat.current = false;
    let asked = (0..=SLACK).flat_map(|now| scene.fetch(now)).map(|(_, peer, _)| peer);
    assert_eq!(asked.collect::<Vec<_>>(), [2, 3]);
}

#[test]
fn batches_that_only_their_owner_has_do_not_keep_us_from_asking_the_others_for_older_ones() {
    let mut scene = Fetching::holding(&[]);
    for _ in 0..200 {
        scene.open(OWNER, &[], None);
    }
    scene.settle(&[1, 2, 3]);
    scene.exchange(&[OWNER], &[0]);
    scene.get(OWNER, [400]);
    scene.claim(&[OWNER], OWNER, 401);
    scene.claim(&[2], OWNER, 200);
    let asked: Vec<_> = (0..=SLACK).flat_map(|now| scene.fetch(now)).collect();
    assert_eq!(asked, [asks(SLACK, OWNER, "200..264"), asks(SLACK, 2, "0..64")]);
}

/// The later batches may be in its WAL alone, until we have applied these.
#[test]
fn while_no_peer_is_current_the_batches_that_we_apply_next_come_first() {
    let mut scene = Fetching::holding(&[]);
    for _ in 0..200 {
        scene.open(OWNER, &[], None);
    }
    scene.settle(&[1, 2, 3]);
    scene.exchange(&[OWNER], &[0]);
    scene.get(OWNER, [400]);
    scene.claim(&[2], OWNER, 401);
    (1..4).for_each(|id| scene.script(id).heartbeat.current = false);
    let asked: Vec<_> = (0..=SLACK).flat_map(|now| scene.fetch(now)).collect();
    assert_eq!(asked, [asks(SLACK, 2, "0..64")]);
}
