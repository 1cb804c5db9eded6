//! What we ask for while the links to us have no idle capacity, so that only first copies pay for hedges.

use quorumline_agreement::{MemberId, Prefix};

use super::fetch::{Fetching, OWNER, asks};
use super::{RETRY_DELAY, SLACK};

/// The budget of 128 kB pays for about this many of the owner's batches. The owner says that it owes us those from `owed` on.
fn with_budget(batches: f64, held: &[u64], owed: u64) -> Fetching {
    let mut scene = Fetching::holding(held);
    scene.fill_links();
    let incarnation = scene.incarnation(OWNER);
    scene.fetcher.handle_new_batch(incarnation, (128e3 / (batches + 0.5)) as usize);
    scene.script(OWNER).heartbeat.owed = vec![Prefix { incarnation, count: owed }];
    scene
}

#[test]
fn a_batch_that_nobody_owes_us_is_asked_for_at_once_and_others_as_far_as_the_budget_goes() {
    let first_request = |batches, owed| with_budget(batches, &[0, 40], owed).request(0..100);
    assert_eq!(first_request(0.0, 41), Some(asks(SLACK, 2, "1..40")));
    assert_eq!(first_request(0.0, 5), Some(asks(SLACK, 2, "1..5")));
    assert_eq!(first_request(3.0, 5), Some(asks(SLACK, 2, "1..8")));
    assert_eq!(first_request(0.0, 1), None);

    let mut scene = with_budget(3.0, &[0, 40], 1);
    assert_eq!(scene.request(0..100), Some(asks(SLACK, 2, "1..4")));
    scene.at(20).get_through(2, OWNER, 1);
    assert_eq!(scene.request(20..400), None, "the hedge was paid for when we asked");
}

#[test]
fn a_helper_that_has_a_batch_under_way_is_its_supplier_too() {
    let mut scene = with_budget(0.0, &[0, 40], 41);
    scene.script(3).heartbeat.owed = vec![Prefix { incarnation: scene.incarnation(OWNER), count: 7 }];
    assert_eq!(scene.request(0..100), Some(asks(SLACK, 2, "1..7")));
}

#[test]
fn a_supplier_that_never_delivers_loses_a_few_batches_after_two_retry_delays() {
    let request = with_budget(0.0, &[0, 40], 1).request(0..999);
    assert_eq!(request, Some(asks(SLACK + 2 * RETRY_DELAY + 1, 2, "1..17")));
}

#[test]
fn a_supplier_loses_all_its_batches_once_a_majority_suspects_it() {
    let mut scene = with_budget(0.0, &[0, 40], 1);
    scene.silence(OWNER, 20);
    assert_eq!(scene.request(0..100), None, "silence on one link may be a spike");
    scene.suspect(&[2, 3], OWNER);
    assert_eq!(scene.request(100..101).unwrap().2, "1..40");
}

#[test]
fn a_late_request_is_repeated_to_the_same_peer_and_moves_only_after_four_retry_delays() {
    let mut scene = with_budget(0.0, &[0, 40], 41);
    scene.claim(&[2, 3], OWNER, 41);
    let requests = (0..1000).flat_map(|now| scene.fetch(now)).filter(|(.., gaps)| !gaps.is_empty());
    let (repeats, moves): (Vec<_>, Vec<_>) = requests.partition(|(_, to, _)| *to == 2);
    assert!(repeats.len() > 1 && repeats.iter().all(|(now, ..)| *now < moves[0].0), "{repeats:?}");
    assert!((4 * RETRY_DELAY..5 * RETRY_DELAY).contains(&moves[0].0), "{moves:?}");
}

#[test]
fn a_lane_is_not_doubled_but_moves_to_a_relay_while_its_owner_stays_silent() {
    let mut scene = with_budget(0.0, &[0], 1);
    scene.claim(&[2], OWNER, 9);
    scene.silence(OWNER, 100);
    assert_eq!([0, 50, 101, 250, 251].map(|now| scene.relays_at(now).len()), [0, 0, 0, 0, 1]);
    let (incarnation, order) =
        (scene.incarnation(OWNER), scene.fetcher.relays(MemberId(2), scene.us().lanes())[0]);
    assert!(scene.fetcher.has_replaced_owner(incarnation) && !order.is_hedge);
    scene.revive(OWNER);
    assert!(scene.relays_at(300).is_empty() && !scene.fetcher.has_replaced_owner(incarnation));
}
