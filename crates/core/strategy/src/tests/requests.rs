//! How a long run of missing batches is shared out among the peers, and how long each peer has to send them.

use std::ops::Range;

use quorumline_agreement::limits::ASKED_BATCHES_MAX;

use super::fetch::{Fetching, OWNER, Request, asks};
use super::{RETRY_DELAY, SLACK, Scene};

/// How long peer 2 has to answer: its round trip and twice the slack.
const ANSWER_TIME: u64 = 44;

/// We lack the batches below `end`, and these peers have them. The first requests are due.
fn lacking(end: u64, holders: &[u32]) -> Fetching {
    let mut scene = Fetching::holding(&[end]);
    scene.claim(holders, OWNER, end + 1);
    scene.fetch(0);
    scene
}

fn only_gap((.., gaps): &Request) -> Range<u64> {
    let (start, end) = gaps.split_once("..").unwrap();
    start.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn many_batches_are_split_among_the_peers_that_surely_have_them_and_a_few_are_not() {
    let requests = |end, change: fn(&mut Scene)| {
        let mut scene = lacking(end, &[1, 2, 3]);
        change(&mut scene);
        scene.fetch(SLACK)
    };
    let (second, third) = (asks(SLACK, 2, "0..64"), asks(SLACK, 3, "64..128"));
    assert_eq!(requests(300, |_| {}), [asks(SLACK, 1, "128..192"), second.clone(), third.clone()]);
    assert_eq!(requests(64, |_| {}), std::slice::from_ref(&second));

    let doubts: [fn(&mut Scene); 3] = [
        |scene| scene.claim(&[1], OWNER, 128),
        |scene| scene.script(1).heartbeat.current = false,
        |scene| scene.silence(1, SLACK - 1),
    ];
    for doubt in doubts {
        assert_eq!(requests(300, doubt), [second.clone(), third.clone()]);
    }
}

#[test]
fn a_peer_that_has_answered_gets_the_next_batches_while_the_others_keep_theirs() {
    let mut scene = lacking(999, &[1, 2, 3]);
    scene.fetch(SLACK);
    assert_eq!(scene.fetch(20), []);
    scene.at(30).get(OWNER, 0..64);
    assert_eq!(scene.fetch(30), [asks(30, 2, "192..320")]);
}

#[test]
fn a_deaf_peer_loses_its_request_after_its_answer_time() {
    let mut scene = lacking(60, &[2, 3]);
    let requests: Vec<_> = (SLACK..100).flat_map(|now| scene.fetch(now)).collect();
    let deadline = SLACK + ANSWER_TIME;
    assert_eq!(requests, [asks(SLACK, 2, "0..60"), asks(deadline, 2, ""), asks(deadline, 3, "0..60")]);
}

#[test]
fn a_trickling_peer_loses_its_request_a_retry_delay_later() {
    let mut scene = lacking(60, &[2, 3]);
    scene.fetch(SLACK);
    let mut next = 0..;
    let moved = (SLACK + 1..3000).find_map(|now| {
        if now % 40 == 0 {
            scene.at(now).get_through(2, OWNER, next.next().unwrap());
        }
        scene.request(now..now + 1)
    });
    assert_eq!(moved, Some(asks(SLACK + RETRY_DELAY + ANSWER_TIME, 3, "6..60")));
}

#[test]
fn only_the_first_missing_batch_buys_a_peer_more_time() {
    let mut scene = lacking(5, &[2, 3]);
    scene.fetch(SLACK);
    scene.at(50).get(OWNER, [0]);
    assert_eq!(scene.request(50..70), None);
    scene.at(70).get(OWNER, [4]);
    assert_eq!(scene.request(70..999), Some(asks(50 + ANSWER_TIME, 3, "1..4")));
}

#[test]
fn a_far_peer_has_no_longer_to_answer_than_the_majority_allows() {
    let mut scene = Fetching::new(Scene::new(&[3000, 20, 50, 60], &[OWNER]));
    scene.get(OWNER, [1, 3]);
    scene.claim(&[OWNER], OWNER, 4);
    let times = [0, SLACK].map(|from| scene.request(from..9999).unwrap().0);
    assert_eq!(times, [SLACK, SLACK + RETRY_DELAY + 2 * SLACK]);
}

#[test]
fn a_peer_that_answers_is_forgiven_its_failures() {
    let mut scene = lacking(100, &[3]);
    assert_eq!([SLACK, 13].map(|from| scene.request(from..999).unwrap().1), [3, 3]);
    scene.at(90).get(OWNER, 0..32);
    scene.claim(&[1], OWNER, 101);
    let requests = scene.fetch(90);
    assert_eq!(requests[1], asks(90, 3, "32..96"), "it goes before the further peer, which has never failed");
}

/// The sizes of the requests to peer 2, if it takes these times to answer each in full.
fn windows(answer_times: &[u64], missing: u64) -> Vec<u64> {
    let mut scene = lacking(missing, &[2]);
    let (mut now, mut sizes) = (SLACK, Vec::new());
    for answer_time in answer_times {
        let batches = only_gap(&scene.fetch(now)[0]);
        sizes.push(batches.end - batches.start);
        now += answer_time;
        scene.at(now).get(OWNER, batches);
    }
    sizes
}

#[test]
fn a_window_at_most_doubles_with_each_quick_answer_up_to_the_limit_of_a_request() {
    let max = ASKED_BATCHES_MAX;
    assert_eq!(windows(&[20; 8], 4 * max), [64, 128, 256, 512, 1024, 2048, max, max]);
}

#[test]
fn a_window_is_what_the_peer_sends_in_its_answer_time_and_half_a_retry_delay() {
    // That is 152 ms, so 64 batches in 101 ms make 96, and 96 in 202 ms make 72.
    assert_eq!(windows(&[101, 202, 152, 20], 999), [64, 96, 72, 72]);
    assert_eq!(windows(&[9999, 9999, 20], 999), [64, 32, 16], "it is at most halved each time");
}

#[test]
fn a_quick_answer_to_a_small_request_leaves_the_window_as_it_is() {
    let mut scene = lacking(66, &[2, 3]);
    assert_eq!(scene.fetch(SLACK)[1], asks(SLACK, 3, "64..66"));
    scene.claim(&[3], OWNER, 301);
    scene.at(30).get(OWNER, [64, 65, 300]);
    assert_eq!(scene.fetch(30), [asks(30, 3, "67..131")]);
}

#[test]
fn a_peer_that_keeps_failing_leaves_the_first_batches_to_one_that_does_not() {
    // Peer 2 never answers, and peer 3 does so after 60 ms.
    let (mut scene, mut answer) = (lacking(9999, &[2, 3]), None);
    for now in SLACK..400 {
        if let Some((_, batches)) = answer.take_if(|(at, _)| *at == now) {
            scene.at(now).get(OWNER, batches);
        }
        let request = scene.fetch(now).into_iter().find(|(_, peer, _)| *peer == 3);
        answer = answer.or(request.map(|(.., gaps)| (now + 60, all_gaps(&gaps))));
    }
    assert!(scene.us().lanes().get(scene.incarnation(OWNER)).unwrap().first_missing() > 200);
}

fn all_gaps(gaps: &str) -> Vec<u64> {
    gaps.split(", ").flat_map(|gap| only_gap(&asks(0, 0, gap))).collect()
}

#[test]
fn a_request_for_batches_that_only_a_lagger_has_is_extended_before_the_link_falls_idle() {
    for is_current in [false, true] {
        let mut scene = lacking(999, &[2]);
        scene.script(2).heartbeat.current = is_current;
        assert_eq!(scene.fetch(SLACK), [asks(SLACK, 2, "0..64")]);
        scene.at(32).get(OWNER, 1..32);
        assert_eq!(scene.fetch(32), [], "a peer that withholds the first batch gets more time");
        scene.get(OWNER, [0]);
        assert_eq!(scene.fetch(33), Vec::from_iter((!is_current).then(|| asks(33, 2, "32..64, 64..160"))));
    }
}

/// Bug 534. Peer 1 is 100 ms away, and peer 2 answers within 44.
#[test]
fn a_small_request_moves_to_a_nearer_peer_that_has_since_got_the_batches_if_that_is_sooner() {
    let moved = |missing: &[u64], claimed_at: u64| {
        let mut scene = Fetching::holding(&Vec::from_iter((0..40).filter(|it| !missing.contains(it))));
        scene.claim(&[OWNER], OWNER, 40);
        assert_eq!(scene.request(0..SLACK + 1).map(|(_, peer, _)| peer), Some(OWNER));
        assert_eq!(scene.request(SLACK + 1..claimed_at), None);
        scene.claim(&[2], OWNER, 40);
        scene.request(claimed_at..SLACK + 100)
    };
    assert_eq!(moved(&[3, 5], 30), Some(asks(30, 2, "3..4, 5..6")));
    assert_eq!(moved(&[3, 5], SLACK + 100 - ANSWER_TIME), None);
    assert_eq!(moved(&Vec::from_iter((1..39).step_by(2)), 30), None);
}

/// Bug 535.
#[test]
fn a_peer_that_cannot_hear_us_gets_no_share_of_the_batches() {
    let mut scene = Fetching::holding(&[]);
    scene.suspect(&[3], 0);
    assert_eq!(scene.request(0..999), None);
    scene.get(OWNER, [300]);
    scene.claim(&[1, 2, 3], OWNER, 301);
    scene.fetch(999);
    let now = 999 + SLACK;
    assert_eq!(scene.fetch(now), [asks(now, 1, "64..128"), asks(now, 2, "0..64")]);
}

/// Bug 535.
#[test]
fn a_peer_that_keeps_failing_is_not_asked_for_what_a_better_one_can_send_next() {
    let mut scene = lacking(60, &[2]);
    let asked = [SLACK, SLACK + 1].map(|from| scene.request(from..999).unwrap());
    assert_eq!(asked.each_ref().map(|(_, peer, _)| *peer), [2, 2]);
    let now = asked[1].0 + ANSWER_TIME;
    scene.claim(&[2, 3], OWNER, 101);
    scene.get(OWNER, [100]);
    assert_eq!(scene.fetch(now), [asks(now, 2, ""), asks(now, 3, "0..60, 61..65")]);
}
