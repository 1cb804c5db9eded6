//! The rules that belong to no one part, through a whole [`Strategy`].

use std::time::Duration;

use quorumline_agreement::{Heard, MemberId};
use quorumline_flow::Capacity;
use quorumline_version::ClusterVersion;

use super::{SLACK, Scene, ms};
use crate::message::{Measurements, Message, Strain};
use crate::{Settings, Strategy};

/// We are not first, and the strategy has run until time 1,000 with nothing to do.
fn quiet() -> (Scene, Strategy) {
    let mut scene = Scene::five(&[1, 2, 3, 4, 0]);
    let mut strategy = Strategy::new(Settings::default(), scene.now(), scene.us());
    (0..=1000).for_each(|now| _ = scene.tick_strategy(now, &mut strategy));
    (scene, strategy)
}

#[test]
fn any_work_of_ours_or_of_a_peer_makes_heartbeats_quick() {
    let heartbeats_after = |work: fn(&mut Scene)| {
        let (mut scene, mut strategy) = quiet();
        scene.sent();
        work(&mut scene);
        let mut sends = |now: &u64| scene.tick_strategy(*now, &mut strategy) && !scene.sent().is_empty();
        (1001..1100).filter(&mut sends).count()
    };
    assert_eq!(heartbeats_after(|_| {}), 0);
    let works: [fn(&mut Scene); 6] = [
        |scene| scene.replica(0).submit(0, "command".into()).unwrap(),
        |scene| scene.restart(scene.us().applied().clone()),
        |scene| scene.script(2).status.applied = 2,
        |scene| scene.get(2, [0]),
        |scene| scene.act(0, |moves| moves.hedge()),
        |scene| scene.script(2).heartbeat.working = true,
    ];
    for (case, work) in works.into_iter().enumerate() {
        assert!(heartbeats_after(work) >= 99 / 8, "case {case}");
    }
}

#[test]
fn an_idle_peer_is_late_a_round_trip_after_our_heartbeat_has_told_it_of_work() {
    let late_at = |work: fn(&mut Scene)| {
        // Peer 1 is 100 ms away. Its last heartbeat, at 1,000, promised the next only much later.
        let (mut scene, mut strategy) = quiet();
        scene.idle(1);
        work(&mut scene);
        (1001..1400).find(|now| {
            if scene.tick_strategy(*now, &mut strategy) {
                strategy.take_messages(scene.us());
            }
            strategy.status(scene.us()).peers[0].late
        })
    };
    assert_eq!(late_at(|_| {}), None);
    // Our heartbeat leaves at 1,001. The peer gets the slack twice: to answer, and to be late.
    let expected = 1001 + 100 + 2 * SLACK + 1;
    assert_eq!(late_at(|scene| scene.replica(0).submit(0, "command".into()).unwrap()), Some(expected));
}

#[test]
fn clients_are_told_that_the_majority_is_lost_only_after_a_hiccup() {
    let (mut scene, mut strategy) = quiet();
    (1..5).for_each(|id| scene.silence(id, 1100));
    let is_lost = |now: &u64| {
        scene.tick_strategy(*now, &mut strategy);
        let status = strategy.status(scene.us());
        assert_eq!([status.expected_wait.is_some(), status.floor.is_some()], [status.connected; 2]);
        !status.connected
    };
    assert_eq!((1001..2000).find(is_lost), Some(1221));
}

#[test]
fn a_removed_replica_tells_clients_that_no_append_would_complete() {
    let (mut scene, mut strategy) = quiet();
    scene.remove(0);
    scene.tick_strategy(1001, &mut strategy);
    let status = strategy.status(scene.us());
    assert!(status.removed && status.connected && status.expected_wait.is_none());
}

/// After the `change` we are given 200 commands, one every 4 ms. Gives the number of batches that we make.
fn batches_made(change: impl FnOnce(&mut Scene)) -> u64 {
    let (mut scene, mut strategy) = quiet();
    change(&mut scene);
    for now in 1001..1820 {
        if now >= 1020 && now % 4 == 0 {
            scene.replica(0).submit(now, "command".into()).unwrap();
        }
        if scene.tick_strategy(now, &mut strategy) {
            scene.sent();
        }
    }
    scene.us().own_lane().count
}

#[test]
fn our_lane_stops_growing_while_we_are_cut_off() {
    let without =
        |silent: &[u32]| batches_made(|scene| silent.iter().for_each(|id| scene.silence(*id, 1001 + SLACK)));
    assert_eq!([without(&[]), without(&[1, 2, 3, 4])], [200, 128]);
}

#[test]
fn our_lane_stops_growing_while_we_hear_everyone_but_no_majority_hears_us() {
    assert_eq!(batches_made(|scene| scene.suspect(&[1, 2, 3, 4], 0)), 128);
    let made_if = |deaf: &[u32], lost_by_1_and_2: &[u32]| {
        batches_made(|scene| {
            scene.suspect(deaf, 0);
            lost_by_1_and_2.iter().for_each(|id| scene.suspect(&[1, 2], *id));
        })
    };
    assert_eq!(made_if(&[2, 3, 4], &[]), 200, "peer 1 hears a majority, and can pass our lane on");
    assert_eq!(made_if(&[2, 3, 4], &[2, 3, 4]), 128);
    assert_eq!(made_if(&[3, 4], &[1, 3, 4]), 200, "peers 1 and 2 make a majority with us");
}

#[test]
fn whatever_comes_first_after_our_own_stall_keeps_it_from_counting_against_peers() {
    let calls: [fn(&mut Strategy, &Scene, Duration); 4] = [
        |_, _, _| {},
        |strategy, _, now| strategy.handle_synced(now, 0),
        |strategy, scene, now| strategy.handle_heard(now, MemberId(2), Heard::Other, &[], scene.us()),
        |strategy, scene, now| _ = strategy.handle_message(now, MemberId(2), &[], scene.us()),
    ];
    for (call, (stall, forgiven)) in calls.into_iter().flat_map(|call| [(call, (5, 0)), (call, (6, 6))]) {
        // Peer 1 is last heard at 1,495. We should tick at 1,500 to send a heartbeat, and do so late.
        let (mut scene, mut strategy) = quiet();
        scene.silence(1, 1495 + SLACK);
        scene.tick_strategy(1495, &mut strategy);
        assert_eq!(strategy.next_tick(), scene.now() + ms(5));
        let woken_at = scene.at(1500 + stall).now();
        call(&mut strategy, &scene, woken_at);
        let is_suspected = |now: &u64| {
            scene.tick_strategy(*now, &mut strategy);
            strategy.status(scene.us()).peers[0].late
        };
        assert_eq!((1500 + stall..1600).find(is_suspected), Some(1495 + SLACK + 1 + forgiven));
    }
}

#[test]
fn a_member_without_a_vote_asks_for_it_once_and_only_when_it_could_use_it() {
    let requests_after = |change: fn(&mut Scene)| {
        let mut scene = Scene::with_joiners(&[100, 20, 50, 60], &[1], &[0]);
        let mut strategy = Strategy::new(Settings::default(), scene.now(), scene.us());
        change(&mut scene);
        (0..100).for_each(|now| _ = scene.tick_strategy(now, &mut strategy));
        scene.us().own_lane().count
    };
    assert_eq!(requests_after(|_| {}), 1);
    assert_eq!(requests_after(|scene| scene.script(1).status.applied = 999), 0);

    let mut alone = Scene::with_joiners(&[100, 20, 50, 60], &[1], &[0]);
    let (now, mut strategy) = (alone.now(), Strategy::new(Settings::default(), alone.now(), alone.us()));
    alone.act(0, |moves| _ = strategy.tick(now, moves));
    assert_eq!(alone.us().own_lane().count, 0, "it hears nobody");
}

/// When we go on in a symmetric slot that has had a majority's proposals since time 100, and lacks that of a voter this far away.
fn symmetric_slot_goes_on_at(far: u64) -> Option<u64> {
    let mut scene = Scene::new(&[far, 20, 50, 50], &[]);
    let settings = Settings { mode: crate::Mode::Symmetric, ..Settings::default() };
    let mut strategy = Strategy::new(settings, scene.now(), scene.us());
    (0..100).for_each(|now| _ = scene.tick_strategy(now, &mut strategy));
    [0, 2, 3].into_iter().for_each(|id| scene.act(id, |moves| moves.propose(None)));
    scene.exchange(&[2, 3], &[0]);
    let votes = scene.votes();
    let goes_on = |now: &u64| {
        scene.tick_strategy(*now, &mut strategy);
        scene.votes() > votes
    };
    (100..999).find(goes_on)
}

#[test]
fn a_symmetric_slot_waits_for_a_voter_beyond_the_majority_for_one_round_trip_to_the_majority() {
    assert_eq!([100, 113, 999].map(symmetric_slot_goes_on_at), [Some(100 + 50 + SLACK + 1); 3]);
}

#[test]
fn a_batch_that_few_hold_is_hedged_for_within_sixteen_retry_delays_though_slots_are_applied() {
    let (mut scene, mut strategy) = quiet();
    scene.get(2, [0]);
    scene.claim(&[2], 2, 1);
    let hedges = |now: &u64| {
        // A commit makes us vote too, so none falls on a tick in which the backstop looks.
        if now % 100 == 50 {
            scene.at(*now).commit(&[], None);
        }
        let votes = scene.votes();
        scene.tick_strategy(*now, &mut strategy);
        scene.votes() > votes
    };
    // The backstop does it, and its retry delay is at least 250 ms.
    let waited = (1001..9999).find(hedges).expect("the batch is left out for good") - 1000;
    assert!((8 * 250..=16 * 250).contains(&waited), "{waited} ms");
}

#[test]
fn clients_are_told_for_how_long_our_oldest_command_has_been_undecided() {
    let (mut scene, mut strategy) = quiet();
    scene.replica(0).submit(0, "command".into()).unwrap();
    let mut expected_at = |scene: &mut Scene, now| {
        scene.tick_strategy(now, &mut strategy);
        strategy.status(scene.us()).expected_wait.unwrap()
    };
    let usual = expected_at(&mut scene, 1004);
    assert_eq!(expected_at(&mut scene, 1004 + 50 + SLACK), usual);
    // That a majority holds it does not decide it.
    [2, 3].into_iter().for_each(|id| scene.give_own_lane(id));
    assert_eq!(expected_at(&mut scene, 1004 + 25 + 130), ms(130));
}

/// In a chain we have one link to the majority. Another may lead to a peer that talks and never acknowledges anything.
#[test]
fn no_wait_for_a_link_shuts_appends_out_of_a_lane_that_is_nearly_empty() {
    let (mut scene, mut strategy) = quiet();
    for id in 2..5 {
        strategy
            .handle_capacity(MemberId(id), Capacity { wait: ms(300), spare_bytes: 0, ..Capacity::default() });
    }
    scene.replica(0).submit(0, "barrier".into()).unwrap();
    let (allowance, _) = strategy.allowance(scene.us());
    assert!(allowance.bytes > 0 && allowance.spare_bytes > 0, "for a fresh append, and for a retry");
    scene.replica(0).submit(1, vec![0; 2_000].into()).unwrap();
    assert_eq!(strategy.allowance(scene.us()).0.bytes, 0);
}

#[test]
fn a_silent_first_proposer_gets_as_long_as_a_majoritys_syncs_take_and_no_longer_once_they_are_quick() {
    let hedges_after = |slow: &[u32], slow_until: u64| {
        let (mut scene, mut strategy) = quiet();
        scene.silence(1, 1600);
        scene.suspect(&[2, 3, 4], 1);
        let tip = scene.us().tip().number;
        let has_hedged = |now: &u64| {
            let strain =
                Strain { sync_latency_ms: if *now < slow_until { 500 } else { 0 }, ..Strain::default() };
            let message =
                Message::Measurements(Measurements { strain: strain.into(), ..Measurements::default() });
            for id in slow {
                let message = message.encode(ClusterVersion::V5);
                strategy.handle_message(scene.now(), MemberId(*id), &message, scene.us()).unwrap();
            }
            scene.tick_strategy(*now, &mut strategy);
            strategy.take_messages(scene.us());
            scene.us().tip().number > tip
        };
        (1001..3000).find(has_hedged).unwrap() - (1600 - SLACK)
    };
    let cases = [(&[2, 3][..], 9000), (&[2, 3, 4], 9000), (&[2, 3, 4], 1300)];
    assert_eq!(cases.map(|(slow, until)| hedges_after(slow, until)), [20, 500, 20]);
}
