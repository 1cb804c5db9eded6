//! Which peer to ask to pass on a lane, and for how long.

use quorumline_agreement::{Checkpoint, MemberId};

use super::Scene;
use super::fetch::{Fetching, OWNER};

impl Fetching {
    /// Ticks, and gives each peer that we ask to pass on a lane, once for each lane.
    pub fn relays_at(&mut self, now: u64) -> Vec<u32> {
        self.fetch(now);
        (1..7).flat_map(|id| vec![id; self.fetcher.relays(MemberId(id), self.us().lanes()).len()]).collect()
    }

    /// The owner is silent, and peer 2 is asked at 101. It has had time to start at 145.
    fn relayed() -> Self {
        let mut scene = Self::holding(&[0]);
        scene.silence(OWNER, 100);
        assert_eq!([100, 101].map(|now| scene.relays_at(now)), [vec![], vec![2]]);
        scene
    }
}

#[test]
fn a_silent_owners_lane_comes_through_the_nearest_peer_that_hears_it() {
    let mut scene = Fetching::relayed();
    assert_eq!(scene.fetcher.relays(MemberId(2), scene.us().lanes())[0].from.count, 1, "from what we lack");
    scene.suspect(&[2], OWNER);
    let relays = [144, 145, 218, 219].map(|now| scene.relays_at(now));
    assert_eq!(relays, [[2], [3], [3], [3]], "a source that has lost the owner too is replaced at once");
    scene.script(2).heartbeat.suspects.clear();
    assert_eq!(scene.relays_at(300), [3], "a nearer peer does not replace one that is doing the job");
    scene.silence(3, 313);
    assert_eq!(scene.relays_at(314), [2, 3]);

    let mut scene = Fetching::relayed();
    scene.suspect(&[2, 3], OWNER);
    assert_eq!([144, 145].map(|now| scene.relays_at(now)), [vec![2], vec![]], "nobody hears the owner");

    let mut scene = Fetching::holding(&[0]);
    scene.script(OWNER).status.incarnation.generation += 1;
    scene.silence(OWNER, 100);
    assert!(scene.relays_at(101).is_empty(), "that run has ended");
}

#[test]
fn a_peer_that_shows_batches_well_before_we_get_them_takes_over() {
    let mut scene = Fetching::holding(&[0]);
    scene.claim(&[OWNER], OWNER, 9);
    scene.claim(&[2], OWNER, 1);
    assert!(scene.relays_at(0).is_empty() && scene.relays_at(12).is_empty(), "only the owner is ahead");
    scene.claim(&[3], OWNER, 2);
    assert_eq!(scene.relays_at(13), [3]);
    scene.claim(&[2], OWNER, 3);
    assert_eq!([86, 87, 131].map(|now| scene.relays_at(now)), [vec![3], vec![2, 3], vec![2]]);
    scene.claim(&[3], OWNER, 3);
    assert_eq!(scene.relays_at(400), [2], "a tie changes nothing");
    scene.claim(&[3], OWNER, 4);
    assert_eq!(scene.relays_at(401), [2, 3]);
}

#[test]
fn while_the_owner_is_silent_a_better_source_need_not_wait_but_a_third_does() {
    let mut scene = Fetching::relayed();
    scene.claim(&[3], OWNER, 2);
    assert_eq!([102, 114].map(|now| scene.relays_at(now)), [vec![2], vec![2, 3]]);
    // Peer 3 has until 188 to start, and only then does peer 2 take over again.
    scene.claim(&[2], OWNER, 3);
    let relays = [150, 188, 231, 232].map(|now| scene.relays_at(now));
    assert_eq!(relays, [vec![2, 3], vec![2, 3], vec![2, 3], vec![2]]);
}

#[test]
fn a_relay_ends_at_once_if_it_brought_nothing_and_otherwise_once_the_owners_link_has_proved_itself() {
    // The owner is heard again at 102. Each arrival is its time, its sender and the batch's index.
    let last_asked = |arrivals: &[(u64, u32, u64)]| {
        let mut scene = Fetching::relayed();
        scene.revive(OWNER);
        let is_dropped = |now: &u64| {
            for (_, from, index) in arrivals.iter().filter(|(at, ..)| at == now) {
                scene.at(*now).get_through(*from, OWNER, *index);
            }
            scene.relays_at(*now).is_empty()
        };
        (102..999).find(is_dropped).map(|now| now - 1)
    };
    assert_eq!(last_asked(&[]), Some(101));
    assert_eq!(last_asked(&[(102, 2, 1), (102, OWNER, 1)]), Some(351));
    assert_eq!(last_asked(&[(102, 2, 1), (102, OWNER, 1), (200, 2, 2), (200, OWNER, 2)]), Some(351));
    assert_eq!(last_asked(&[(102, 2, 1), (103, OWNER, 2), (200, 2, 3), (200, OWNER, 3)]), Some(353), "a gap");
    assert_eq!(last_asked(&[(102, 2, 1)]), None, "the owner has yet to send that batch");
}

/// Six peers, of which 2 is nearest. We hold one batch of each of these owners.
fn with_lanes(owners: &[u32]) -> Fetching {
    let mut scene = Fetching::new(Scene::new(&[100, 20, 100, 100, 50, 100], &[OWNER]));
    owners.iter().for_each(|owner| scene.get(*owner, [0]));
    scene
}

#[test]
fn a_third_of_the_peers_lanes_may_be_relayed_while_their_owners_may_still_send_them() {
    let mut scene = with_lanes(&[1, 3, 4, 5]);
    [1, 3, 4, 5].into_iter().for_each(|owner| scene.silence(owner, 100));
    assert_eq!([100, 101, 250, 251].map(|now| scene.relays_at(now).len()), [0, 2, 2, 4]);
    [1, 3].into_iter().for_each(|owner| scene.revive(owner));
    assert_eq!(scene.relays_at(600).len(), 2);
    [1, 3].into_iter().for_each(|owner| scene.silence(owner, 613));
    assert_eq!(scene.relays_at(650).len(), 4, "the two that have long been silent do not count");

    let mut scene = with_lanes(&[1, 3, 4]);
    [1, 3, 4].into_iter().for_each(|owner| scene.claim(&[2], owner, 2));
    assert_eq!([0, 12].map(|now| scene.relays_at(now).len()), [0, 2]);
    [1, 3, 4].into_iter().for_each(|owner| scene.claim(&[5], owner, 3));
    assert_eq!(scene.relays_at(56), [2, 2, 5, 5], "the two relays may still move");
}

#[test]
fn a_lane_that_is_dropped_leaves_its_place_among_the_relays_to_another() {
    // Of four peers' lanes, two may be relayed.
    let mut scene = Fetching::new(Scene::new(&[100, 20, 100, 100], &[OWNER]));
    let owners = [1, 3, 4];
    owners.into_iter().for_each(|owner| scene.get(owner, [0]));
    owners.into_iter().for_each(|owner| scene.claim(&[2], owner, 9));
    let relayed_at = |scene: &mut Fetching, now| {
        scene.fetch(now);
        Vec::from_iter(
            scene
                .fetcher
                .relays(MemberId(2), scene.us().lanes())
                .iter()
                .map(|lane| lane.from.incarnation.member.0),
        )
    };
    assert_eq!([0, 12].map(|now| relayed_at(&mut scene, now)), [vec![], vec![1, 3]]);
    // An agreement that has started again holds no lane, and gets only two of them back.
    let applied = scene.us().applied().clone();
    scene.restart(applied);
    [1, 4].into_iter().for_each(|owner| scene.get(owner, [0]));
    assert_eq!(relayed_at(&mut scene, 13), [1, 4]);
}

#[test]
fn a_peer_with_a_full_link_may_be_the_first_source_but_takes_over_from_none() {
    let mut scene = Fetching::holding(&[0]);
    scene.queue(3, 0, 31);
    scene.claim(&[3], OWNER, 2);
    assert_eq!([0, 12].map(|now| scene.relays_at(now)), [vec![], vec![3]]);

    let mut scene = Fetching::relayed();
    scene.queue(3, 0, 31);
    scene.claim(&[3], OWNER, 2);
    assert_eq!([102, 114, 300].map(|now| scene.relays_at(now)), [[2], [2], [2]]);
}

#[test]
fn without_space_for_batches_it_wants_no_relay() {
    let mut scene = Fetching::relayed();
    // A replica with an empty store holds no more batches than its history may, which here is one.
    scene.settings.history_bytes = 1;
    let empty_store = Checkpoint::unknown(scene.us().members().clone());
    scene.restart(empty_store);
    scene.get(OWNER, [0]);
    assert!(!scene.us().has_room_for_batches() && scene.us().lanes().get(scene.incarnation(OWNER)).is_some());
    assert!(scene.relays_at(102).is_empty());
}
