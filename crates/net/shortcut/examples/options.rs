//! Prints how long calls take one way on a lossy path with a round trip of 80 ms, for each way to carry them.

#[path = "../tests/paths/world.rs"]
mod world;

use std::time::Duration;

use self::world::{SECOND, World, lossy, quantile_ms};

/// The delays of the calls, and the bytes on the wire for each byte written.
fn play(seed: u64, calls_per_s: f64, loss: f64, has_shortcut: bool) -> (Vec<Duration>, f64) {
    let mut world = World::new(seed, lossy(loss), has_shortcut);
    world.make_calls(calls_per_s, 60 * SECOND);
    world.run_for(3600 * SECOND);
    (world.delays[0].clone(), world.wire_bytes() as f64 / world.written[0] as f64)
}

fn main() {
    println!(
        "p99 / p99.9 in ms (bytes)\n| loss | calls a second | TCP | four TCPs in turn | a copy on each of two TCPs | shortcut |"
    );
    for (loss, rate) in
        [0.001, 0.01, 0.05].into_iter().flat_map(|loss| [12.0, 125.0, 500.0, 4000.0].map(|rate| (loss, rate)))
    {
        let [tcp, other] = [1, 2].map(|seed| play(seed, rate, loss, false));
        let both = (tcp.0.iter().zip(&other.0).map(|(a, b)| *a.min(b)).collect(), tcp.1 + other.1);
        let options = [tcp, play(1, rate / 4.0, loss, false), both, play(1, rate, loss, true)];
        let cells = options.map(|(delays, bytes)| {
            format!("{} / {} ({bytes:.2})", quantile_ms(&delays, 0.99), quantile_ms(&delays, 0.999))
        });
        println!("| {}% | {rate} | {} |", loss * 100.0, cells.join(" | "));
    }
}
