//! The search: it keeps to its rules, repeats itself, and finds weaknesses that were planted for it.

use std::time::Duration;

use quorumline_lab::scenario::{Effect, Fault, FaultKind, Scenario, Site};
use quorumline_sim::player::Options;
use quorumline_sim::player::search::{Arena, Finds, Search, Trial};

use crate::case::Case;

fn reference() -> Arena {
    Arena { network: Case::at_rate(1.0).scenario.network, span_s: 40.0 }
}

/// Three sites close together and short schedules, which are quick to play.
fn small() -> Arena {
    let network = "sites = ['a', 'b', 'c']\nrtt_ms = [[0, 20, 20], [20, 0, 20], [20, 20, 0]]";
    Arena { network: toml::from_str(network).unwrap(), span_s: 12.0 }
}

fn run(search: &Search, seed: u64, schedules: u64) -> Finds {
    search.run(seed, 1, |played, _| played < schedules)
}

/// Whether a fault strikes a sound replica, or a link between two of them.
fn is_elsewhere(scenario: &Scenario, fault: &Fault, sound: &[Site]) -> bool {
    let strike = fault.strike(&scenario.network, 0);
    strike.sites.iter().any(|site| sound.contains(site))
        || strike.links.iter().any(|(from, to)| sound.contains(from) && sound.contains(to))
}

/// Stands in for a system with two weaknesses. In the graver, each loss of power that is longer than the one
/// before adds to the wait, if a fault elsewhere falls into the last. In the lesser, a slow disk does.
fn made_up_system(scenario: &Scenario, sound: &[Site]) -> Trial {
    let (elsewhere, own): (Vec<_>, Vec<_>) =
        scenario.faults.iter().partition(|fault| is_elsewhere(scenario, fault, sound));
    let losses: Vec<_> = own.iter().filter(|fault| fault.kind == FaultKind::PowerLoss).collect();
    let meets =
        |last: &&&&Fault| elsewhere.iter().any(|it| (0.0..last.for_s).contains(&(it.at_s - last.at_s)));
    let longer = losses.windows(2).filter(|pair| pair[1].for_s > pair[0].for_s).count();
    let graver_s = losses.last().filter(meets).map_or(0.0, |last| last.for_s.min(longer as f64 / 2.0));
    let lesser_s = own.iter().filter_map(|fault| fault.delay_ms).fold(0.0, f64::max) / 10e3;
    Trial { wait_s: graver_s.max(lesser_s), ..Trial::default() }
}

#[test]
fn the_adversary_keeps_to_its_rules_however_much_it_would_gain() {
    let play = |scenario: &Scenario, sound: &[Site]| {
        assert_eq!(sound.len(), 4);
        scenario.validate().unwrap();
        let elsewhere: Vec<_> =
            scenario.faults.iter().filter(|it| is_elsewhere(scenario, it, sound)).collect();
        assert!(elsewhere.len() <= 1, "{elsewhere:?}");
        let lasts_s = elsewhere.first().map_or(0.0, |fault| match fault.effect() {
            Effect::SlowDisk { delay_ms } => fault.for_s + delay_ms / 1e3,
            Effect::Delay { rtt_ms } => fault.for_s + rtt_ms / 2e3,
            Effect::Throttle { mbit_s } => fault.for_s + 0.1 + 1500.0 * 8.0 / (mbit_s * 1e6),
            Effect::Wipe | Effect::Replace | Effect::Rollback { .. } | Effect::Corrupt => panic!("{fault:?}"),
            _ => fault.for_s,
        });
        assert!(lasts_s <= 0.5, "{elsewhere:?}");
        assert!(scenario.duration_s <= 1.5 * 40.0 + 6.0);
        Trial { wait_s: lasts_s * scenario.duration_s, ..Trial::default() }
    };
    let search = Search { arena: reference(), play: &play };
    for find in run(&search, 1, 2000).waits {
        let scenario = find.schedule.scenario(&search.arena);
        assert_eq!(Scenario::parse(&toml::to_string(&scenario).unwrap()).unwrap(), scenario);
    }
}

#[test]
fn a_seed_gives_the_same_search_and_another_seed_differs() {
    let search = Search { arena: reference(), play: &made_up_system };
    assert!(run(&search, 1, 300) == run(&search, 1, 300));
    assert!(run(&search, 1, 300) != run(&search, 2, 300));
}

#[test]
fn the_search_climbs_a_grave_weakness_keeps_a_lesser_one_and_shrinks_both() {
    let search = Search { arena: reference(), play: &made_up_system };
    for seed in 1..=3 {
        let finds = run(&search, seed, 4000).waits;
        for (kind, wait_s, faults_elsewhere) in
            [(FaultKind::PowerLoss, 15.0, 1), (FaultKind::SlowDisk, 2.9, 0)]
        {
            let find = finds.iter().rfind(|find| find.trial.wait_s > wait_s).expect("the weakness is found");
            let schedule = search.shrink(find.clone(), |trial| trial.wait_s > wait_s).schedule;
            let (scenario, sound) = (schedule.scenario(&search.arena), schedule.sound_sites(&search.arena));
            let (elsewhere, own): (Vec<_>, Vec<_>) =
                scenario.faults.iter().partition(|fault| is_elsewhere(&scenario, fault, sound));
            assert_eq!(elsewhere.len(), faults_elsewhere);
            assert!(own.iter().all(|fault| fault.kind == kind), "{own:?}");
        }
    }
}

/// A replica that reboots waits out its grace only if a peer is silent, so this takes two faults that meet.
#[test]
fn the_search_finds_a_long_start_grace_in_the_shipped_replica() {
    let play_with_long_grace = |scenario: &Scenario, sound: &[Site]| {
        let mut scenario = scenario.clone();
        let mut options = Options { scores_reboots: true, ..Options::default() };
        options.settings.start_grace = Duration::from_secs(5);
        for fault in scenario.faults.iter_mut().filter(|fault| fault.kind == FaultKind::Kill) {
            fault.kind = FaultKind::PowerLoss;
        }
        Trial::play(&scenario, sound, &options)
    };
    let search = Search { arena: small(), play: &play_with_long_grace };
    let finds = search.run(1, 1, |played, find| played < 500 && find.trial.wait_s < 4.0);
    let worst = &finds.waits[0];
    assert!(worst.trial.wait_s >= 4.0, "{worst:?}");

    let (scenario, sound) =
        (worst.schedule.scenario(&search.arena), worst.schedule.sound_sites(&search.arena));
    let replayed = Scenario::parse(&toml::to_string(&scenario).unwrap()).unwrap();
    assert_eq!(play_with_long_grace(&replayed, sound), worst.trial);
    for hides_reboots in [false, true] {
        let as_shipped = Trial::play(&replayed, sound, &Options { hides_reboots, ..Options::default() });
        assert!(as_shipped.wait_s < 3.0, "{as_shipped:?}");
    }
}

#[test]
fn a_panic_in_a_run_is_a_find() {
    // No chance can be 2, so the first datagram that a replica reads ends the run in a panic.
    let options = Options { message_loss: 2.0, ..Options::default() };
    let search = Search { arena: small(), play: &|scenario, sound| Trial::play(scenario, sound, &options) };
    let names: Vec<_> = run(&search, 1, 3).breaches.into_keys().collect();
    assert!(matches!(&names[..], [name] if name.starts_with("crash-")), "{names:?}");
}
