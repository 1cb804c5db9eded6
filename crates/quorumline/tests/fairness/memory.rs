//! Attacks on memory that no single bound stops, and on a follower's pace.

use futures::future::join_all;
use futures::{StreamExt, stream};
use nix::sys::signal::Signal;

use super::harness::eventually;
use super::subscribers::Shape;
use super::*;

/// The replica gets a low limit, so that a few seconds of attack would pass it.
#[tokio::test(flavor = "multi_thread")]
async fn the_port_gets_only_the_memory_that_the_rest_of_the_replica_leaves() {
    const LIMIT_MIB: usize = 384;
    let site =
        Site::of(Cluster::found(1, &["init"]).with("memory", "limit_bytes", (LIMIT_MIB << 20) as i64)).await;
    let (root, address) = (site.cluster.client(), site.cluster.address(0));
    let lease = root.acquire("lease", "", Duration::from_secs(3600)).await.unwrap();
    for batch in 0..30 {
        let keys = (0..1000).map(|index| format!("{batch:1000}{index:4}"));
        let writes = keys.map(|key| Write { key, lease: lease.token, ..Write::default() }).collect();
        let mut log = LogClient::new(root.channel().await.unwrap());
        log.append(AppendRequest { writes, ..AppendRequest::default() }).await.unwrap();
    }
    let mut honest = LogClient::new(site.connect("honest", address).await);
    let _subscriptions = Shape::TinyEntries.start(&site, address).await;
    let _listings = Attack::PipelinedListings.start(site.cluster.dir(), address).await;
    for _ in 0..20 {
        honest.append(put("honest/k", 500_000)).await.unwrap();
    }
    let peak = peak_mib(site.cluster.process_id(0));
    assert!(peak < LIMIT_MIB, "the replica took {peak} MiB");
}

/// Without a majority no barrier passes, so a replica cannot confirm that these are denied.
#[tokio::test(flavor = "multi_thread")]
async fn denied_appends_do_not_pile_up_behind_a_barrier() {
    let site = Site::of(Cluster::found(3, &["init"])).await;
    site.follower.signal(Signal::SIGSTOP);
    let log = LogClient::new(site.connect("nobody", site.cluster.address(0)).await);
    [1, 2].into_iter().for_each(|index| site.cluster.pause(index));
    let send =
        async |_| log.clone().append(put("k", 1 << 20)).await.map_err(|status| Error::from(status).code());
    let mut answers = stream::iter(0..12).map(send).buffer_unordered(12);
    let first = tokio::time::timeout(PATIENCE, answers.next()).await.expect("it holds all of them");
    assert_eq!(first.unwrap().err(), Some(Code::Busy));
    [1, 2].into_iter().for_each(|index| site.cluster.resume(index));
    assert!(answers.any(async |answer| answer.err() == Some(Code::Denied)).await);
}

/// A linearizable read at a follower waits for its copy, so the copy's lag is what a flood costs others there.
#[tokio::test(flavor = "multi_thread")]
async fn a_flood_through_a_follower_gets_only_a_bounded_way_ahead_of_its_copy() {
    /// Half of the follower's 64 MiB, at 128 bytes for each write.
    const LAG_MAX: u64 = 1 << 18;
    /// The follower counts an append for 10 s at most, so later samples would prove nothing.
    const SAMPLED: Duration = Duration::from_secs(8);
    let site = Site::start().await;
    let greedy = LogClient::new(site.connect("greedy", &site.follower.address).await);
    let logs = join_all(site.ports().map(|(_, address, _)| site.connect("honest", address))).await;
    let position = async |port: usize| {
        LogClient::new(logs[port].clone()).get(get(true)).await.unwrap().into_inner().position
    };
    let writes = Vec::from_iter((0..1000).map(|index| put(&format!("greedy/{index}"), 0).writes.remove(0)));
    let (append, began) = (AppendRequest { writes, ..AppendRequest::default() }, Instant::now());
    let flood = stream::repeat(append).map(async |append| greedy.clone().append(append).await);
    let sampling = eventually("the flood has lasted", async || {
        let lag = position(0).await.saturating_sub(position(1).await);
        let is_over = began.elapsed() > SAMPLED;
        assert!(is_over || lag <= LAG_MAX, "the follower is {lag} entries behind");
        is_over.then_some(())
    });
    tokio::select! {
        _ = flood.buffer_unordered(300).count() => unreachable!("the flood has no end"),
        () = sampling => {}
    }
}
