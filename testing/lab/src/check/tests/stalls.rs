//! Gaps in a history whose appends are all answered in the end.

use std::ops::Range;

use super::*;

/// These four are near each other, with a floor of 150 ms.
const FOUR: [usize; 4] = [0, 1, 3, 4];
const OTHERS: [usize; 3] = [2, 5, 6];

fn micros(span_s: Range<f64>) -> Range<Micros> {
    (span_s.start * SECOND as f64) as Micros..(span_s.end * SECOND as f64) as Micros
}

/// The answers that the sites got in this time come at its end instead.
fn hold(history: &mut History, sites: &[usize], span_s: Range<f64>) {
    let span = micros(span_s);
    let calls = history.appends.iter_mut().map(|append| &mut append.call);
    calls
        .filter(|call| sites.contains(&call.site) && span.contains(&call.done))
        .for_each(|it| it.done = span.end);
}

/// Strikes the sites, or for a fault of links, all the links out of them.
fn strike(history: &mut History, effect: Effect, sites: &[usize], span_s: Range<f64>) {
    use Effect::*;
    let links = sites.iter().flat_map(|&from| (0..7).filter(move |&to| to != from).map(move |to| (from, to)));
    let strike = match effect {
        Cut | Delay { .. } | Loss { .. } | Throttle { .. } => {
            Strike { effect, sites: vec![], links: links.collect() }
        }
        Isolate => Strike { effect, sites: sites.to_vec(), links: links.collect() },
        _ => Strike { effect, sites: sites.to_vec(), links: vec![] },
    };
    let span = micros(span_s);
    history.faults.push(Fault { from: span.start, to: span.end, strike });
}

/// The stalls that are found if nothing is answered from second 10 until `until_s`. Only the four run meanwhile.
fn stalls(until_s: f64, doctor: impl FnOnce(&mut History)) -> u64 {
    let mut history = perfect();
    strike(&mut history, Effect::Pause, &OTHERS, 5.0..40.0);
    hold(&mut history, &[0, 1, 2, 3, 4, 5, 6], 10.0..until_s);
    doctor(&mut history);
    let broken: Vec<Verdict> = check(&history).into_iter().filter(Verdict::is_broken).collect();
    let mut examples = broken.iter().flat_map(|verdict| &verdict.examples);
    assert!(examples.all(|example| example.contains("sound and linked")), "{broken:#?}");
    broken.iter().map(|verdict| verdict.breaches).sum()
}

#[test]
fn a_gap_of_more_than_two_seconds_is_one_breach_however_many_majorities_suffer_it() {
    assert_eq!([11.8, 12.2, 23.0].map(|until_s| stalls(until_s, |_| {})), [0, 1, 1]);
    assert_eq!(stalls(23.0, |history| history.faults.clear()), 1);
    assert_eq!(stalls(13.0, |history| hold(history, &FOUR, 20.0..23.0)), 2);
}

#[test]
fn answers_at_a_minoritys_sites_do_not_hide_a_stall_of_the_rest() {
    assert_breaks(&[Progress], |history| hold(history, &FOUR, 10.0..13.0));
    assert_breaks(&[], |history| hold(history, &OTHERS, 10.0..13.0));
}

#[test]
fn a_time_in_which_no_append_waits_is_no_stall() {
    let mut history = example::history(example::events(20, 3 * SECOND, 20));
    history.feeds.clear();
    assert!(!check(&history).iter().any(Verdict::is_broken));
}

#[test]
fn a_fault_of_a_member_excuses_a_gap_while_it_lasts_and_not_the_gap_that_follows() {
    use Effect::*;
    let (delay, slow_disk) = (Delay { rtt_ms: 3000.0 }, SlowDisk { delay_ms: 1500.0 });
    let links = [Cut, Isolate, delay, Loss { loss_percent: 30.0 }, Throttle { mbit_s: 1.0 }];
    for effect in links.into_iter().chain([Pause, Kill, slow_disk]) {
        assert_eq!(stalls(14.0, |history| strike(history, effect, &[0], 10.0..14.0)), 0, "{effect:?}");
        // A restarted replica has 5 s to recover, and the last slow packet or sync takes 1.5 s.
        let until_s = if effect.kills() { 17.5 } else { 14.0 };
        assert_eq!(stalls(until_s, |history| strike(history, effect, &[0], 10.0..10.3)), 1, "{effect:?}");
    }
    assert_eq!(stalls(17.0, |history| strike(history, Kill, &[0], 10.0..10.3)), 0);
    assert_eq!(stalls(14.0, |history| strike(history, Loss { loss_percent: 2.0 }, &[0], 10.0..14.0)), 1);
}

#[test]
fn a_slow_majority_has_five_of_its_own_floors() {
    // Every round trip takes 1 s, and a few milliseconds of jitter.
    let slow = |history: &mut History| strike(history, Effect::Delay { rtt_ms: 1000.0 }, &FOUR, 5.0..40.0);
    assert_eq!([14.9, 15.2].map(|until_s| stalls(until_s, slow)), [0, 1]);
    // A value of 1 MB takes 1 s on the wire.
    let thin = |history: &mut History| {
        history.run.scenario.network.link_mbit_s = Some(8.0);
        history.appends[0].entries[0].bytes = 1_000_000;
    };
    assert_eq!([15.0, 17.0].map(|until_s| stalls(until_s, thin)), [0, 1]);
}

#[test]
fn it_must_be_the_same_majority_throughout() {
    let take_turns = |history: &mut History| {
        history.faults.clear();
        for (turn, paused) in [[0, 1, 2], [3, 4, 5]].iter().cycle().take(6).enumerate() {
            strike(history, Effect::Pause, paused, 10.0 + turn as f64..11.0 + turn as f64);
        }
    };
    assert_eq!(stalls(16.0, take_turns), 0);
}

#[test]
fn a_reboot_excuses_its_wait_only_without_all_voters_and_without_a_proven_majority() {
    let reboot = |history: &mut History| strike(history, Effect::PowerLoss, &[0], 10.0..10.3);
    assert_eq!([24.0, 24.5].map(|until_s| stalls(until_s, reboot)), [0, 1]);

    let reboot_all = |history: &mut History| {
        history.faults.clear();
        strike(history, Effect::PowerLoss, &[0, 1, 2, 3, 4, 5, 6], 10.0..10.3);
    };
    assert_eq!([17.0, 17.5].map(|until_s| stalls(until_s, reboot_all)), [0, 1]);

    // The proven majority answers at its other sites.
    assert_breaks(&[Progress], |history| {
        strike(history, Effect::Pause, &[6], 5.0..40.0);
        reboot(history);
        hold(history, &FOUR, 15.3..17.5);
    });
}

#[test]
fn a_reboot_excuses_nothing_once_its_replica_has_had_time_to_prove_itself() {
    let others_leave_at = |second| {
        stalls(22.0, |history| {
            history.faults.clear();
            strike(history, Effect::PowerLoss, &[0], 10.0..10.3);
            strike(history, Effect::Pause, &OTHERS, second..40.0);
            // Only the second gap is in question.
            let early = history.appends.iter_mut().map(|append| &mut append.call);
            early
                .filter(|it| it.done == 22 * SECOND && it.due < 18 * SECOND)
                .for_each(|it| it.done = it.due + 500 * MS);
        })
    };
    assert_eq!([16.0, 18.0].map(others_leave_at), [0, 1]);
}

fn wipe(history: &mut History, current_s: Option<Micros>) {
    strike(history, Effect::Wipe, &[0], 8.0..9.0);
    let current = current_s.map(|second| second * SECOND);
    history.catch_ups.push(CatchUp {
        site: 0,
        from: 9 * SECOND,
        behind_entries: 1,
        current,
        ..CatchUp::default()
    });
}

#[test]
fn a_replica_that_lost_its_data_is_sound_once_it_has_rejoined() {
    assert_eq!([22, 20].map(|current_s| stalls(23.0, |history| wipe(history, Some(current_s)))), [0, 1]);
}

#[test]
fn a_replica_that_lost_its_data_must_rejoin_once_it_can() {
    assert_breaks(&[], |history| wipe(history, Some(38)));
    assert_breaks(&[Progress], |history| wipe(history, Some(41)));
    assert_breaks(&[Progress], |history| wipe(history, None));
    for (paused, expected) in [(&[0][..], &[][..]), (&OTHERS, &[]), (&[5, 6], &[Progress])] {
        assert_breaks(expected, |history| {
            wipe(history, Some(41));
            strike(history, Effect::Pause, paused, 20.0..21.0);
        });
    }
    // The log takes 0.5 Mbit/s.
    assert_breaks(&[], |history| {
        wipe(history, Some(41));
        history.run.scenario.network.downlink_mbit_s = Some(0.8);
    });
}
