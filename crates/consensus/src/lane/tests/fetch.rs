use std::ops::Range;

use super::*;
use crate::lane::Fetcher;
use crate::limits::{ASKED_BATCHES_MAX, ASKED_GAPS_MAX};
use crate::message::Message;

type Gaps = Vec<(u64, u64)>;

/// Member 0 fetches. The lane's owner, 1, is far away; 2 is nearest, and then 3.
pub struct Scene {
    pub lanes: Lanes,
    pub peers: Peers,
    pub fetcher: Fetcher,
    applied: Option<Cut>,
}

impl Scene {
    pub fn holding(indexes: &[u64]) -> Self {
        let (peers, applied) = (Peers::at_distances(&[100, 20, 50]), Some(Cut::default()));
        let mut scene = Self { lanes: Lanes::default(), peers, fetcher: Fetcher::default(), applied };
        indexes.iter().for_each(|index| scene.get(0, *index));
        scene
    }

    pub fn get(&mut self, now: u64, index: u64) {
        self.lanes.insert(ms(now), &batch(RUN, index), Place::default);
    }

    pub fn tick(&mut self, now: u64) {
        self.peers.pass_to(now);
        self.fetcher.tick(ms(now), run(0, 1), &self.lanes, self.applied.as_ref(), &mut self.peers);
    }

    /// The first request in this time: when, to whom, and from where to where.
    fn request(&mut self, mut time: Range<u64>) -> Option<(u64, u32, Gaps)> {
        time.find_map(|now| {
            self.tick(now);
            let (to, bytes) = self.peers.all_mut().find_map(|(id, peer)| Some((id.0, peer.outbox.pop()?)))?;
            let Ok(Message::WantBatches { gaps, .. }) = Message::decode(&bytes) else { panic!("no request") };
            Some((now, to, gaps.iter().map(|gap| (gap.start, gap.end)).collect()))
        })
    }

    fn asks_for(&mut self, from: u64) -> Gaps {
        self.request(from..from + 500).map_or(Vec::new(), |(.., gaps)| gaps)
    }
}

#[test]
fn a_lost_batch_is_asked_of_each_peer_in_turn_and_the_next_loss_starts_afresh() {
    let mut scene = Scene::holding(&[0, 2]);
    let mut last = 0;
    for (now, to) in [(12, 2), (56, 3), (130, 1), (254, 2)] {
        assert_eq!(scene.request(last..999), Some((now, to, vec![(1, 2)])));
        last = now;
    }
    scene.get(260, 1);
    assert_eq!(scene.request(260..999), None);
    scene.get(1000, 4);
    assert_eq!(scene.request(1000..1005), None);
    scene.get(1005, 3);
    assert_eq!(scene.request(1005..1010), None, "the transport rebuilt it");
    scene.get(1010, 6);
    assert_eq!(scene.request(1010..1999), Some((1022, 2, vec![(5, 6)])));
}

#[test]
fn only_the_first_missing_batch_buys_a_peer_more_time() {
    let mut scene = Scene::holding(&[0, 5]);
    scene.request(0..13).unwrap();
    scene.get(50, 1);
    assert_eq!(scene.request(50..70), None);
    scene.get(70, 4);
    assert_eq!(scene.request(70..999), Some((94, 2, vec![(2, 4)])));
    [2, 3, 7].into_iter().for_each(|index| scene.get(100, index));
    assert_eq!(scene.request(100..999), Some((112, 2, vec![(6, 7)])));
}

#[test]
fn a_peer_that_answers_is_forgiven_and_a_far_one_is_waited_for_longer_each_time() {
    let mut scene = Scene::holding(&[0, 9]);
    scene.peers = Peers::at_distances(&[3000]);
    let mut when = |from| scene.request(from..9999).unwrap().0;
    assert_eq!([when(0), when(12), when(436)], [12, 436, 1260]);
    scene.get(1300, 1);
    let mut when = |from| scene.request(from..9999).unwrap().0;
    assert_eq!([when(1300), when(2524)], [2524, 2948]);
}

#[test]
fn it_asks_the_nearest_peer_that_is_likely_to_answer() {
    let asked = |held: &[u64], holders: &[(u32, u64)], change: fn(&mut Peers)| {
        let mut scene = Scene::holding(held);
        holders.iter().for_each(|(id, count)| scene.peers.said(*id).lanes = vec![holds(RUN, *count)]);
        change(&mut scene.peers);
        scene.request(20..99).unwrap().1
    };
    assert_eq!(asked(&[0, 2], &[(3, 3)], |_| {}), 2);
    assert_eq!(asked(&[0, 2], &[], |peers| peers.said(2).late = vec![RUN.member]), 3);
    assert_eq!(asked(&[0, 2], &[], |peers| peers.said(2).current = false), 3);
    assert_eq!(asked(&[0, 2], &[], |peers| peers.silence(2, 19)), 3);
    assert_eq!(asked(&[0, 2], &[], |peers| peers.queue(2, 25)), 3);
    assert_eq!(asked(&[0, 2, 4], &[(2, 1), (3, 5)], |peers| peers.silence(3, 19)), 3, "several gaps");
    assert_eq!(asked(&[0, 65], &[(1, 66), (2, 66)], |_| {}), 2);
    assert_eq!(asked(&[0, 66], &[(1, 67), (2, 67)], |_| {}), 1, "a long repair");
    assert_eq!(asked(&[0, 66], &[(3, 67)], |_| {}), 3);
}

#[test]
fn after_a_failure_only_a_peer_that_says_so_is_likely_to_have_the_batch() {
    let mut scene = Scene::holding(&[0, 2]);
    scene.peers.said(1).lanes = vec![holds(RUN, 3)];
    assert_eq!([0, 12].map(|from| scene.request(from..99).unwrap().1), [2, 1]);
}

#[test]
fn the_end_of_a_lane_is_missed_once_it_is_decided_or_a_peer_has_had_it_for_a_while() {
    let mut scene = Scene::holding(&[0]);
    scene.lanes.open(RUN).unwrap().decided = 3;
    assert_eq!(scene.asks_for(0), [(1, 3)]);

    let mut scene = Scene::holding(&[0]);
    for (now, count) in [(0, 9), (5, 1), (100, 2)] {
        scene.peers.said(3).lanes = vec![holds(RUN, count)];
        assert_eq!(scene.request(now..now + 5), None);
    }
    scene.get(105, 1);
    scene.peers.said(3).lanes = vec![holds(RUN, 4)];
    assert_eq!(scene.request(105..110), None);
    scene.peers.said(3).lanes = vec![holds(RUN, 6)];
    assert_eq!(scene.request(110..999), Some((129, 2, vec![(2, 4)])));
}

#[test]
fn what_a_vote_needs_comes_first_and_alone_while_the_store_is_behind() {
    let mut scene = Scene::holding(&[7]);
    scene.lanes.excuse(Prefix { run: RUN, count: 5 });
    scene.applied = None;
    assert_eq!(scene.asks_for(0), [(5, 7)]);
    scene.applied = Some(cut(RUN, 2));
    assert_eq!(scene.asks_for(12), [(5, 7), (2, 5)]);
    assert_eq!(scene.request(100..999).map(|(now, to, _)| (now, to)), Some((130, 1)));
    scene.peers.silence(1, 130);
    scene.tick(131);
    scene.applied = Some(cut(run(1, 2), 1));
    assert!(scene.asks_for(132).is_empty(), "the lane is sealed");
    assert!(scene.fetcher.relays(MemberId(2), &scene.lanes).is_empty());
}

#[test]
fn a_request_is_bounded_and_never_for_our_own_lane() {
    assert_eq!(Scene::holding(&[9000, 9999]).asks_for(0), [(0, ASKED_BATCHES_MAX)]);
    assert_eq!(Scene::holding(&Vec::from_iter((1..999).step_by(2))).asks_for(0).len(), ASKED_GAPS_MAX);
    let mut scene = Scene::holding(&[]);
    scene.lanes.open(run(0, 1)).unwrap().decided = 3;
    assert!(scene.asks_for(0).is_empty());
}
