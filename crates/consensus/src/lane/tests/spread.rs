use super::*;
use crate::lane::Spread;

/// We hold three batches of each of four lanes. The owner of the first ails, and two of its receivers trail in it.
fn scene() -> (Lanes, Peers) {
    let (mut lanes, mut peers) = (Lanes::default(), Peers::at_distances(&[10; 5]));
    for id in 1..=4 {
        (0..3).for_each(|index| lanes.insert(ms(100), &batch(run(id, 1), index), Place::default));
    }
    for (id, count) in (1..).zip([0, 1, 2, 3, 3]) {
        peers.said(id).lanes = vec![holds(RUN, count)];
    }
    peers.said(1).current = false;
    (lanes, peers)
}

fn named(spread: &Spread, lanes: &Lanes, peers: &Peers) -> Vec<u64> {
    (1..=4).map(|id| spread.limit(lanes.reach(), peers).count(run(id, 1))).collect()
}

#[test]
fn a_lane_that_spreads_badly_is_named_only_as_far_as_all_hold_it_for_a_while() {
    let ((lanes, mut peers), mut spread) = (scene(), Spread::default());
    for (now, count, owner_ails) in [(146, 3, true), (147, 1, true), (2146, 1, false), (2147, 3, false)] {
        peers.said(1).current = !owner_ails;
        spread.tick(ms(now), &lanes, &peers);
        assert_eq!(named(&spread, &lanes, &peers), [count, 3, 3, 3], "at {now}");
    }
}

#[test]
fn that_takes_an_ailing_owner_several_fit_members_that_trail_and_few_such_lanes() {
    let named_after = |change: fn(&mut Lanes, &mut Peers)| {
        let ((mut lanes, mut peers), mut spread) = (scene(), Spread::default());
        change(&mut lanes, &mut peers);
        spread.tick(ms(500), &lanes, &peers);
        named(&spread, &lanes, &peers)[0]
    };
    fn ail(peers: &mut Peers, owners: &[u32]) {
        peers.said(1).current = true;
        owners.iter().for_each(|owner| peers.queue(*owner, 25));
    }
    assert_eq!(named_after(|_, peers| ail(peers, &[])), 3);
    assert_eq!(named_after(|_, peers| ail(peers, &[1])), 1);
    assert_eq!(named_after(|_, peers| ail(peers, &[1, 2])), 1);
    assert_eq!(named_after(|_, peers| ail(peers, &[1, 2, 3])), 3);
    assert_eq!(named_after(|_, peers| peers.said(3).current = false), 3);
    assert_eq!(named_after(|_, peers| peers.peer(3).is_member = false), 3);
    let half_a_command = |lanes: &mut Lanes, peers: &mut Peers| {
        lanes.insert(ms(100), &half(3), Place::default);
        peers.said(3).lanes = vec![holds(RUN, 3)];
    };
    assert_eq!(named_after(half_a_command), 3, "nobody trails in what cannot be named");
}

#[test]
fn what_befell_many_lanes_is_held_against_none() {
    let ((lanes, mut peers), mut spread) = (scene(), Spread::default());
    [2, 3].into_iter().for_each(|owner| peers.queue(owner, 25));
    spread.tick(ms(500), &lanes, &peers);
    [2, 3].into_iter().for_each(|owner| peers.peer(owner).link.handle_round_trip(ms(500), ms(10)));
    let named_at = |now| {
        spread.tick(ms(now), &lanes, &peers);
        named(&spread, &lanes, &peers)[0]
    };
    assert_eq!([501, 502, 503, 2500, 2501].map(named_at), [3, 3, 3, 3, 1]);
}

#[test]
fn an_owner_that_was_long_away_is_distrusted_as_soon_as_several_peers_lack_its_batches() {
    let named_if = |now, furthest, third_holds| {
        let ((lanes, mut peers), mut spread) = (scene(), Spread::default());
        peers.said(1).current = true;
        (2..=5).for_each(|id| peers.said(id).applied = furthest);
        peers.said(3).lanes = vec![holds(RUN, third_holds)];
        spread.tick(ms(now), &lanes, &peers);
        named(&spread, &lanes, &peers)[0]
    };
    assert_eq!([named_if(500, 1025, 2), named_if(500, 1024, 2), named_if(500, 1025, 3)], [1, 3, 3]);
    assert_eq!([named_if(499, 129, 2), named_if(499, 128, 2)], [1, 3], "less will do if it was lately unfit");
}

#[test]
fn a_lane_with_a_gap_is_distrusted_at_once_if_its_owner_talks_but_is_behind() {
    let named_after = |next_index, change: fn(&mut Peers)| {
        let ((mut lanes, mut peers), mut spread) = (scene(), Spread::default());
        lanes.insert(ms(100), &batch(RUN, next_index), Place::default);
        change(&mut peers);
        peers.pass_to(101);
        spread.tick(ms(101), &lanes, &peers);
        named(&spread, &lanes, &peers)[0]
    };
    assert_eq!([named_after(4, |_| {}), named_after(3, |_| {})], [1, 4]);
    assert_eq!(named_after(4, |peers| peers.silence(1, 100)), 3);
    let is_only_full = |peers: &mut Peers| {
        peers.said(1).current = true;
        peers.queue(1, 25);
    };
    assert_eq!(named_after(4, is_only_full), 3);
}
