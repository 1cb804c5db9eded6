//! Whoever no longer wants a lock does not keep others from it.

use std::os::unix::process::ExitStatusExt;
use std::process::Stdio;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use quorumline_client::{Append, Client, Config, Consistency::Linearizable};
use serde_json::json;
use tokio::time::sleep;

use crate::adapter::{Language, ROOT};
use crate::harness::{Cluster, Flow, Proxy, eventually, leased_keys};

const HOUR: Duration = Duration::from_secs(3600);

async fn comes_free(client: &Client, key: &str) -> bool {
    client.lock_within(key, "", HOUR, Duration::from_secs(8)).await.is_ok()
}

pub async fn a_waiter_that_gives_up_and_closes_its_client_leaves_the_queue(language: Language) {
    let cluster = Cluster::start(1).await;
    let (holder, mut waiter) = (cluster.client(), language.client(&cluster).await);
    let held = holder.lock("job", "", HOUR).await.unwrap();
    waiter.put("connected", "").await;
    waiter
        .ok("give_up", json!({ "key": "job", "ttl_ms": 3_600_000, "patience_ms": 300, "close": true }))
        .await;
    held.unlock().await.unwrap();
    assert!(comes_free(&holder, "job").await, "the lock went to the waiter that had left");
}

/// The holder learns of it after 8 s, when its lease has 16 s left.
pub async fn a_holder_that_leaves_a_revoked_lock_frees_its_key(language: Language) {
    let cluster = Cluster::start(1).await;
    let (rival, mut holder) = (cluster.client(), language.client(&cluster).await);
    holder.ok("try_lock", json!({ "key": "job", "value": "", "ttl_ms": 24_000 })).await;
    rival.append(Append::new().delete("job")).await.unwrap();
    assert_eq!(holder.ask("work_and_leave", json!({})).await["error"], "LeaseGone");
    assert!(comes_free(&rival, "job").await, "the key is still reserved");
}

/// A dead waiter is handed the lock only within a second of its last claim, so a slow machine may need several rounds.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lock_command_that_is_told_to_stop_leaves_the_queue() {
    let cluster = Cluster::start(1).await;
    let holder = cluster.client();
    for _ in 0..10 {
        let held = holder.lock("job", "", HOUR).await.unwrap();
        let mut command = cluster.command(["lock", "job", "--ttl=1h", "--", "true"]);
        let mut waiter = command.stderr(Stdio::null()).spawn().unwrap();
        eventually("it waits", async || leased_keys(&holder).await.filter(|keys| *keys == 2)).await;
        kill(Pid::from_raw(waiter.id() as i32), Signal::SIGTERM).unwrap();
        assert_eq!(waiter.wait().unwrap().signal(), Some(Signal::SIGTERM as i32));
        held.unlock().await.unwrap();
        assert!(comes_free(&holder, "job").await, "the lock went to a command that had ended");
    }
}

/// The claim is held up on one way to the replica, and the withdrawal takes another. A round shows nothing if the client has
/// closed the first connection by then.
pub async fn a_claim_that_arrives_after_its_withdrawal_takes_no_lock(language: Language) {
    let cluster = Cluster::start(1).await;
    let rival = cluster.client();
    for round in 0..5 {
        let key = &format!("job/{round}");
        let (slow, other) = (Proxy::to(cluster.address(0)).await, Proxy::to(cluster.address(0)).await);
        other.set(Flow::Frozen);
        let mut waiter = language.connect(json!({ "addresses": [slow.address, other.address] })).await;
        waiter.put("connected", "").await;

        slow.set(Flow::Frozen);
        waiter.ok("give_up", json!({ "key": key, "ttl_ms": 3_600_000, "patience_ms": 300 })).await;
        other.set(Flow::Both);
        waiter.put("withdrawn", "").await;
        sleep(Duration::from_millis(500)).await;
        slow.set(Flow::Both);
        sleep(Duration::from_millis(500)).await;
        let is_taken = rival.get(key, Linearizable).await.unwrap().entry.is_some();
        assert!(!is_taken || comes_free(&rival, key).await, "nobody holds the lock");
    }
}

pub async fn a_waiter_whose_client_is_closed_leaves_the_queue(language: Language) {
    let cluster = Cluster::start(1).await;
    let (holder, mut waiter) = (cluster.client(), language.client(&cluster).await);
    let held = holder.lock("job", "", HOUR).await.unwrap();
    waiter.put("connected", "").await;
    let wait = json!({ "key": "job", "ttl_ms": 3_600_000, "patience_ms": 300, "by_closing": true });
    waiter.ok("give_up", wait).await;
    held.unlock().await.unwrap();
    assert!(comes_free(&holder, "job").await, "the lock went to a client that was closed");
}

pub async fn a_lock_whose_answer_came_too_late_is_released(language: Language) {
    give_up_unanswered(language, true, Duration::ZERO).await;
}

pub async fn a_waiter_that_gives_up_in_an_outage_withdraws_after_it(language: Language) {
    give_up_unanswered(language, false, Duration::from_secs(7)).await;
}

/// The caller is given the lock, but its replica dies before the caller has heard of that.
async fn give_up_unanswered(language: Language, once: bool, outage: Duration) {
    let mut cluster = Cluster::start(1).await;
    let (rival, proxy) = (cluster.client(), Proxy::to(cluster.address(0)).await);
    let mut waiter = language.connect(json!({ "addresses": [proxy.address] })).await;
    waiter.put("connected", "").await;
    proxy.set(Flow::RequestsOnly);
    let wait = json!({ "key": "job", "ttl_ms": 3_600_000, "patience_ms": 3_000, "once": once });
    tokio::join!(waiter.ok("give_up", wait), async {
        eventually("it is taken", async || rival.get("job", Linearizable).await.unwrap().entry).await;
        cluster.kill(&[0]);
    });
    sleep(outage).await;
    proxy.set(Flow::Both);
    cluster.spawn(0);
    cluster.until_ready(0).await;
    eventually("the lock is free", async || rival.try_lock("job", "", HOUR).await.ok().map(drop)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rust_program_that_ends_as_it_stops_waiting_leaves_the_queue() {
    let cluster = Cluster::start(1).await;
    let holder = cluster.client();
    let held = holder.lock("job", "", HOUR).await.unwrap();
    let (program, config) = (tokio::runtime::Runtime::new().unwrap(), Config::new([cluster.address(0)]));
    program.spawn(async { Client::new(config).unwrap().lock("job", "", HOUR).await });
    eventually("it waits", async || leased_keys(&holder).await.filter(|keys| *keys == 2)).await;
    tokio::task::spawn_blocking(|| drop(program)).await.unwrap();
    held.unlock().await.unwrap();
    assert!(comes_free(&holder, "job").await, "the lock went to a program that had ended");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_blocking_python_program_that_is_interrupted_leaves_the_queue() {
    const PROGRAM: &str = "import signal, sys; from quorumline.blocking import Client; \
        signal.signal(signal.SIGINT, signal.default_int_handler); Client(sys.argv[1:]).lock('job', ttl=3600)";
    let cluster = Cluster::start(1).await;
    let holder = cluster.client();
    let held = holder.lock("job", "", HOUR).await.unwrap();
    let mut python = tokio::process::Command::new(format!("{ROOT}/target/python/bin/python"));
    python.args(["-c", PROGRAM, cluster.address(0)]).stderr(Stdio::null()).kill_on_drop(true);
    let mut waiter = python.spawn().unwrap();
    eventually("it waits", async || leased_keys(&holder).await.filter(|keys| *keys == 2)).await;
    kill(Pid::from_raw(waiter.id().unwrap() as i32), Signal::SIGINT).unwrap();
    waiter.wait().await.unwrap();
    held.unlock().await.unwrap();
    assert!(holder.try_lock("job", "", HOUR).await.is_ok(), "it has kept its place");
}
