use super::fetch::Scene;
use super::*;

impl Scene {
    /// Who is asked to pass on a lane, once for each lane.
    fn relays_at(&mut self, now: u64) -> Vec<u32> {
        self.tick(now);
        (1..7).flat_map(|id| vec![id; self.fetcher.relays(MemberId(id), &self.lanes).len()]).collect()
    }

    fn shows(&mut self, id: u32, count: u64) {
        self.peers.said(id).lanes = vec![holds(RUN, count)];
    }

    /// The owner is silent, and 2 is asked at 101. It has had time to start at 145.
    fn relayed() -> Self {
        let mut scene = Self::holding(&[0]);
        scene.lanes.open(RUN).unwrap().came_direct(ms(0), 0);
        scene.peers.silence(1, 100);
        assert!(scene.relays_at(100).is_empty() && scene.relays_at(101) == [2]);
        scene
    }
}

#[test]
fn a_silent_owners_lane_comes_through_the_nearest_peer_that_hears_it() {
    let mut scene = Scene::relayed();
    scene.peers.said(2).late = vec![RUN.member];
    assert_eq!(
        [144, 145, 218, 219].map(|now| scene.relays_at(now)),
        [vec![2], vec![2, 3], vec![2, 3], vec![3]]
    );
    scene.peers.said(2).late.clear();
    assert_eq!(scene.relays_at(300), [3], "it is doing the job");
    scene.peers.silence(3, 300);
    assert_eq!(scene.relays_at(301), [2, 3]);

    let mut scene = Scene::holding(&[0]);
    scene.peers.said(1).run = run(1, 2);
    scene.peers.silence(1, 100);
    assert!(scene.relays_at(101).is_empty(), "that run has ended");
}

#[test]
fn a_peer_that_shows_batches_well_before_we_get_them_takes_over() {
    let mut scene = Scene::holding(&[0]);
    scene.lanes.open(RUN).unwrap().came_direct(ms(0), 0);
    scene.shows(1, 9);
    scene.shows(2, 1);
    assert!(scene.relays_at(0).is_empty() && scene.relays_at(12).is_empty(), "only the owner is ahead");
    scene.shows(3, 2);
    assert_eq!(scene.relays_at(13), [3]);
    scene.shows(2, 3);
    assert_eq!([86, 87, 131].map(|now| scene.relays_at(now)), [vec![3], vec![2, 3], vec![2]]);
    scene.shows(3, 3);
    assert_eq!(scene.relays_at(400), [2], "a tie changes nothing");
    scene.shows(3, 4);
    assert_eq!(scene.relays_at(401), [2, 3]);
}

#[test]
fn while_the_owner_is_silent_a_better_source_need_not_wait_but_a_third_does() {
    let mut scene = Scene::relayed();
    scene.shows(3, 2);
    assert_eq!([102, 114].map(|now| scene.relays_at(now)), [vec![2], vec![2, 3]]);
    scene.shows(2, 3);
    assert_eq!([150, 188, 232].map(|now| scene.relays_at(now)), [vec![2, 3], vec![2, 3], vec![2]]);
    let mut scene = Scene::relayed();
    scene.shows(3, 2);
    [102, 114].into_iter().for_each(|now| scene.tick(now));
    scene.shows(2, 3);
    assert_eq!([150, 200].map(|now| scene.relays_at(now)), [vec![2, 3], vec![2, 3]]);
}

#[test]
fn a_relay_ends_at_once_if_it_brought_nothing_and_otherwise_once_the_owners_link_has_proved_itself() {
    let last_asked = |change: fn(&mut Scene)| {
        let mut scene = Scene::relayed();
        scene.peers.revive(1);
        change(&mut scene);
        (102..999).find(|now| scene.relays_at(*now).is_empty()).map(|now| now - 1)
    };
    fn helps(scene: &mut Scene, at: u64) {
        scene.lanes.open(RUN).unwrap().relayed_at = ms(at);
    }
    assert_eq!(last_asked(|_| {}), Some(249), "the start counts as help");
    assert_eq!(last_asked(|scene| helps(scene, 200)), Some(351));
    let with_a_gap = |scene: &mut Scene| {
        helps(scene, 200);
        scene.lanes.open(RUN).unwrap().came_direct(ms(150), 5);
    };
    assert_eq!(last_asked(with_a_gap), Some(400));
    assert_eq!(last_asked(|scene| scene.get(101, 1)), None, "the owner has yet to send that batch");
    assert_eq!(last_asked(|scene| scene.get(238, 1)), Some(249));
}

#[test]
fn few_relays_may_double_what_an_owner_still_sends() {
    let mut scene = Scene::holding(&[]);
    scene.peers = Peers::at_distances(&[100, 20, 100, 100, 100]);
    for owner in [1, 3, 4, 5] {
        scene.lanes.open(run(owner, 1));
        scene.peers.silence(owner, 100);
    }
    assert_eq!([100, 101, 250, 251].map(|now| scene.relays_at(now).len()), [0, 2, 2, 4]);
    [1, 3].into_iter().for_each(|owner| scene.peers.revive(owner));
    assert_eq!(scene.relays_at(600).len(), 2);
    [1, 3].into_iter().for_each(|owner| scene.peers.silence(owner, 600));
    assert_eq!(scene.relays_at(601).len(), 4, "the two that have long been silent don't count");
    scene.lanes.open(run(6, 1));
    scene.peers.said(2).lanes = vec![holds(run(6, 1), 1)];
    assert_eq!([602, 620].map(|now| scene.relays_at(now).len()), [4, 5], "that owner sends us nothing");

    let mut scene = Scene::holding(&[]);
    scene.peers = Peers::at_distances(&[100, 20, 100, 100, 50]);
    let ahead = |count| [1, 3, 4].map(|owner| holds(run(owner, 1), count)).to_vec();
    [1, 3, 4].into_iter().for_each(|owner| _ = scene.lanes.open(run(owner, 1)));
    scene.peers.said(2).lanes = ahead(1);
    assert_eq!([0, 12].map(|now| scene.relays_at(now).len()), [0, 2]);
    scene.peers.said(5).lanes = ahead(2);
    assert_eq!(scene.relays_at(56), [2, 2, 5, 5], "those that run may still move");
    scene.lanes.drop_through(&Cut::default(), |run| run == RUN);
    assert_eq!(scene.relays_at(130), [5, 5], "a lane that is gone leaves its place to another");
}

#[test]
fn a_peer_with_a_full_link_may_be_the_first_source_but_takes_over_from_none() {
    let mut scene = Scene::holding(&[0]);
    scene.peers.queue(3, 25);
    scene.shows(3, 2);
    assert_eq!([0, 12].map(|now| scene.relays_at(now)), [vec![], vec![3]]);

    let mut scene = Scene::relayed();
    scene.peers.queue(3, 25);
    scene.shows(3, 2);
    assert_eq!([102, 114, 300].map(|now| scene.relays_at(now)), [[2], [2], [2]]);
}
