use quorumline_service_sim::{Tally, simulate};

/// Each of these happens several times in a seed, but for the last two.
const EXPECTED: [&str; 11] = [
    "a lease ends within half a second of its promise",
    "a lock is held",
    "a call for a lock is given up",
    "a call to unlock is given up",
    "a rollback changes keys",
    "a rollback changes an object's chunks",
    "a rollback is overtaken",
    "an upload is published",
    "an object is downloaded",
    "an upload is overtaken",
    "an upload is published after its client has left",
];

fn sweep(first: u64) {
    let mut sum = Tally::new();
    for seed in first..first + 75 {
        println!("seed {seed}");
        sum.extend(simulate(seed));
    }
    EXPECTED.iter().for_each(|what| assert!(sum.contains_key(what), "in no seed {what}"));
}

#[test]
fn the_service_keeps_its_promises_under_faults() {
    std::thread::scope(|scope| (0..4).for_each(|part| _ = scope.spawn(move || sweep(part * 1000))));
}
