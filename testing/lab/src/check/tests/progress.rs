//! Stalls, overloads and crashes.

use std::ops::Range;

use super::*;

#[test]
fn a_stall_with_a_majority_is_caught() {
    assert_breaks(&[Progress], |history| pick(history, is_plain).outcome = unknown());
    assert_breaks(&[Progress], |history| send(history, &[7], Outcome::Refused("busy".into())));
    assert_breaks(&[Progress], |history| history.feeds[0].deliveries.truncate(10));
    assert_breaks(&[Progress], |history| _ = history.read_backs.pop());
}

/// Adds appends at a site that are all refused: `per_s` of them in each of the `seconds`, each of `bytes`.
fn refuse(history: &mut History, site: usize, seconds: Range<i64>, per_s: i64, bytes: u32) -> &mut [Append] {
    let first = history.appends.len();
    for due in (seconds.start * per_s..seconds.end * per_s).map(|number| number * SECOND / per_s) {
        send(history, &[7], Outcome::Refused("busy".into()));
        let append = history.appends.last_mut().unwrap();
        (append.call, append.entries[0].bytes) = (Call { site, due, sent: due, done: due + MS }, bytes);
    }
    &mut history.appends[first..]
}

/// Refuses `mbit_s` of appends at a site from second 10 to second 20, in 1,000 appends.
fn refuse_mbit_s(history: &mut History, site: usize, mbit_s: u32) -> &mut [Append] {
    refuse(history, site, 10..20, 100, mbit_s * 1250)
}

fn strike(history: &mut History, effect: Effect, sites: &[usize], links: &[(usize, usize)]) {
    let strike = Strike { effect, sites: sites.to_vec(), links: links.to_vec() };
    history.faults.push(Fault { from: 10 * SECOND, to: 20 * SECOND, strike });
}

/// Leaves each link out of site 0 with 1 Mbit/s, from second 10 to second 20.
fn throttle_site_0(history: &mut History) {
    let links: Vec<_> = (1..7).map(|to| (0, to)).collect();
    strike(history, Effect::Throttle { mbit_s: 1.0 }, &[], &links);
}

/// Answers an append without writing anything.
fn answer(append: &mut Append) {
    append.condition = Some(Condition { key: 1_000_000, position: 1 });
    append.outcome = Outcome::Mismatch(0);
}

/// The verdict on a system that uses its capacity well, so that only the bounds of an overload are in question.
/// Each refused append gives nearly all of its bytes to a new one that is answered.
#[track_caller]
fn breaches_and_shed(doctor: impl FnOnce(&mut History)) -> (u64, u64) {
    plain_breaches_and_shed(|history| {
        doctor(history);
        let is_refused =
            |it: &&mut Append| !it.copy && it.lease.is_none() && matches!(it.outcome, Outcome::Refused(_));
        let split = |refused: &mut Append| {
            let mut answered = Append { request: refused.request + 1_000_000, ..refused.clone() };
            answer(&mut answered);
            // An entry counts as 40 bytes more than its value.
            answered.entries[0].bytes -= 41;
            refused.entries[0].bytes = 1;
            answered
        };
        let answered = Vec::from_iter(history.appends.iter_mut().filter(is_refused).map(split));
        history.appends.extend(answered);
    })
}

/// The breaches of progress and the appends shed. No other promise may be broken.
#[track_caller]
fn plain_breaches_and_shed(doctor: impl FnOnce(&mut History)) -> (u64, u64) {
    let mut history = perfect();
    doctor(&mut history);
    let (progress, others): (Vec<_>, Vec<_>) =
        check(&history).into_iter().partition(|verdict| verdict.promise == Progress);
    assert!(!others.iter().any(Verdict::is_broken), "{others:#?}");
    (progress[0].breaches, progress[0].shed)
}

#[test]
fn a_refusal_is_no_excuse_in_itself_nor_for_its_neighbours_nor_for_a_hog() {
    assert_eq!(breaches_and_shed(|history| _ = refuse_mbit_s(history, 0, 1)), (1000, 0));
    let half_unknown = |history: &mut History| {
        refuse_mbit_s(history, 0, 1).iter_mut().step_by(2).for_each(|append| append.outcome = unknown());
    };
    assert_eq!(breaches_and_shed(half_unknown), (1000, 0));
    let hog =
        |history: &mut History| refuse_mbit_s(history, 0, 1).iter_mut().for_each(|append| append.hog = true);
    assert_eq!(breaches_and_shed(hog), (1000, 0));
}

#[test]
fn an_answer_that_comes_after_the_clients_patience_is_none() {
    assert_breaks(&[Progress], |history| pick(history, is_plain).call.due -= PATIENCE);
}

#[test]
fn an_outage_excuses_only_the_appends_that_it_overlaps() {
    for (seconds, expected) in [(5..8, (3, 0)), (10..20, (0, 0)), (26..29, (3, 0))] {
        let doctor = |history: &mut History| {
            strike(history, Effect::Kill, &[0, 1, 2, 3], &[]);
            refuse(history, 0, seconds, 1, 100);
        };
        assert_eq!(breaches_and_shed(doctor), expected);
    }
}

#[test]
fn a_throttle_excuses_only_the_site_whose_load_no_longer_fits() {
    // Three times what one link carries still fits through the six together.
    for (site, mbit_s, expected) in [(0, 10, (0, 1000)), (0, 3, (1000, 0)), (1, 10, (1000, 0))] {
        let doctor = |history: &mut History| {
            throttle_site_0(history);
            refuse_mbit_s(history, site, mbit_s);
        };
        assert_eq!(breaches_and_shed(doctor), expected, "{mbit_s} Mbit/s at site {site}");
    }
}

#[test]
fn an_overload_excuses_nothing_before_it_nor_two_seconds_after_it_nor_a_site_that_gets_no_answer() {
    let overload = |history: &mut History| {
        history.run.scenario.network.uplink_mbit_s = Some(20.0);
        refuse_mbit_s(history, 0, 30);
    };
    for (second, expected) in [(9, (1, 1000)), (21, (0, 1001)), (23, (1, 1000))] {
        let doctor = |history: &mut History| {
            overload(history);
            refuse(history, 0, second..second + 1, 1, 100);
        };
        assert_eq!(breaches_and_shed(doctor), expected, "at second {second}");
    }
    let (breaches, shed) = plain_breaches_and_shed(|history| {
        overload(history);
        let at_site =
            history.appends.iter_mut().filter(|append| append.call.site == 0 && append.outcome.is_answer());
        at_site.for_each(|append| append.outcome = unknown());
    });
    assert!(breaches > 1000 && shed == 0, "{breaches} and {shed}");
}

#[test]
fn an_overload_excuses_nothing_unless_half_of_the_capacity_is_used() {
    // The machine can carry 46,875 appends a second, and is offered 80,000 for 2 s. Draining takes 1.4 s more.
    for (answered_per_1000, is_excused) in [(4, false), (480, false), (520, true)] {
        let (breaches, shed) = plain_breaches_and_shed(|history| {
            history.end.as_mut().unwrap().cores = Some(30);
            let appends = refuse(history, 0, 10..12, 80_000, 100);
            appends.chunks_mut(1000).flat_map(|it| &mut it[..answered_per_1000]).for_each(answer);
        });
        let refused = 160 * (1000 - answered_per_1000 as u64);
        assert_eq!((breaches, shed), if is_excused { (0, refused) } else { (refused, 0) });
    }
}

#[test]
fn a_good_start_to_an_overload_does_not_excuse_a_collapse() {
    // The uplink carries 18 Mbit/s of the 30. Until second 25 nearly all is answered, and then nothing.
    let (breaches, shed) = plain_breaches_and_shed(|history| {
        history.run.scenario.network.uplink_mbit_s = Some(20.0);
        let appends = refuse(history, 0, 10..38, 100, 30 * 1250);
        appends[..1500].chunks_mut(10).flat_map(|it| &mut it[1..]).for_each(answer);
    });
    assert_eq!((breaches, shed), (800, 650));
}

#[test]
fn only_the_tightest_of_two_overloaded_resources_need_be_half_used() {
    // A tenth of 5,000 appends a second is 16% of what the machine can carry, and 92% of what the uplink can.
    let verdict = plain_breaches_and_shed(|history| {
        history.run.scenario.network.uplink_mbit_s = Some(5.0);
        history.end.as_mut().unwrap().cores = Some(2);
        refuse(history, 0, 10..16, 5000, 1000).iter_mut().step_by(10).for_each(answer);
    });
    assert_eq!(verdict, (0, 27_000));
}

#[test]
fn one_large_value_is_no_overload() {
    let doctor = |history: &mut History| {
        history.run.scenario.network.link_mbit_s = Some(2.0);
        refuse(history, 0, 10..11, 1, 1 << 20);
    };
    assert_eq!(breaches_and_shed(doctor), (1, 0));
}

#[test]
fn a_hog_that_no_single_link_can_carry_may_be_shed_but_not_its_neighbours() {
    let doctor = |history: &mut History| {
        history.run.scenario.network.link_mbit_s = Some(20.0);
        refuse_mbit_s(history, 0, 25).iter_mut().for_each(|append| append.hog = true);
        refuse(history, 0, 15..16, 1, 100);
    };
    assert_eq!(breaches_and_shed(doctor), (1, 1000));
}

#[test]
fn every_site_may_shed_once_no_majority_can_take_in_the_log() {
    for (thin_replicas, expected) in [(3, (1000, 0)), (4, (0, 1000))] {
        let doctor = |history: &mut History| {
            let links: Vec<_> =
                (1..=thin_replicas).flat_map(|to| (0..7).map(move |from| (from, to))).collect();
            strike(history, Effect::Throttle { mbit_s: 1.0 }, &[], &links);
            refuse_mbit_s(history, 0, 10);
        };
        assert_eq!(breaches_and_shed(doctor), expected, "{thin_replicas} thin replicas");
    }
}

#[test]
fn every_site_may_shed_once_the_uplinks_cannot_copy_the_log_to_a_majority() {
    for (uplink_mbit_s, expected) in [(40.0, (7000, 0)), (20.0, (0, 7000))] {
        let doctor = |history: &mut History| {
            history.run.scenario.network.uplink_mbit_s = Some(uplink_mbit_s);
            (0..7).for_each(|site| _ = refuse_mbit_s(history, site, 10));
        };
        assert_eq!(breaches_and_shed(doctor), expected, "uplinks of {uplink_mbit_s} Mbit/s");
    }
}

#[test]
fn every_site_may_shed_once_the_downlinks_cannot_take_in_the_log() {
    // Each replica must take in the 60 Mbit/s of the six other sites.
    for (downlink_mbit_s, expected) in [(80.0, (7000, 0)), (50.0, (0, 7000))] {
        let doctor = |history: &mut History| {
            history.run.scenario.network.downlink_mbit_s = Some(downlink_mbit_s);
            (0..7).for_each(|site| _ = refuse_mbit_s(history, site, 10));
        };
        assert_eq!(breaches_and_shed(doctor), expected, "downlinks of {downlink_mbit_s} Mbit/s");
    }
}

#[test]
fn a_small_machine_may_shed_what_a_large_one_must_carry() {
    for (cores, expected) in [(None, (5000, 0)), (Some(32), (5000, 0)), (Some(2), (0, 5000))] {
        let doctor = |history: &mut History| {
            history.end.as_mut().unwrap().cores = cores;
            // With as many that are answered, 5,000 a second are offered.
            refuse(history, 0, 10..12, 2500, 100);
        };
        assert_eq!(breaches_and_shed(doctor), expected, "{cores:?} cores");
    }
}

#[test]
fn a_hog_that_overloads_its_site_or_the_machine_excuses_nobody_else() {
    for (uplink_mbit_s, cores, bytes) in [(Some(20.0), None, 1000), (None, Some(2), 100)] {
        let doctor = |history: &mut History| {
            history.run.scenario.network.uplink_mbit_s = uplink_mbit_s;
            history.end.as_mut().unwrap().cores = cores;
            refuse(history, 0, 10..12, 5000, bytes).iter_mut().for_each(|append| append.hog = true);
            refuse(history, 0, 11..12, 1, 100);
        };
        assert_eq!(breaches_and_shed(doctor), (1, 10_000), "{uplink_mbit_s:?} Mbit/s, {cores:?} cores");
    }
}

#[test]
fn two_overloads_are_told_apart_though_the_queue_does_not_empty_between_them() {
    // The uplink carries 18 Mbit/s. The first overload fills the queue, and the lull leaves half a second in it.
    for second_mbit_s in [23, 30] {
        let doctor = |history: &mut History| {
            history.run.scenario.network.uplink_mbit_s = Some(20.0);
            refuse(history, 0, 5..10, 100, 30 * 1250);
            refuse(history, 0, 10..19, 100, 15 * 1250);
            refuse(history, 0, 19..23, 100, second_mbit_s * 1250);
        };
        assert_eq!(breaches_and_shed(doctor), (700, 1100), "{second_mbit_s} Mbit/s");
    }
}

#[test]
fn a_short_outage_does_not_excuse_a_long_stall_before_or_after_it() {
    // The site is cut off from second 30, and the append gets no answer in its 20 s.
    for (due_s, until_s, expected) in [(11, 31, 1), (30, 31, 1), (21, 32, 0), (30, 41, 0)] {
        let doctor = |history: &mut History| {
            let links: Vec<_> = (1..7).map(|to| (0, to)).collect();
            let strike = Strike { effect: Effect::Cut, sites: Vec::new(), links };
            history.faults.push(Fault { from: 30 * SECOND, to: until_s * SECOND, strike });
            give_up(&mut refuse(history, 0, due_s..due_s + 1, 1, 100)[0]);
        };
        assert_eq!(breaches_and_shed(doctor), (expected, 0), "due at {due_s} s, cut until {until_s} s");
    }
}

#[test]
fn a_rival_for_a_lease_may_be_refused_but_not_left_waiting() {
    for (waits, expected) in [(false, 0), (true, 1)] {
        let doctor = |history: &mut History| {
            history.run.scenario.load.leases = 1;
            let append = &mut refuse(history, 0, 10..11, 1, 100)[0];
            append.lease = Some(LeaseUse::Acquire { lease: 0 });
            if waits {
                give_up(append);
            }
        };
        assert_eq!(breaches_and_shed(doctor), (expected, 0));
    }
}

fn give_up(append: &mut Append) {
    (append.outcome, append.call.done) = (unknown(), append.call.due + PATIENCE);
}

#[test]
fn a_crash_is_caught() {
    assert_breaks(&[NoCrash], |history| {
        history.crashes.push(Crash { site: 1, at: 0, detail: "panicked".into() })
    });
}

/// Takes the answer from a read of the middle of the run.
fn drop_read(history: &mut History, is_stale: bool) {
    let is_wanted = |read: &&mut Read| read.call.due > 12 * SECOND && read.session.is_some() == is_stale;
    history.reads.iter_mut().find(is_wanted).unwrap().answer = None;
}

#[test]
fn a_read_is_owed_an_answer_unless_there_is_no_majority_or_an_overload() {
    for is_stale in [false, true] {
        assert_eq!(plain_breaches_and_shed(|history| drop_read(history, is_stale)), (1, 0));
        assert_breaks(&[], |history| {
            drop_read(history, is_stale);
            excuse_progress(history);
        });
        let (breaches, _) = breaches_and_shed(|history| {
            drop_read(history, is_stale);
            throttle_site_0(history);
            refuse_mbit_s(history, 0, 10);
        });
        assert_eq!(breaches, 0);
    }
}

/// Site 6 is cut off from second 10 on. Its replica answers a stale read at second 11, and none that is due at second 15.
fn strand_stale_read(history: &mut History) {
    let links = (0..6).flat_map(|peer| [(6, peer), (peer, 6)]).collect();
    let strike = Strike { effect: Effect::Isolate, sites: vec![6], links };
    history.faults.push(Fault { from: 10 * SECOND, to: 50 * SECOND, strike });
    history.reads.retain(|read| read.call.site != 6);
    read_at_site_6(history, 11 * SECOND, MS, Some(100));
    read_at_site_6(history, 15 * SECOND, PATIENCE, None);
}

fn read_at_site_6(history: &mut History, due: Micros, wait: Micros, position: Option<Position>) {
    let answer = |position| Answer { position, seen: Seen::Key { key: 1_000_000, latest: None } };
    let call = Call { site: 6, due, sent: due, done: due + wait };
    history.reads.push(Read { call, session: Some(9), answer: position.map(answer) });
}

#[test]
fn a_stale_read_needs_no_majority_if_its_own_replica_serves_and_holds_what_the_session_has_seen() {
    assert_breaks(&[Progress], strand_stale_read);
    assert_breaks(&[], |history| {
        strand_stale_read(history);
        read_at_site_6(history, 9 * SECOND, 3 * SECOND, Some(101));
    });
    for (effect, to_s, expected) in
        [(Effect::Kill, 13, &[][..]), (Effect::Pause, 30, &[]), (Effect::Pause, 13, &[Progress])]
    {
        assert_breaks(expected, |history| {
            strand_stale_read(history);
            let strike = Strike { effect, sites: vec![6], links: Vec::new() };
            history.faults.push(Fault { from: 12 * SECOND, to: to_s * SECOND, strike });
        });
    }
}

#[test]
fn a_replica_must_become_current_under_load_if_its_links_can_carry_that() {
    // The log takes 0.5 Mbit/s, and the replica has missed 10 s of it, or all of the first 20.
    for (effect, downlink_mbit_s, is_current, expected) in [
        (Effect::Isolate, 1.2, false, 1),
        (Effect::Isolate, 1.2, true, 0),
        (Effect::Isolate, 0.9, false, 0),
        (Effect::Wipe, 1.2, false, 0),
        (Effect::Wipe, 1.6, false, 1),
    ] {
        let (breaches, _) = plain_breaches_and_shed(|history| {
            history.run.scenario.network.downlink_mbit_s = Some(downlink_mbit_s);
            strike(history, effect, &[0], &[]);
            let (from, current) = (20 * SECOND, Some(45 * SECOND));
            history.catch_ups.push(CatchUp {
                site: 0,
                from,
                behind_entries: 1,
                current,
                ..CatchUp::default()
            });
            history.roll_calls.push(RollCall { site: 0, at: 50 * SECOND, is_current });
        });
        assert_eq!(breaches, expected, "{effect:?} at {downlink_mbit_s} Mbit/s");
    }
}
