//! Whoever no longer wants a lock does not keep others from it.

use std::process::Stdio;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use quorumline_client::{Append, Client, Consistency::Linearizable};
use serde_json::json;
use tokio::time::sleep;

use crate::adapter::Language;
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
#[should_panic(expected = "known issue: the lock went to a command that had ended")]
async fn a_lock_command_that_is_told_to_stop_leaves_the_queue() {
    let cluster = Cluster::start(1).await;
    let holder = cluster.client();
    for _ in 0..10 {
        let held = holder.lock("job", "", HOUR).await.unwrap();
        let mut command = cluster.command(["lock", "job", "--ttl=1h", "--", "true"]);
        let mut waiter = command.stderr(Stdio::null()).spawn().unwrap();
        eventually("it waits", async || leased_keys(&holder).await.filter(|keys| *keys == 2)).await;
        kill(Pid::from_raw(waiter.id() as i32), Signal::SIGTERM).unwrap();
        waiter.wait().unwrap();
        held.unlock().await.unwrap();
        assert!(comes_free(&holder, "job").await, "known issue: the lock went to a command that had ended");
    }
}

/// The claim is held up on one way to the replica, and the withdrawal takes another. A round shows nothing if the client has
/// closed the first connection by then.
async fn a_claim_that_arrives_after_its_withdrawal_takes_no_lock(language: Language) {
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
        assert!(!is_taken || comes_free(&rival, key).await, "known issue: nobody holds the lock");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_claim_that_arrives_after_its_withdrawal_takes_no_lock_in_rust() {
    a_claim_that_arrives_after_its_withdrawal_takes_no_lock(Language::Rust).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue: nobody holds the lock")]
async fn a_claim_that_arrives_after_its_withdrawal_takes_no_lock_in_go() {
    a_claim_that_arrives_after_its_withdrawal_takes_no_lock(Language::Go).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue: nobody holds the lock")]
async fn a_claim_that_arrives_after_its_withdrawal_takes_no_lock_in_python() {
    a_claim_that_arrives_after_its_withdrawal_takes_no_lock(Language::Python).await;
}
