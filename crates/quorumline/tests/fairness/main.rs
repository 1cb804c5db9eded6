//! One caller attacks the client port of a replica, and then of a follower. Meanwhile an honest service's calls
//! must succeed at the first attempt, root and `/livez` must get in, and memory must stay under 1 GiB.
//!
//! Nothing here asserts how long a call takes. To see that, run the measurement:
//!
//!     cargo bench -p quorumline --bench fairness

#[path = "../harness/mod.rs"]
mod harness;
#[allow(dead_code)]
#[path = "../followers/process.rs"]
mod process;

mod attacks;
mod forwarding;
mod handshakes;
mod memory;
mod site;
mod subscribers;
mod watchers;

use std::time::{Duration, Instant};

use quorumline_api::cluster_client::ClusterClient;
use quorumline_api::log_client::LogClient;
use quorumline_api::*;
use quorumline_client::Append;
use tonic::transport::Channel;

use self::attacks::Attack;
use self::harness::{Cluster, PATIENCE};
use self::site::{Site, get, peak_mib, put};

async fn withstand(attack: Attack, put_bytes: usize) {
    let site = Site::start().await;
    for (name, address, process_id) in site.ports() {
        let mut honest = LogClient::new(site.connect("honest", address).await);
        let _attack = attack.start(site.cluster.dir(), address).await;
        let rounds = async {
            for _ in 0..20 {
                honest.append(put("honest/k", put_bytes)).await.expect(name);
                for stale in [true, false] {
                    assert!(honest.get(get(stale)).await.expect(name).get_ref().entry.is_some());
                }
                assert_eq!(site.curl(address, "/livez", false).await, "200", "/livez at the {name}");
                assert_eq!(site.curl(address, "/v1/log?limit=1", true).await, "200", "root at the {name}");
                assert!(peak_mib(process_id) < 1024, "the {name} took {} MiB", peak_mib(process_id));
            }
        };
        tokio::time::timeout(PATIENCE, rounds).await.unwrap_or_else(|_| panic!("the {name} does not answer"));
    }
}

#[tokio::test]
async fn requests_that_no_handler_reads_hold_bounded_memory() {
    withstand(Attack::UnreadReflection, 500_000).await;
}

#[tokio::test]
async fn many_small_connections_cannot_push_out_a_larger_honest_one() {
    withstand(Attack::IdleStreams, 500_000).await;
}

#[tokio::test]
async fn a_service_that_takes_every_connection_locks_nobody_out() {
    withstand(Attack::BusyConnections, 500_000).await;
}

#[tokio::test]
async fn reads_that_wait_for_ever_leave_room_for_the_reads_of_others() {
    withstand(Attack::UnreachablePositions, 500_000).await;
}

#[tokio::test]
async fn a_flood_of_listings_leaves_the_store_to_others_too() {
    withstand(Attack::PipelinedListings, 500_000).await;
}

#[tokio::test]
async fn a_flood_of_appends_leaves_room_for_others_at_a_follower_too() {
    withstand(Attack::ManyAppends, 50_000).await;
}

/// Each barrier is a message that every replica must answer.
#[tokio::test]
async fn a_caller_without_the_right_cannot_keep_the_cluster_busy_with_barriers() {
    let site = Site::start().await;
    let channel = site.connect("nobody", site.cluster.address(0)).await;
    let barriers = async || site.cluster.status(0).await.unwrap().waits;
    // The follower asks for barriers of its own.
    site.follower.signal(nix::sys::signal::Signal::SIGSTOP);
    let (began, before) = (Instant::now(), barriers().await);
    let ask = async |caller: usize| {
        let (mut cluster, mut log) = (ClusterClient::new(channel.clone()), LogClient::new(channel.clone()));
        tokio::time::sleep(Duration::from_millis(7 * caller as u64)).await;
        let refusals = [
            cluster.members(MembersRequest {}).await.err(),
            cluster.backup(BackupRequest::default()).await.err(),
            log.get(get(false)).await.err(),
            log.subscribe(SubscribeRequest::default()).await.err(),
        ];
        assert_eq!(
            refusals.map(|status| status.map(|status| Error::from(status).code())),
            [Some(Code::Denied); 4]
        );
    };
    futures::future::join_all((0..100).map(ask)).await;
    let (count, seconds) = (barriers().await - before, began.elapsed().as_secs_f64());
    assert!(count as f64 <= 5.0 + 10.0 * seconds, "{count} barriers in {seconds} s");
}
