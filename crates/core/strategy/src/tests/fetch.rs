//! When to ask for a batch that we lack, and whom to ask for a few.

use std::ops::{Deref, DerefMut, Range};

use quorumline_agreement::limits::{ASKED_GAPS_MAX, BATCH_BYTES_MAX};
use quorumline_agreement::{Checkpoint, MemberId};

use super::{RETRY_DELAY, SLACK, Scene, ms};
use crate::lanes::{Arrivals, Fetcher};

/// The peer whose lane we fetch.
pub const OWNER: u32 = 1;

/// A scene in which we run the fetcher.
pub struct Fetching {
    scene: Scene,
    pub fetcher: Fetcher,
}

impl Deref for Fetching {
    type Target = Scene;

    fn deref(&self) -> &Scene {
        &self.scene
    }
}

impl DerefMut for Fetching {
    fn deref_mut(&mut self) -> &mut Scene {
        &mut self.scene
    }
}

/// A request: when it was made, to whom, and for which batches.
pub type Request = (u64, u32, String);

pub fn asks(now: u64, to: u32, gaps: &str) -> Request {
    (now, to, gaps.into())
}

impl Fetching {
    pub fn new(scene: Scene) -> Self {
        Self { scene, fetcher: Fetcher::default() }
    }

    /// The owner is 100 ms away, peer 2 is 20 and peer 3 is 50. So they have 124, 44 and 74 ms to answer.
    pub fn holding(indexes: &[u64]) -> Self {
        let mut scene = Scene::new(&[100, 20, 50], &[OWNER]);
        scene.get(OWNER, indexes.iter().copied());
        Self::new(scene)
    }

    /// Ticks, and gives the requests of that tick. One with no gaps withdraws the last.
    pub fn fetch(&mut self, now: u64) -> Vec<Request> {
        self.scene.tick(now, |moves, evidence| {
            self.fetcher.tick(evidence.situation, moves, evidence.arrivals, evidence.peers)
        });
        let request =
            |(to, line): (u32, String)| Some(asks(now, to, line.strip_prefix("wants [")?.split_once(']')?.0));
        self.sent().into_iter().filter_map(request).collect()
    }

    /// Ticks in each millisecond until we ask for something.
    pub fn request(&mut self, mut time: Range<u64>) -> Option<Request> {
        time.find_map(|now| self.fetch(now).into_iter().find(|(.., gaps)| !gaps.is_empty()))
    }

    fn gaps_asked(&mut self, from: u64) -> Option<String> {
        self.request(from..from + 500).map(|(.., gaps)| gaps)
    }
}

#[test]
fn a_lost_batch_is_asked_of_each_peer_in_turn_and_the_next_loss_starts_afresh() {
    let mut scene = Fetching::holding(&[0, 2]);
    let mut last = 0;
    for (now, to) in [(SLACK, 2), (56, 3), (130, 1), (254, 2), (298, 3)] {
        assert_eq!(scene.request(last..999), Some(asks(now, to, "1..2")));
        last = now;
    }
    scene.at(300).get(OWNER, [1]);
    assert_eq!(scene.request(300..1000), None);
    scene.at(1000).get(OWNER, [4]);
    assert_eq!(scene.request(1000..1005), None);
    scene.at(1005).get(OWNER, [3]);
    assert_eq!(scene.request(1005..1010), None, "the transport has rebuilt it within the slack");
    scene.at(1010).get(OWNER, [6]);
    assert_eq!(scene.request(1010..1999), Some(asks(1010 + SLACK, 2, "5..6")));
}

#[test]
fn it_asks_the_nearest_peer_that_is_likely_to_answer() {
    let asked = |held: &[u64], change: fn(&mut Scene)| {
        let mut scene = Fetching::holding(held);
        change(&mut scene);
        scene.request(20..99).unwrap().1
    };
    assert_eq!(asked(&[0, 2], |scene| scene.claim(&[3], OWNER, 3)), 2, "its status may be out of date");
    assert_eq!(asked(&[0, 2], |scene| scene.suspect(&[2], OWNER)), 3);
    assert_eq!(asked(&[0, 2], |scene| scene.script(2).heartbeat.current = false), 3);
    assert_eq!(asked(&[0, 2], |scene| scene.silence(2, 19)), 3);
    assert_eq!(asked(&[0, 2], |scene| scene.queue(2, 0, 30)), 2);
    assert_eq!(asked(&[0, 2], |scene| scene.queue(2, 0, 31)), 3);

    let only_a_suspect_has_them = |scene: &mut Scene| {
        scene.claim(&[3], OWNER, 5);
        scene.silence(3, 19);
    };
    assert_eq!(asked(&[0, 2, 4], only_a_suspect_has_them), 3, "with several gaps, only a claim counts");
    let one_has_all = |scene: &mut Scene| {
        scene.claim(&[2], OWNER, 2);
        scene.claim(&[3], OWNER, 4);
    };
    assert_eq!(asked(&[0, 2, 4], one_has_all), 3);
    assert_eq!(asked(&[0, 65], |scene| scene.claim(&[3], OWNER, 66)), 2);
    assert_eq!(asked(&[0, 66], |scene| scene.claim(&[3], OWNER, 67)), 3, "so many are no chance loss");
}

#[test]
fn after_a_failure_only_a_peer_that_says_so_is_likely_to_have_the_batch() {
    let mut scene = Fetching::holding(&[0, 2]);
    scene.claim(&[OWNER], OWNER, 3);
    assert_eq!([0, SLACK].map(|from| scene.request(from..99).unwrap().1), [2, OWNER]);
}

#[test]
fn the_end_of_a_lane_is_missed_once_a_peer_has_had_it_for_a_while() {
    let mut scene = Fetching::holding(&[0]);
    for (now, count) in [(0, 9), (5, 1), (100, 2)] {
        scene.claim(&[3], OWNER, count);
        assert_eq!(scene.request(now..now + 5), None);
    }
    scene.at(105).get(OWNER, [1]);
    scene.claim(&[3], OWNER, 4);
    assert_eq!(scene.request(105..110), None);
    scene.claim(&[3], OWNER, 6);
    assert_eq!(scene.request(110..999), Some(asks(105 + 2 * SLACK, 2, "2..4")));
}

/// Peers 1 to 3 have applied five batches of the owner's lane without us, and we know it. We hold only batch 7.
fn left_out() -> Fetching {
    let mut scene = Fetching::holding(&[]);
    for _ in 0..5 {
        scene.open(OWNER, &[], None);
    }
    scene.settle(&[1, 2, 3]);
    scene.exchange(&[OWNER], &[0]);
    scene.get(OWNER, [7]);
    scene
}

#[test]
fn what_a_vote_needs_comes_first_and_alone_while_the_store_is_behind() {
    assert_eq!(left_out().gaps_asked(0).unwrap(), "5..7, 0..5");

    let mut scene = left_out();
    let empty_store = Checkpoint::unknown(scene.us().members().clone());
    scene.replica(0).handle_restored(empty_store);
    assert_eq!(scene.gaps_asked(0).unwrap(), "5..7");
}

#[test]
fn the_end_of_a_lane_is_missed_once_a_decided_slot_names_it() {
    let mut scene = Fetching::new(Scene::new(&[100, 20, 50], &[]));
    scene.get(OWNER, [0]);
    (0..3).for_each(|index| scene.share(OWNER, index));
    scene.act(OWNER, |moves| moves.propose(None));
    // We hear the decision, but no status that would tell us of the batches as well.
    for _ in 0..8 {
        for from in 1..4 {
            scene.send_if(from, |to, line| to != 0 || line.starts_with("decided"));
        }
    }
    assert_eq!(scene.gaps_asked(0).unwrap(), "1..3");
}

#[test]
fn a_batch_that_its_owner_has_announced_as_late_or_unsent_is_not_asked_for_yet() {
    let with_detour = |detour| {
        let mut scene = Fetching::holding(&[0, 2]);
        scene.script(OWNER).heartbeat.detour = ms(detour);
        scene.request(0..999).unwrap().0
    };
    assert_eq!([40, 9999].map(with_detour), [40 + SLACK, RETRY_DELAY + SLACK]);

    let with_unsent = |index| {
        let mut scene = Fetching::holding(&[0, 9]);
        scene.script(OWNER).heartbeat.unsent = Some(index);
        scene.gaps_asked(0)
    };
    assert_eq!([1, 4].map(with_unsent), [None, Some("1..4".into())]);
    assert_eq!(with_unsent(0).unwrap(), "1..9", "we have batch 0, so that news is stale");
}

#[test]
fn a_batch_that_waits_at_an_owner_which_cannot_hear_us_is_asked_of_a_peer_that_has_it() {
    let mut scene = Fetching::holding(&[0]);
    scene.claim(&[2], OWNER, 4);
    scene.script(OWNER).heartbeat.unsent = Some(1);
    scene.suspect(&[OWNER], 0);
    let (at, peer, gaps) = scene.request(0..999).expect("the owner's link will never take these batches");
    assert_eq!((peer, gaps.as_str()), (2, "1..4"));
    assert!(at > RETRY_DELAY, "a short spike is no reason to ask, yet it asked after {at} ms");
}

#[test]
fn the_start_of_a_large_command_is_asked_for_again_after_a_purge_has_dropped_it() {
    let mut scene = Fetching::holding(&[]);
    scene.replica(OWNER).submit(0, vec![0; 5 * BATCH_BYTES_MAX / 2].into()).unwrap();
    scene.act(OWNER, |moves| moves.extend_lane(None));
    scene.get(OWNER, [0, 1]);
    scene.replica(0).handle_purged();
    assert_eq!(scene.request(0..5000), None);
    assert!(scene.us().lanes().get(scene.incarnation(OWNER)).unwrap().get(0).is_none());
    scene.claim(&[2], OWNER, 3);
    assert_eq!(scene.gaps_asked(5000).unwrap(), "0..3");
}

#[test]
fn a_request_names_a_bounded_number_of_batches_and_gaps() {
    assert_eq!(Fetching::holding(&[999]).gaps_asked(0).unwrap(), "0..64");

    // Peer 2 answers at once, so its window grows beyond the most gaps that a request may name.
    let mut scene = Fetching::holding(&Vec::from_iter((1..1400).step_by(2)));
    let (mut next, mut counts) = (0, Vec::new());
    scene.fetch(0);
    for now in SLACK..SLACK + 4 {
        let count = scene.fetch(now)[0].2.split(", ").count();
        scene.get(OWNER, (next..).step_by(2).take(count));
        next += 2 * count as u64;
        counts.push(count);
    }
    assert_eq!(counts, [64, ASKED_GAPS_MAX, ASKED_GAPS_MAX, ASKED_GAPS_MAX]);
}

#[test]
fn it_never_asks_for_its_own_lane() {
    // In this twin of the scene we have made three batches, and in the scene itself only one.
    let (mut scene, mut twin) = (Fetching::holding(&[]), Fetching::holding(&[]));
    (0..3).for_each(|index| twin.share(0, index));
    scene.share(0, 0);
    scene.script(3).status = twin.real_status(3);
    assert_eq!(scene.gaps_asked(0), None);
}

#[test]
fn a_lane_that_a_later_incarnation_has_sealed_is_neither_fetched_nor_relayed() {
    let mut scene = Fetching::new(Scene::new(&[100, 20, 50], &[2]));
    scene.get(OWNER, [1]);
    scene.silence(OWNER, 20);
    let is_relayed = |scene: &Fetching| !scene.fetcher.relays(MemberId(2), scene.us().lanes()).is_empty();
    assert!(scene.gaps_asked(21).is_some() && is_relayed(&scene));

    scene.restart_peer(OWNER);
    let opening = scene.open(2, &[(OWNER, 1)], None);
    scene.get(OWNER, [0]);
    scene.get(2, [opening]);
    scene.settle(&[0, 2, 3]);
    assert!(scene.gaps_asked(100).is_none() && !is_relayed(&scene));
}

#[test]
fn a_batch_counts_as_direct_from_its_owner_and_as_relayed_only_if_it_is_news() {
    let (incarnation, mut arrivals) = (Fetching::holding(&[]).incarnation(OWNER), Arrivals::default());
    let mut arrive = |now, from, index, is_new| {
        arrivals.handle_batch(ms(now), MemberId(from), incarnation, index, is_new);
        let arrival = arrivals.of(incarnation);
        (arrival.direct_end, arrival.direct_gap_at, arrival.relayed_at)
    };
    assert_eq!(arrive(1, OWNER, 0, true), (1, ms(0), ms(0)));
    assert_eq!(arrive(2, 2, 1, true), (1, ms(0), ms(2)));
    assert_eq!(arrive(3, 2, 0, false), (1, ms(0), ms(2)));
    assert_eq!(arrive(4, OWNER, 2, true), (3, ms(4), ms(2)), "the owner's stream has skipped a batch");
    assert_eq!(arrive(5, OWNER, 1, false), (3, ms(4), ms(2)), "a late batch is no gap");
}
