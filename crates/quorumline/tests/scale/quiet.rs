//! One of three replicas is down for long, and the log has nothing but keep-alives. So no entry ever causes a trim.

use std::path::Path;
use std::time::{Duration, Instant};

use futures::future::join_all;
use quorumline_client::{Append, Consistency, LeaseId};
use tokio::time::sleep;

use crate::harness::Cluster;
use crate::leases::{TTL, key_count};
use crate::site::{Usage, size};

const LEASES: i64 = 60;
const INTERVAL: Duration = Duration::from_millis(600);
const PARTS: u32 = 6;

fn bytes_in(path: &Path) -> u64 {
    match path.read_dir() {
        Ok(entries) => entries.flatten().map(|entry| bytes_in(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}

/// The most memory and disk that a running replica has in this time, in MiB.
async fn peaks(cluster: &Cluster, time: Duration) -> (u64, u64) {
    let (began, mut memory, mut disk) = (Instant::now(), 0, 0);
    while began.elapsed() < time {
        for index in cluster.running() {
            memory = memory.max(Usage::of(cluster.process_id(index)).own_mib);
            disk = disk.max(bytes_in(&cluster.data(index)) >> 20);
        }
        sleep(INTERVAL).await;
    }
    (memory, disk)
}

#[tokio::test(flavor = "multi_thread")]
async fn leases_outlast_a_long_absence_of_one_replica_which_then_catches_up() {
    let (time, mut cluster) = (Duration::from_secs(size(3) as u64), Cluster::start_secure(3).await);
    let (client, leases) = (cluster.client(), Vec::from_iter((1..=LEASES).map(LeaseId)));
    for lease in &leases {
        client.grant_as(*lease, TTL).await.unwrap();
        client.append(Append::new().put_granted(format!("crowd/{}", lease.0), "up", *lease)).await.unwrap();
    }
    cluster.kill(&[0]);
    let renew = async |lease: &LeaseId| {
        sleep(INTERVAL * lease.0 as u32 / LEASES as u32).await;
        loop {
            assert_eq!(client.keep_alive(&[*lease]).await, Ok(vec![Some(TTL)]), "a lease ended early");
            sleep(INTERVAL).await;
        }
    };
    let absence = async {
        let (mut memory, mut disk) = (Vec::new(), Vec::new());
        for _ in 0..PARTS {
            let peaks = peaks(&cluster, time / PARTS).await;
            eprintln!("{} MiB of memory, {} of disk", peaks.0, peaks.1);
            memory.push(peaks.0);
            disk.push(peaks.1);
        }
        cluster.spawn(0);
        let (began, returned) = (Instant::now(), cluster.client_of(0));
        returned.get("any", Consistency::Linearizable).await.unwrap();
        let current = began.elapsed();
        assert_eq!(key_count(&returned).await, LEASES as u64);
        println!(
            "{} s with a replica down. The others' most in each sixth, in MiB: memory {memory:?}, disk {disk:?}. It was current \
             {current:.1?} after its start",
            time.as_secs()
        );
    };
    tokio::select! {
        _ = join_all(leases.iter().map(renew)) => {}
        () = absence => {}
    }
}
