//! Prints how a subscription behaves on many simulated paths, with and without pacing.
//!
//!     cargo run --release -p quorumline-feed --example paths

#[allow(dead_code, reason = "the tests use more of the model")]
#[path = "../tests/paths/path.rs"]
mod path;

use path::Path;

fn main() {
    let mut paths = Vec::new();
    for link in [20.0, 60.0, 1000.0] {
        paths.extend([20.0, 90.0, 200.0, 300.0].map(|round_trip| ("", Path::new(link, round_trip))));
    }
    let (thin, middling, wide) = (Path::new(20.0, 90.0), Path::new(60.0, 90.0), Path::new(1000.0, 200.0));
    paths.extend([
        ("local", Path::new(10_000.0, 0.2)),
        ("thin", Path { datagrams_mbit_s: 1.0, ..Path::new(2.0, 90.0) }),
        ("full", Path { datagrams_mbit_s: 18.0, ..Path::new(20.0, 20.0) }),
        ("backlog", Path { backlog_s: 10.0, ..middling.clone() }),
        ("backlog", Path { backlog_s: 10.0, ..Path::new(60.0, 200.0) }),
        ("backlog", Path { backlog_s: 60.0, ..wide.clone() }),
        ("stall", Path { stall_s: 5.0..8.0, ..wide.clone() }),
        ("eight", Path { subscribers: 8, ..thin.clone() }),
        ("eight", Path { subscribers: 8, ..middling.clone() }),
        ("foreign", Path { foreign_s: -1.0..30.0, ..Path::new(60.0, 20.0) }),
        ("foreign", Path { foreign_s: -1.0..30.0, ..middling.clone() }),
        ("foreign", Path { foreign_s: -1.0..30.0, ..Path::new(60.0, 200.0) }),
        ("joins", Path { foreign_s: 5.0..30.0, ..middling.clone() }),
        ("surge", Path { surge_s: 10.0..20.0, ..thin.clone() }),
        ("surge", Path { surge_s: 10.0..20.0, ..Path::new(20.0, 200.0) }),
        ("surge", Path { surge_s: 10.0..20.0, ..Path::new(20.0, 20.0) }),
        ("surge 9", Path { surge_s: 10.0..20.0, datagrams_mbit_s: 9.3, ..thin.clone() }),
        ("detour", Path { detour_s: 10.0..30.0, ..Path::new(1000.0, 90.0) }),
        ("detour", Path { detour_s: 10.0..13.0, ..thin.clone() }),
        ("loss .01", Path { loss_percent: 0.01, ..Path::new(1000.0, 90.0) }),
        ("loss .1", Path { loss_percent: 0.1, ..Path::new(1000.0, 90.0) }),
        ("loss 1", Path { loss_percent: 1.0, ..Path::new(1000.0, 90.0) }),
        ("64 KB", Path { entry_bytes: 64 << 10, ..middling.clone() }),
        ("64 KB", Path { entry_bytes: 64 << 10, ..wide.clone() }),
        ("1 MiB", Path { entry_bytes: 1 << 20, ..middling }),
        ("1 MiB", Path { entry_bytes: 1 << 20, ..wide }),
    ]);
    println!(
        "case, link, round trip: paced | unpaced (Mbit/s in 1-2, 2-3 and 5-30 s; queue p99 and worst; heartbeat p99; lag p99)"
    );
    for (name, path) in paths {
        print!("{name:8} {:5} {:3}", path.link_mbit_s, path.round_trip_ms);
        for is_paced in [true, false] {
            let run = Path { is_paced, ..path.clone() }.run();
            let total = |from, to| (0..path.subscribers).map(|it| run.mbit_s(it, from..to)).sum::<f64>();
            print!(
                " | {:5.1} {:5.1} {:5.1}  q {:3.0} {:3.0}  p {:5.0}  lag {:5.0}  acks/s {:3}",
                total(1.0, 2.0),
                total(2.0, 3.0),
                total(5.0, 30.0),
                run.queue_ms(0.99, 0.0..30.0),
                run.queue_ms(1.0, 0.0..30.0),
                run.heartbeat_ms(0.99, 0.0..30.0),
                run.lag_ms(0.99, 15.0..30.0),
                run.acks / 30,
            );
        }
        println!();
    }
}
