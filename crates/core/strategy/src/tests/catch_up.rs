//! Whose state to copy.

use quorumline_agreement::limits::LAG_SLOTS_MAX;
use quorumline_agreement::{Checkpoint, MemberId};

use super::Scene;
use crate::catch_up;

fn sources(scene: &mut Scene) -> Option<Vec<u32>> {
    scene.observe(21);
    catch_up::sources(scene.us(), &scene.peers).map(|ids| ids.iter().map(|id| id.0).collect())
}

fn should_abandon(scene: &mut Scene, asked: &[u32]) -> bool {
    scene.observe(21);
    catch_up::should_abandon(&Vec::from_iter(asked.iter().copied().map(MemberId)), scene.us(), &scene.peers)
}

/// Peer 4 has told our agreement that it has applied our next slot, and no longer has it.
fn behind() -> Scene {
    let mut scene = Scene::five(&[1]);
    let checkpoint = {
        let mut ahead = Scene::five(&[1]);
        ahead.commit(&[], None);
        ahead.us().applied().clone()
    };
    scene.replica(4).handle_restored(checkpoint);
    scene.exchange(&[4], &[0]);
    scene
}

#[test]
fn it_copies_from_anyone_who_is_ahead_and_then_from_members_the_fit_and_near_first() {
    assert_eq!(sources(&mut Scene::five(&[1])), None);
    let sources_after = |change: fn(&mut Scene)| {
        let mut scene = behind();
        change(&mut scene);
        sources(&mut scene).unwrap()
    };
    assert_eq!(sources_after(|_| {}), [2, 3, 4, 1]);
    assert_eq!(sources_after(|scene| scene.script(1).status.applied = 9), [1, 2, 3, 4]);
    assert_eq!(sources_after(|scene| scene.script(2).heartbeat.current = false), [3, 4, 1, 2]);
    assert_eq!(sources_after(|scene| scene.silence(2, 20)), [3, 4, 1, 2]);
    assert_eq!(sources_after(|scene| scene.suspect(&[2], 0)), [3, 4, 1, 2]);
    let ahead_but_deaf = |scene: &mut Scene| {
        scene.script(2).status.applied = 9;
        (0..5).for_each(|id| scene.suspect(&[2], id));
    };
    assert_eq!(sources_after(ahead_but_deaf), [3, 4, 1, 2]);

    let mut scene = behind();
    let stranger = scene.add_stranger();
    assert_eq!(sources(&mut scene).unwrap(), [2, 3, 4, 1]);
    assert!(!should_abandon(&mut scene, &[1]), "there is nobody better to ask");
    scene.script(stranger).status.applied = 9;
    assert_eq!(sources(&mut scene).unwrap(), [stranger, 2, 3, 4, 1]);
    assert!(should_abandon(&mut scene, &[1, 2, 3, 4]));
}

#[test]
fn an_empty_store_turns_from_the_peers_in_its_configuration_to_one_that_is_further() {
    for (stale, further) in [(0, 0), (0, 9), (5, 9)] {
        let mut scene = Scene::new(&[100], &[1]);
        scene.restart(Checkpoint::unknown(scene.us().members().clone()));
        (scene.script(1).status.applied, scene.script(1).heartbeat.current) = (stale, stale > 0);
        let asked = sources(&mut scene).unwrap();
        assert!(!should_abandon(&mut scene, &asked));
        let stranger = scene.add_stranger();
        scene.script(stranger).status.applied = further;
        assert!(should_abandon(&mut scene, &asked));
        let asked = sources(&mut scene).unwrap();
        assert!(!should_abandon(&mut scene, &asked));
    }
}

/// It would be given up as soon as the next slot was at hand.
#[test]
fn no_copy_begins_within_a_retry_delay_of_getting_on_without_one() {
    let (mut scene, mut ahead) = (Scene::five(&[1]), Scene::five(&[1]));
    scene.observe(0);
    for id in [0, 4] {
        ahead.commit(&[], None);
        scene.replica(id).handle_restored(ahead.us().applied().clone());
    }
    scene.exchange(&[4], &[0]);
    assert!(scene.us().is_behind() && sources(&mut scene).is_none());
    scene.act(0, |moves| moves.set_retry_delay(super::ms(500)));
    scene.observe(600);
    assert!(catch_up::sources(scene.us(), &scene.peers).is_some());
}

/// What the copy has fetched would be lost, and the next would begin when the trickle paused for a retry delay.
#[test]
fn a_slot_that_trickles_in_does_not_end_the_copy_of_a_replica_that_stays_far_behind() {
    let (mut scene, mut ahead) = (Scene::five(&[1]), Scene::five(&[1]));
    (0..2 * LAG_SLOTS_MAX).for_each(|_| ahead.commit(&[], None));
    scene.replica(4).handle_restored(ahead.us().applied().clone());
    scene.exchange(&[4], &[0]);
    scene.script(4).status.applied = 2 * LAG_SLOTS_MAX;
    let asked = sources(&mut scene).unwrap();
    assert!(!should_abandon(&mut scene, &asked));
    let index = scene.open(1, &[], None);
    scene.get(1, [index]);
    (0..12).for_each(|_| scene.exchange(&[0, 1, 2, 3], &[0, 1, 2, 3]));
    assert!(scene.us().applied().slot() < LAG_SLOTS_MAX && scene.us().is_behind());
    assert!(!should_abandon(&mut scene, &asked), "one slot ends a copy");
}

/// The peer that is ahead may be unable to serve until our store has moved.
#[test]
fn a_copy_keeps_the_store_from_a_slot_for_a_while_and_each_next_one_for_twice_as_long() {
    let (mut patience, mut now) = (catch_up::CatchUpTimeout::default(), 0);
    let mut seconds_kept = |slot, was_current: bool| {
        patience.tick(super::ms(1000 * now), None, !was_current, was_current);
        let began = now;
        while {
            patience.tick(super::ms(1000 * now), Some(slot), true, false);
            !patience.has_run_out()
        } {
            now += 1;
        }
        now - began
    };
    let kept = [(1, false), (2, false), (3, false), (4, true)].map(|(slot, it)| seconds_kept(slot, it));
    assert_eq!(kept, [10, 20, 40, 10]);
}

#[test]
fn a_slot_ends_the_copy_of_a_replica_that_it_brings_near_or_whose_source_is_deaf() {
    for (slots, is_deaf) in [(LAG_SLOTS_MAX, false), (2 * LAG_SLOTS_MAX, true)] {
        let (mut scene, mut ahead) = (Scene::five(&[1]), Scene::five(&[1]));
        (0..slots).for_each(|_| ahead.commit(&[], None));
        scene.replica(4).handle_restored(ahead.us().applied().clone());
        scene.exchange(&[4], &[0]);
        scene.script(4).status.applied = slots;
        let asked = sources(&mut scene).unwrap();
        let index = scene.open(1, &[], None);
        scene.get(1, [index]);
        (0..12).for_each(|_| scene.exchange(&[0, 1, 2, 3], &[0, 1, 2, 3]));
        (0..5).filter(|_| is_deaf).for_each(|id| scene.suspect(&[4], id));
        assert!(should_abandon(&mut scene, &asked));
    }
}

/// Peer 4 is current, and has dropped our slots. The others lag, and we apply two of theirs in each second.
#[test]
fn a_copy_begins_beside_slots_from_laggers_unless_those_close_the_gap() {
    for (growth, copies) in [(1, true), (0, false)] {
        let (mut scene, mut ahead) = (Scene::five(&[1]), Scene::five(&[1]));
        (0..2 * LAG_SLOTS_MAX).for_each(|_| ahead.commit(&[], None));
        scene.replica(4).handle_restored(ahead.us().applied().clone());
        let mut strategy = crate::Strategy::new(Default::default(), scene.now(), scene.us());
        let has_begun = (0..30).any(|step| {
            let index = scene.at(500 * step).open(1, &[], None);
            scene.get(1, [index]);
            scene.settle(&[0, 1, 2, 3]);
            scene.exchange(&[4], &[0]);
            (1..4).for_each(|id| scene.script(id).heartbeat.current = false);
            scene.script(4).status = scene.real_status(4);
            scene.script(4).status.applied += growth * step;
            scene.tick_strategy(500 * step, &mut strategy);
            assert_eq!(scene.us().applied().slot(), step + 2);
            step > 0 && strategy.catch_up_sources(scene.us()).is_some()
        });
        assert_eq!(has_begun, copies);
    }
}
