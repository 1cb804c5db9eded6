//! The simulator's runs that every change must pass.

use std::num::NonZero;
use std::ops::Range;
use std::thread;
use std::time::Duration;

use quorumline_replica::consensus::{Mode, Settings};
use quorumline_sim::{Detail, Fault, Plan, Run, Shape, Tally, simulate, sweep};
use quorumline_store::Limits;

fn keeps_every_promise(plans: impl Iterator<Item = Plan> + Send) -> Tally {
    let sweep = sweep(plans, thread::available_parallelism().map_or(1, NonZero::get), 1);
    assert_eq!(
        sweep.failed, [0; 0],
        "these seeds failed; `cargo xtask sim --seed N` replays an unaltered one"
    );
    sweep.tally
}

/// Seven replicas in each mode, on a plain network, under whatever load the seed picks.
fn calm(seed: u64) -> Plan {
    let plan = Plan::plain(seed);
    let mode = if seed.is_multiple_of(2) { Mode::Hedged } else { Mode::Symmetric };
    let settings = Settings { mode, ..Settings::default() };
    Plan {
        replicas: 7,
        settings,
        faults: Vec::new(),
        loss: 0.0,
        jitter: Duration::ZERO,
        shape: Shape::Mesh,
        ..plan
    }
}

#[test]
fn two_thousand_seeds_keep_every_promise() {
    let tally = keeps_every_promise((0..2_000).map(Plan::from_seed));
    let rare = [
        "abandons its catch-up",
        "answers a read",
        "answers ahead of its store",
        "discards its WAL",
        "finds its copy damaged",
        "finds its store damaged",
        "has a disk that fails its syncs",
        "has backfilled",
        "has caught up",
        "hears a member whose removal it has missed",
        "installs a snapshot",
        "gains prefixes",
        "is ambushed",
        "is fed by a follower",
        "is left behind by a move",
        "is moved",
        "is moved and vouched for",
        "is rolled back",
        "is rolled back after a power loss",
        "is whole again",
        "is wiped",
        "joins",
        "misbehaves",
        "passes a barrier by copying",
        "stops for its disk",
    ];
    for what in rare {
        assert!(tally.get(what).is_some_and(|count| *count >= 50), "too seldom: a replica {what}; {tally:?}");
    }
}

#[test]
fn laggers_that_are_needed_vote_and_become_current_under_load() {
    let tally = keeps_every_promise((6_500..6_510).map(Plan::from_seed));
    for what in ["is cut off for a shift", "is down for a shift", "needs laggers for a majority"] {
        assert!(tally.get(what).is_some_and(|count| *count >= 3), "too seldom: a replica {what}; {tally:?}");
    }
}

#[test]
fn old_and_moved_volumes_need_no_witness_and_no_grace() {
    let tally = keeps_every_promise((2_000..2_200).map(Plan::from_seed).map(Plan::with_old_disks));
    let rollbacks = tally["is rolled back"] + tally["is rolled back after a power loss"];
    assert!(rollbacks >= 50 && tally["is moved"] >= 50, "{tally:?}");
    assert!(tally["is rolled back after a power loss"] >= 20, "{tally:?}");
}

#[test]
fn a_move_of_a_majority_ends_the_leases_only_if_it_is_a_loss() {
    let with_moves =
        |plan| Plan { faults: vec![Fault::MoveMajority, Fault::MoveMajority, Fault::Partition], ..plan };
    let [clean, lossy] = [0, 1]
        .map(|odd| keeps_every_promise((0..40).map(|it| with_moves(Plan::from_seed(3_000 + 2 * it + odd)))));
    assert!(
        clean["is moved and vouched for"] >= 20 && !clean.contains_key("deletes leased keys after a loss")
    );
    assert!(lossy["deletes leased keys after a loss"] >= 5, "{lossy:?}");
}

#[test]
fn machines_that_are_restored_from_images_lose_nothing_if_the_wait_is_endless() {
    let tally = keeps_every_promise((6_000..6_200).map(Plan::from_seed));
    for what in ["is restored from an image", "is restored under the default grace", "returns as a witness"] {
        assert!(tally.get(what).is_some_and(|count| *count >= 50), "too seldom: a replica {what}; {tally:?}");
    }
}

#[test]
fn replicas_of_two_releases_keep_every_promise_and_finish_their_upgrade() {
    let tally = keeps_every_promise((3_000..3_150).map(Plan::from_seed).map(Plan::with_mixed_releases));
    for what in [
        "returns to the old release",
        "stops at a raise",
        "is raised amid faults",
        "is raised after the faults",
    ] {
        assert!(tally.get(what).is_some_and(|count| *count >= 5), "too seldom: a replica {what}; {tally:?}");
    }
}

#[test]
fn no_strategy_can_fork_the_log_or_stall_a_majority() {
    let tally = keeps_every_promise((9_000..9_300).map(Plan::from_seed));
    for what in ["plays no strategy", "plays a random strategy", "plays a spiteful strategy"] {
        assert!(
            tally.get(what).is_some_and(|count| *count >= 200),
            "too seldom: a replica {what}; {tally:?}"
        );
    }
}

#[test]
fn no_tenant_overfills_a_small_disk_and_deletes_bring_writes_back() {
    let tally = keeps_every_promise((8_000..8_100).map(Plan::from_seed));
    let expected = [
        "deletes with a bare majority",
        "denies a request",
        "discards its store",
        "has no room for a transfer",
        "says that the disks are full",
        "shares its disk",
    ];
    for what in expected {
        assert!(tally.get(what).is_some_and(|count| *count >= 5), "too seldom: a replica {what}; {tally:?}");
    }
}

#[test]
fn no_disk_from_a_copy_of_the_cluster_passes_for_ours_or_costs_a_vote() {
    let mut tally = keeps_every_promise((7_000..7_200).map(Plan::from_seed));
    let mut later_seeds = (7_300..7_500).step_by(25);
    for what in [
        "starts on a twin's disk that is ahead",
        "starts on a twin's disk that is behind",
        "starts on a twin's disk that has applied nothing of its own",
        "stops as forked",
    ] {
        // About one seed in twenty has a twin that is ahead, so more are played until each count is reached.
        while tally.get(what).is_none_or(|count| *count < 10) {
            let first =
                later_seeds.next().unwrap_or_else(|| panic!("too seldom: a replica {what}; {tally:?}"));
            for (what, count) in keeps_every_promise((first..first + 25).map(Plan::from_seed)) {
                *tally.entry(what).or_default() += count;
            }
        }
    }
}

/// A stall seldom lasts until the copy's disks arrive, so here there are many.
#[test]
fn no_disk_from_a_copy_stands_in_for_a_stalled_wal() {
    let tally = keeps_every_promise((7_200..7_300).map(Plan::from_seed).map(|plan| {
        let plan = plan.at_round_trip(Duration::from_millis(100));
        let faults = vec![Fault::SlowDisk];
        Plan { replicas: 5, faults, fault_gap: 2 * plan.pace(), has_failed_sync: false, loss: 0.0, ..plan }
    }));
    let count = tally.get("has a stalled WAL as a twin's disk starts");
    println!("a WAL was stalled {count:?} times");
    assert!(count.is_some_and(|count| *count >= 3), "too seldom: {tally:?}");
}

#[test]
fn no_disk_from_a_copy_that_only_settled_its_open_slots_passes_for_ours() {
    // With every replica proposing and no fault in the way, the two clusters often settle an open slot differently.
    let split = |plan: Plan| {
        let plan = plan.at_round_trip(Duration::from_millis(10));
        let settings = Settings { mode: Mode::Symmetric, ..plan.settings };
        let (request_gap, value_bytes_max) = (plan.pace() / 5, 100);
        Plan {
            replicas: 3,
            settings,
            faults: Vec::new(),
            has_failed_sync: false,
            request_gap,
            value_bytes_max,
            ..plan
        }
    };
    let brief = (7_900..7_950).map(Plan::from_seed).map(split);
    let tally = keeps_every_promise((7_500..7_600).map(Plan::from_seed).chain(brief));
    for what in [
        "starts on a twin's disk that has only settled the open slots",
        "gives up data that nobody can check",
    ] {
        assert!(tally.get(what).is_some_and(|count| *count >= 10), "too seldom: a replica {what}; {tally:?}");
    }
}

#[test]
fn every_size_from_one_to_thirteen_survives_crashes_and_cuts() {
    keeps_every_promise((1..=13).map(|replicas| Plan {
        replicas,
        faults: vec![Fault::Crash, Fault::Blackout, Fault::Cut],
        round_trip: Duration::from_millis(10),
        chaos: Duration::from_secs(1),
        ..calm(replicas.into())
    }));
}

#[test]
fn it_commits_with_every_delay_at_zero() {
    let zero = Duration::ZERO;
    keeps_every_promise((0..4).map(calm).map(|plan| Plan {
        settings: Settings { slot_spacing: zero, hedging_delay: zero, start_grace: zero, ..plan.settings },
        round_trip: Duration::from_millis(300),
        chaos: Duration::from_secs(2),
        ..plan
    }));
}

#[test]
fn it_commits_on_a_network_a_hundred_times_slower() {
    let round_trip = 100 * Duration::from_millis(300);
    keeps_every_promise((0..2).map(calm).map(|plan| Plan {
        round_trip,
        request_gap: round_trip / 4,
        checkpoint_interval: Duration::from_secs(1),
        fault_gap: round_trip,
        chaos: 5 * round_trip,
        ..plan
    }));
}

#[test]
fn four_of_seven_commit_as_a_star_or_a_chain() {
    keeps_every_promise((0..40).map(calm).map(|plan| Plan {
        shape: if plan.seed < 20 { Shape::Star } else { Shape::Chain },
        faults: vec![Fault::Crash, Fault::Partition],
        ..plan.at_round_trip(Duration::from_millis(10))
    }));
}

#[test]
fn catch_ups_converge_under_full_load_with_a_kibibyte_retained() {
    let tally = keeps_every_promise((0..100).map(Plan::plain).map(|plan| {
        let Limits { reply_bytes, requests_max, .. } = Limits::new(0);
        Plan {
            settings: Settings { history_bytes: Settings::default().history_bytes, ..plan.settings },
            store: Limits { reply_bytes, requests_max, ..Limits::tiny() },
            request_gap: plan.pace() / 20,
            faults: vec![Fault::Crash, Fault::Wipe, Fault::Members],
            ..plan
        }
    }));
    assert!(tally["has caught up"] >= 100, "{tally:?}");
}

/// With so short a history, a replica that is away for a moment must copy, and has slots in its WAL alone by the time it is done.
#[test]
fn spilled_ranges_keep_every_promise() {
    let plan = |seed| {
        let plan = Plan::plain(seed).at_round_trip(Duration::from_millis(100));
        Plan {
            replicas: [3, 3, 5][seed as usize % 3],
            settings: Settings { history_bytes: 20 << 10, ..plan.settings },
            store: Limits { retained_bytes: 1 << 20, ..Limits::tiny() },
            loss: plan.loss.min(0.05),
            checkpoint_interval: plan.pace() / 2,
            request_gap: plan.pace() / 5,
            value_bytes_max: 2_000,
            faults: vec![Fault::Crash, Fault::Crash, Fault::Blackout, Fault::Cut, Fault::Partition],
            fault_gap: plan.pace() * 10,
            chaos: plan.pace() * 200,
            ..plan
        }
    };
    // Most seeds read none and a few read dozens, so the count of any ten is luck. More are played until it is reached.
    let mut reads = 0;
    let has_read_enough = (0..10).any(|tens| {
        let tally = keeps_every_promise((10 * tens..10 * tens + 10).map(plan));
        reads += tally.get("reads spilled slots back").unwrap_or(&0);
        reads >= 100
    });
    assert!(has_read_enough, "only {reads} spilled ranges were read back");
}

#[test]
fn the_wal_stays_small_however_much_passes_through_it() {
    for seed in 0..3 {
        let plan = calm(seed).at_round_trip(Duration::from_millis(10));
        let plan = Plan {
            replicas: 3,
            settings: Settings { history_bytes: 20 << 10, ..plan.settings },
            faults: vec![Fault::Crash, Fault::Cut, Fault::Wipe, Fault::Members],
            fault_gap: Duration::from_secs(1),
            checkpoint_interval: Duration::from_millis(50),
            request_gap: Duration::from_millis(10),
            value_bytes_max: 2_000,
            chaos: Duration::from_secs(60),
            ..plan
        };
        let Run { tally, wal_bytes_max, .. } = simulate(plan, Detail::Nothing);
        println!("seed {seed}: at most {wal_bytes_max} bytes, for {} commands", tally["answers"]);
        assert!(tally["answers"] > 3_000 && wal_bytes_max < 1 << 20);
    }
}

/// The plan of a seed that was found before every seed failed a sync.
fn as_found(plan: Plan) -> Plan {
    Plan { has_failed_sync: false, ..plan }
}

/// This seed's last voter skipped entries that its removed peer had trimmed, and waited for them for ever.
#[test]
fn a_hole_older_than_retention_goes_without_a_peer_to_say_so() {
    keeps_every_promise([21_831_689].into_iter().map(Plan::from_seed).map(as_found));
}

#[test]
fn a_seed_replays_exactly() {
    let run = |seed| simulate(Plan::from_seed(seed), Detail::Nothing);
    for seed in 2..22 {
        assert_eq!(run(seed), run(seed), "seed {seed}");
    }
    assert_ne!(run(2).digest, run(3).digest);
}

#[test]
fn a_run_that_cannot_commit_is_reported() {
    let hopeless = Plan { replicas: 3, sync_time: Duration::from_secs(1 << 30), ..calm(0) };
    assert_eq!(sweep([hopeless].into_iter(), 1, 1).failed, [0]);
}

/// On these networks jitter was once taken for a queue, and late packets for an overflow. At the low rate that
/// followed, statuses and their repairs left no room for batches.
#[test]
fn batches_get_through_heavy_loss_and_jitter() {
    let variants = |like, seeds: Range<u64>| seeds.map(move |seed| Plan { seed, ..Plan::from_seed(like) });
    keeps_every_promise(variants(1940, 0..48).chain(variants(862, 860..868)));
}

/// These replay whole seeds, since their causes are not traced. A change of the code can make one pass by chance.
fn does_not_stall(plan: Plan) {
    let failed = sweep([as_found(plan)].into_iter(), 1, 1).failed;
    assert!(failed.is_empty(), "a seed stalls");
}

/// When this stalled, the simulator itself was keeping that replica from hearing any other.
#[test]
fn a_replica_that_listens_only_to_a_removed_member_catches_up() {
    does_not_stall(Plan::from_seed(97_052_938));
}

/// It stopped stalling when the rules of leases changed, which is probably chance.
#[test]
fn a_lagger_in_a_symmetric_star_becomes_current_under_load() {
    does_not_stall(Plan::from_seed(97_056_643));
}

/// In one of these, a replica that had yet to apply a removal once found no witness for its only peer.
#[test]
fn no_other_history_of_the_world_with_the_removed_member_stalls() {
    let mut world = Plan::from_seed(97_052_938);
    world.faults.retain(|fault| ![Fault::MoveVolume, Fault::MoveMajority].contains(fault));
    let variants = (0..300).map(|seed| Plan { seed, ..world.clone() });
    assert!(sweep(variants, 4, 1).failed.is_empty(), "a history stalls");
}

/// It stopped stalling when the WAL's recovery changed, which is probably chance.
#[test]
fn three_small_full_disks_delete_their_keys_in_time() {
    does_not_stall(Plan::from_seed(98_008_384).with_old_disks());
}

/// About one history in 180 stalled, when a batch of deletes that fitted the disk was refused for exceeding its lane's share.
#[test]
fn three_small_full_disks_recover_in_every_history() {
    let world = as_found(Plan::from_seed(98_008_384).with_old_disks());
    let histories = (66..1066).map(|seed| Plan { seed, ..world.clone() });
    assert_eq!(sweep(histories, 4, 1).failed, [0; 0], "full disks do not recover");
}

/// These replay whole seeds, so a change of the code can make one pass by chance.
#[test]
fn seeds_that_once_could_not_delete_every_key_can() {
    keeps_every_promise([18_047, 18_093, 18_102, 18_150].into_iter().map(Plan::from_seed));
}
