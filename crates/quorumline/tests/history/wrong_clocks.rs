//! After a clock that was ahead has made the log's time jump, that time stands still.

use std::fs;

use super::*;

const A_YEAR_AHEAD: &str = r#"
    #include <sys/syscall.h>
    #include <time.h>
    #include <unistd.h>
    int clock_gettime(clockid_t clock, struct timespec *time) {
        int result = syscall(SYS_clock_gettime, clock, time);
        if (clock == CLOCK_REALTIME) time->tv_sec += 365 * 86400;
        return result;
    }"#;

async fn start_a_year_ahead(cluster: &mut Cluster) {
    let (source, library) = (cluster.dir().join("clock.c"), cluster.dir().join("clock.so"));
    fs::write(&source, A_YEAR_AHEAD).unwrap();
    succeed(Command::new("cc").args(["-shared", "-fPIC", "-o"]).arg(&library).arg(source));
    let mut serve = cluster.command_for("serve", 0);
    serve.env("LD_PRELOAD", library);
    cluster.spawn_as(0, serve);
    cluster.until_ready(0).await;
}

/// Puts `flags/a` while the replica's clock is a year ahead, and then starts the replica with the right clock.
async fn put_a_year_ahead(cluster: &mut Cluster) {
    start_a_year_ahead(cluster).await;
    put(&cluster.client(), "flags/a", "ahead").await;
    cluster.stop(0).await;
    cluster.spawn(0);
    cluster.until_ready(0).await;
}

fn assert_refused(answer: String) {
    assert!(answer.contains("INVALID") && answer.contains("jump ahead"), "{answer}");
}

fn now_ms() -> u128 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis()
}

#[tokio::test(flavor = "multi_thread")]
async fn entries_share_one_time_while_the_logs_time_stands_still_and_no_node_reads_as_of_then() {
    let mut cluster = Cluster::start(1).await;
    let client = cluster.client();
    let early = put(&client, "flags/a", "before").await;
    let before = time_of(&client, "flags/a").await;
    cluster.stop(0).await;
    put_a_year_ahead(&mut cluster).await;
    // Nothing has been written since the clock was corrected.
    let during = now_ms();
    assert_refused(call(&cluster, "GET", &format!("range?prefix=flags/&at_time={during}")).to_string());

    // This is the limit: the log cannot tell a wrong clock from a year's rest, so the entries' times are wrong.
    put(&client, "flags/b", "").await;
    let stuck = time_of(&client, "flags/b").await;
    assert!(stuck > SystemTime::now() + Duration::from_secs(364 * 86_400));
    assert_eq!(time_of(&client, "flags/a").await.max(stuck), stuck);
    put(&client, "flags/b", "").await;
    assert_eq!(time_of(&client, "flags/b").await, stuck);

    assert_refused(call(&cluster, "GET", &format!("log?from_time={during}")).to_string());
    assert_refused(call(&cluster, "POST", &format!("rollback?prefix=flags/&to_time={during}")).to_string());
    assert_eq!(client.position_of(Keys::prefix("flags/"), Past::Time(before), Linearizable).await, Ok(early));

    let edge = Follower::start(&cluster, "edge", &cluster.addresses(), &["flags/"]);
    let written = put(&edge.client(), "flags/c", "").await;
    assert_eq!(edge.client().get("flags/c", Linearizable).await.unwrap().position, written);
    cluster.kill(&[0]);
    assert_refused(edge.curl(&format!("/v1/range?prefix=flags/&stale=true&at_time={during}")));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_was_founded_with_a_clock_ahead_does_not_read_the_present_as_empty() {
    let mut cluster = Cluster::found(1, &["init", "--open"]);
    put_a_year_ahead(&mut cluster).await;
    assert_refused(call(&cluster, "GET", &format!("range?prefix=flags/&at_time={}", now_ms())).to_string());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lagging_follower_whose_clock_is_behind_skips_no_entry_of_a_subscription_from_a_time() {
    let mut cluster = Cluster::found(1, &["init", "--open"]);
    start_a_year_ahead(&mut cluster).await;
    let (client, link) = (cluster.client(), harness::Proxy::to(cluster.address(0)).await);
    let edge = Follower::start(&cluster, "edge", std::slice::from_ref(&link.address), &[]);
    put(&client, "flags/early", "").await;
    edge.client().get("flags/early", Linearizable).await.unwrap();
    time_of(&client, "flags/early").await;
    link.set(harness::Flow::Frozen);
    put(&client, "flags/wanted", "").await;
    let time = time_of(&client, "flags/wanted").await.duration_since(SystemTime::UNIX_EPOCH).unwrap();
    let path = format!("subscribe?prefix=flags/&from_time={}", time.as_millis());
    let subscribe = curl(&edge.as_source()[0], "GET", &path);
    let event = tokio::task::spawn_blocking(|| super::times::first_event(subscribe));
    // If the subscription takes longer to open, the test passes and shows nothing.
    tokio::time::sleep(Duration::from_millis(300)).await;
    link.set(harness::Flow::Both);
    eventually("the subscriber gets an entry", async || {
        put(&client, "flags/later", "").await;
        event.is_finished().then_some(())
    })
    .await;
    let event = event.await.unwrap();
    assert!(event.contains("flags/wanted") && !event.contains("flags/early"), "{event}");
}
