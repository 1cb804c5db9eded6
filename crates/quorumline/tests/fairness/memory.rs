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

/// Sends calls that wait, since there is no majority. Each is small, but comes with 4 MB that are of no use.
async fn waiting_calls_keep_nothing_of_their_messages(request: impl Fn(u64) -> call::Request) {
    const CALLS: u64 = 64;
    let site = Site::of(Cluster::found(3, &["init"])).await;
    let mut log = LogClient::new(site.connect("greedy", site.cluster.address(0)).await);
    log.append(put("greedy/k", 1)).await.unwrap();
    [1, 2].into_iter().for_each(|index| site.cluster.pause(index));
    let before = peak_mib(site.cluster.process_id(0));
    let padded =
        |tag| Call { tag, request: Some(request(tag)), forwarded_keys: vec![1; 500_000], backlog: false };
    // The answer to this one says that all before it have been started.
    let last = Call { request: Some(call::Request::Get(get(true))), ..Call::default() };
    let calls = Vec::from_iter((1..=CALLS).map(padded).chain([last]));
    let requests =
        stream::iter(calls).map(|call| PipelineRequest { calls: vec![call], ..Default::default() });
    let mut responses = log.pipeline(requests).await.unwrap().into_inner();
    while !responses.message().await.unwrap().unwrap().answers.iter().any(|answer| answer.tag == 0) {}
    let grown = peak_mib(site.cluster.process_id(0)) - before;
    assert!(grown < 2 * CALLS as usize, "the replica has grown by {grown} MiB");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_append_keeps_only_the_forwarded_keys_that_count() {
    waiting_calls_keep_nothing_of_their_messages(|sequence| {
        let id = Some(RequestId { client: 7, born: 1, sequence });
        call::Request::Append(AppendRequest { id, ..put("greedy/k", 1) })
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_read_does_not_keep_its_message() {
    let history = HistoryRequest { key: "greedy/k".into(), ..Default::default() };
    waiting_calls_keep_nothing_of_their_messages(|_| call::Request::History(history.clone())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_rollback_does_not_keep_its_message() {
    let to = Some(roll_back::To::ToPosition(1));
    let wish = RollBack { keys: Some(Keys::prefix("greedy/")), to, ..Default::default() };
    let operation = Some(append_request::Operation::RollBack(wish.into()));
    let append = AppendRequest { operation, ..Default::default() };
    waiting_calls_keep_nothing_of_their_messages(|_| call::Request::Append(append.clone())).await;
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
