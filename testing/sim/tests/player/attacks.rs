//! Attacks by a minority, most of which the search found. Each bounds the longest wait at the four sound sites.

use quorumline_lab::scenario::Scenario;
use quorumline_sim::player::Options;
use quorumline_sim::player::search::Trial;

/// Plays a file of `scenarios/attacks`, whose header names the sound sites.
#[track_caller]
fn expect_attack(name: &str, limit_s: f64) {
    let path = format!("{}/../../scenarios/attacks/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let text = std::fs::read_to_string(path).unwrap();
    let sound = text.lines().find_map(|line| line.strip_prefix("# The sound sites are ")).unwrap();
    expect(&Scenario::parse(&text).unwrap(), sound, limit_s);
}

/// Checks that every promise is kept, and that nobody waits longer than the limit at a site that `sound` mentions.
#[track_caller]
fn expect(scenario: &Scenario, sound: &str, limit_s: f64) {
    let sites = &scenario.network.sites;
    let sound: Vec<_> = (0..sites.len()).filter(|site| sound.contains(&sites[*site])).collect();
    assert_eq!(sound.len(), scenario.network.majority());
    let cuts_power = scenario.faults.iter().any(|fault| fault.effect().cuts_power());
    for hides_reboots in [false].into_iter().chain(cuts_power.then_some(true)) {
        let trial = Trial::play(scenario, &sound, &Options { hides_reboots, ..Options::default() });
        println!("{:<44} max {:.2}  limit {limit_s:.2} s", scenario.name, trial.wait_s);
        assert!(trial.wait_s <= limit_s && trial.breaches.is_empty(), "{trial:?}");
    }
}

#[test]
fn three_that_stutter_do_not_teach_the_others_to_wait() {
    let mut scenario = Scenario::parse(include_str!("../../../../scenarios/stutter.toml")).unwrap();
    let load = &mut scenario.load;
    (load.rate, load.clients, load.subscribers) = (vec![(0.0, 30.0)], 14, 0);
    (load.linearizable_reads_per_s, load.stale_reads_per_s) = (0.0, 0.0);
    // The last pause is over by then.
    scenario.duration_s = 66.0;
    expect(&scenario, "iad, sjc, lhr, fra", 1.0);
}

#[test]
fn three_deaf_first_proposers_cost_one_timeout() {
    expect_attack("deaf-three", 1.5);
}

#[test]
fn three_deaf_first_proposers_do_not_delay_a_restart_of_the_others() {
    expect_attack("deaf-three-then-power-loss", 2.5);
}

#[test]
fn heirs_that_hold_the_batches_get_only_a_short_turn() {
    expect_attack("deaf-in-turn", 2.0);
}

#[test]
fn a_slot_that_turns_out_void_does_not_pay_the_first_proposers_debt() {
    expect_attack("starved-three", 2.5);
}

#[test]
fn no_first_proposer_owes_the_batches_of_a_removed_member() {
    expect_attack("replaced-three", 1.0);
}

#[test]
fn deaf_neighbours_that_have_stuttered_do_not_delay_a_fetch() {
    expect_attack("deaf-neighbours", 2.0);
}

#[test]
fn three_whose_packets_are_late_do_not_delay_a_restart_of_the_others() {
    expect_attack("restart-with-delayed-three", 3.0);
}

/// The links stay thin for longer than the wait after a reboot, which the limit leaves out. What remains is the known
/// issue of the next test.
#[test]
fn three_thin_replicas_delay_a_reboot_of_the_others_only_by_its_wait() {
    let text = include_str!("../../../../scenarios/attacks/thin-neighbours-hold-the-batches.toml");
    let mut scenario = Scenario::parse(text).unwrap();
    scenario.duration_s += 7.0;
    scenario.faults.iter_mut().filter(|fault| fault.kind.takes_links()).for_each(|fault| fault.for_s += 7.0);
    expect(&scenario, "sjc, gru, sin, syd", 4.0);
}

/// About one seed in four misses the limit, and which ones changes with the code. So it looks for one, from the scenario's own on.
/// That seed and twelve more must keep every promise, however early one is slow.
#[test]
#[should_panic(expected = "known issue: a restart beside three thin replicas")]
fn a_restart_beside_three_thin_replicas_takes_under_three_seconds_with_any_seed() {
    let text = include_str!("../../../../scenarios/attacks/thin-neighbours-hold-the-batches.toml");
    let mut scenario = Scenario::parse(text).unwrap();
    let sound = ["sjc", "gru", "sin", "syd"].map(|site| scenario.network.site(site).unwrap());
    let mut longest_s = 0.0_f64;
    for (index, seed) in [scenario.seed].into_iter().chain(1..=100).enumerate() {
        scenario.seed = seed;
        let options = Options { hides_reboots: true, ..Options::default() };
        let Trial { wait_s, breaches, .. } = Trial::play(&scenario, &sound, &options);
        assert!(breaches.is_empty(), "seed {seed}: {breaches:?}");
        println!("seed {seed}: {wait_s:.2} s");
        assert!(wait_s <= 6.0, "seed {seed} took {wait_s} s");
        longest_s = longest_s.max(wait_s);
        if index >= 12 {
            assert!(longest_s <= 3.0, "known issue: a restart beside three thin replicas took {longest_s} s");
        }
    }
}
