//! Locks and elections. Times appear only as upper bounds on what a holder may believe, which a slow machine
//! cannot break, and as times to live, which must be longer than the machine stalls.

use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tokio::time::sleep;

use crate::adapter::{Adapter, Language, number, result};
use crate::follower::Follower;
use crate::harness::{Cluster, Flow, Proxy, eventually, leased_keys, succeed};

const KEY: &str = "leaders/dns";

fn candidate(name: &str, ttl_ms: u64) -> Value {
    json!({ "key": KEY, "value": name, "ttl_ms": ttl_ms })
}

/// A client that is connected through a proxy of its own.
async fn behind_proxy(language: Language, cluster: &Cluster, patience_ms: Option<u64>) -> (Adapter, Proxy) {
    let proxy = Proxy::to(cluster.address(0)).await;
    let mut client =
        language.connect(json!({ "addresses": [proxy.address], "patience_ms": patience_ms })).await;
    eventually("it is connected", async || client.ask("get", json!({ "key": KEY })).await.get("ok").cloned())
        .await;
    (client, proxy)
}

async fn until_taken(witness: &mut Adapter) -> Value {
    eventually("the key is taken", async || witness.get(KEY).await.get(0).cloned()).await
}

pub async fn a_holder_whose_connection_freezes_stops_before_another_leads(language: Language) {
    let cluster = Cluster::start(3).await;
    let (mut holder, proxy) = behind_proxy(language, &cluster, None).await;
    let mut rival = language.client(&cluster).await;
    let old = holder.ok("campaign", candidate("old", 5_000)).await;

    proxy.set(Flow::Frozen);
    let stopped = async { (holder.ask("work", json!({})).await, Instant::now()) };
    let elected = async { (rival.ok("campaign", candidate("new", 600_000)).await, Instant::now()) };
    let ((reason, stopped_at), (new, elected_at)) = tokio::join!(stopped, elected);
    assert!(stopped_at < elected_at, "both led for {:?}", stopped_at - elected_at);
    assert_eq!(reason["error"], "LeaseInDoubt");
    assert!(number(&new) > number(&old));

    // The old holder can do no harm once it is back.
    proxy.set(Flow::Both);
    let fenced = json!({ "writes": [{ "key": "work", "value": "" }], "holding": old });
    assert_eq!(holder.append(fenced).await["error"], "LeaseGone");
    assert_eq!(holder.ask("valid_ms", json!({})).await["error"], "LeaseInDoubt");
    holder.ok("unlock", json!({})).await;
    assert_eq!(holder.ok("leader", json!({ "key": KEY })).await, json!([new, "new"]));
}

/// The lease starts with the first copy of the request. The answer that gets through is to a later copy.
pub async fn a_lock_is_timed_from_the_first_sending_of_a_retried_request(language: Language) {
    let cluster = Cluster::start(1).await;
    let (mut holder, proxy) = behind_proxy(language, &cluster, Some(500)).await;
    let mut witness = language.client(&cluster).await;

    proxy.set(Flow::RequestsOnly);
    let delay = async {
        let (token, taken_by) = (until_taken(&mut witness).await, Instant::now());
        sleep(Duration::from_secs(2)).await;
        proxy.set(Flow::Both);
        (token, taken_by)
    };
    let (token, (first_token, taken_by)) =
        tokio::join!(holder.ok("campaign", candidate("me", 600_000)), delay);
    assert_eq!(token, first_token);
    let used_ms = taken_by.elapsed().as_millis() as u64;
    let valid_ms = number(&holder.ok("valid_ms", json!({})).await);
    assert!(used_ms + valid_ms <= 540_000, "{used_ms} ms have passed, and it counts on {valid_ms} more");
}

pub async fn a_late_answer_to_a_renewal_gives_no_extra_time(language: Language) {
    let cluster = Cluster::start(1).await;
    let (mut holder, proxy) = behind_proxy(language, &cluster, None).await;
    holder.ok("campaign", candidate("me", 12_000)).await;

    // The renewal leaves after 4 s, and its answer comes 3 s later. The holder's timer may be 2 s late.
    proxy.set(Flow::RequestsOnly);
    let began = Instant::now();
    sleep(Duration::from_secs(7)).await;
    proxy.set(Flow::Both);
    let until_ms = eventually("the renewal is answered", async || {
        let until_ms = began.elapsed().as_millis() as u64 + number(&holder.ok("valid_ms", json!({})).await);
        (until_ms > 10_800).then_some(until_ms)
    })
    .await;
    assert!(until_ms <= 6_000 + 10_800, "it counts on the lock until {until_ms} ms");
}

pub async fn a_lock_is_never_handed_over_after_its_lease_has_run_out(language: Language) {
    let cluster = Cluster::start(1).await;
    let (mut holder, proxy) = behind_proxy(language, &cluster, None).await;
    let mut witness = language.client(&cluster).await;

    proxy.set(Flow::RequestsOnly);
    let delay = async {
        let token = until_taken(&mut witness).await;
        eventually("the lease runs out", async || witness.get(KEY).await.is_null().then_some(())).await;
        proxy.set(Flow::Both);
        token
    };
    let (token, expired) = tokio::join!(holder.ok("campaign", candidate("me", 3_000)), delay);
    assert!(number(&token) > number(&expired));
}

pub async fn a_lock_that_was_granted_too_slowly_is_not_reported_as_unwritten(language: Language) {
    let cluster = Cluster::start(1).await;
    let (mut holder, proxy) = behind_proxy(language, &cluster, None).await;
    let mut witness = language.client(&cluster).await;

    proxy.set(Flow::RequestsOnly);
    let delay = async {
        let has_ended = async || (witness.ok("read", json!({})).await["position"] == 2).then_some(());
        eventually("the lease has begun and run out", has_ended).await;
        proxy.set(Flow::Both);
    };
    let (reply, ()) = tokio::join!(holder.ask("try_lock", candidate("me", 1_000)), delay);
    assert_eq!(reply["error"], "LeaseInDoubt", "{reply}");
}

pub async fn a_lock_outlasts_its_time_to_live_and_a_dead_replica(language: Language) {
    let mut cluster = Cluster::start(3).await;
    let (mut holder, mut rival) = (language.client(&cluster).await, language.client(&cluster).await);
    let token = holder.ok("try_lock", candidate("me", 6_000)).await;
    for replica in 0..cluster.size() {
        cluster.kill(&[replica]);
        sleep(Duration::from_millis(2_500)).await;
        cluster.spawn(replica);
        cluster.until_ready(replica).await;
    }
    holder.ok("valid_ms", json!({})).await;
    assert_eq!(rival.ask("try_lock", candidate("you", 6_000)).await["current"], json!({ KEY: token }));

    // An operator takes it away.
    rival.ok("release", json!({ "lease": token })).await;
    assert_eq!(holder.ask("work", json!({})).await["error"], "LeaseGone");
}

pub async fn candidates_take_turns_and_observers_follow(language: Language) {
    let cluster = Cluster::found(1, &["init", "--open"]).forgetful().started().await;
    let (mut first, mut second) = (language.client(&cluster).await, language.client(&cluster).await);
    let (mut observer, key) = (language.client(&cluster).await, json!({ "key": KEY }));
    observer.put(&format!("{KEY}-backup"), "another key").await;
    assert_eq!(observer.ok("observe", key.clone()).await, Value::Null);
    assert_eq!(observer.ok("leader", key.clone()).await, Value::Null);

    let old = first.ok("campaign", candidate("first", 600_000)).await;
    assert_eq!(observer.ok("observe", key.clone()).await, json!([old, "first"]));
    eventually("the leader's entry is trimmed from the log", async || {
        first.put("filler", &"x".repeat(200_000)).await;
        let after = json!({ "from": number(&old) + 1, "limit": 1 });
        (first.ask("read", after).await["error"] == "Trimmed").then_some(())
    })
    .await;

    let resign = async {
        sleep(Duration::from_millis(500)).await;
        result(
            &first.append(json!({ "writes": [{ "key": format!("{KEY}-backup"), "delete": true }] })).await,
        );
        assert_eq!(first.ok("leader", key.clone()).await, json!([old, "first"]));
        first.ok("unlock", json!({})).await;
    };
    let (new, ()) = tokio::join!(second.ok("campaign", candidate("second", 600_000)), resign);
    let mut seen = observer.ok("observe", key.clone()).await;
    if seen.is_null() {
        seen = observer.ok("observe", key.clone()).await;
    }
    assert_eq!(seen, json!([new, "second"]));
    second.ok("leave", json!({})).await;
    assert_eq!(observer.ok("observe", key).await, Value::Null);
}

pub async fn a_leader_that_updates_its_value_stays_the_leader(language: Language) {
    let cluster = Cluster::start(1).await;
    let follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    let (mut leader, key) = (language.client(&cluster).await, json!({ "key": KEY }));
    let mut observer = language.connect(json!({ "addresses": [follower.address] })).await;
    let token = leader.ok("campaign", candidate("first", 600_000)).await;
    assert_eq!(observer.ok("leader", key.clone()).await, json!([token, "first"]));
    assert_eq!(observer.ok("observe", key.clone()).await, json!([token, "first"]));

    for (value, update) in [
        ("tied", json!({ "writes": [{ "key": KEY, "value": "tied", "lease": token }] })),
        ("fenced", json!({ "writes": [{ "key": KEY, "value": "fenced" }], "holding": token })),
    ] {
        result(&leader.append(update).await);
        assert_eq!(observer.ok("observe", key.clone()).await, json!([token, value]));
        assert_eq!(observer.ask("try_lock", candidate("rival", 600_000)).await["error"], "ConditionFailed");
    }
    let fence = format!("{:020}-{:020}", 0, number(&token));
    assert_eq!(leader.ok("fences", key).await, json!([fence, fence]));
    leader.ok("unlock", json!({})).await;
    observer.ok("try_lock", candidate("rival", 600_000)).await;
}

/// The rival knows only a follower that does not keep the key, so it cannot watch that.
pub async fn a_lock_that_is_taken_away_passes_on_only_after_its_holder_has_stopped(language: Language) {
    const TTL_MS: u64 = 5_000;
    let cluster = Cluster::start(1).await;
    let follower = Follower::start(&cluster, "edge", &cluster.addresses(), &["--prefix", "flags/"]);
    let (mut holder, mut operator) = (language.client(&cluster).await, language.client(&cluster).await);
    let mut rival = language.connect(json!({ "addresses": [follower.address] })).await;
    rival.put("flags/ready", "").await;

    // The holder's own word frees it at once.
    let token = holder.ok("campaign", candidate("me", 600_000)).await;
    operator.ok("release", json!({ "lease": token })).await;
    assert_eq!(rival.ask("try_lock", candidate("you", 600_000)).await["current"], json!({ KEY: 0 }));
    holder.ok("unlock", json!({})).await;

    // Otherwise the lease must run out.
    let began = Instant::now();
    holder.ok("try_lock", candidate("me", TTL_MS)).await;
    let take_away = async {
        sleep(Duration::from_millis(500)).await;
        result(&operator.append(json!({ "writes": [{ "key": KEY, "delete": true }] })).await);
    };
    tokio::join!(rival.ok("campaign", candidate("you", 600_000)), take_away);
    assert!(began.elapsed() >= Duration::from_millis(TTL_MS), "it passed on after {:?}", began.elapsed());
}

pub async fn acquire_waits_while_a_restored_cluster_holds_leases_back(language: Language) {
    let original = Cluster::start(1).await;
    let file = original.dir().join("backup").to_str().unwrap().to_owned();
    succeed(&mut original.command(["backup", &file]));
    let cluster = Cluster::found(1, &["restore", &file, "--open", "--hold-leases", "1h"]).started().await;

    let (mut hasty, _proxy) = behind_proxy(language, &cluster, Some(3_000)).await;
    for call in ["try_lock", "acquire"] {
        let refusal = hasty.ask(call, candidate("me", 600_000)).await;
        assert_eq!((&refusal["error"], &refusal["current"]), (&json!("ConditionFailed"), &json!({})));
    }
    let (mut first, mut second) = (language.client(&cluster).await, language.client(&cluster).await);
    let resume = async {
        sleep(Duration::from_secs(1)).await;
        succeed(&mut cluster.command(["lease", "resume"]));
    };
    let plain = json!({ "key": "plain", "value": "", "ttl_ms": 600_000 });
    tokio::join!(first.ok("acquire", plain), second.ok("campaign", candidate("me", 600_000)), resume);
}

/// The locks outlast the test's patience, so it fails if the dead waiter gets one.
pub async fn waiters_are_served_in_order_of_arrival_and_a_dead_one_is_passed_over(language: Language) {
    let cluster = Cluster::start(1).await;
    let follower = Follower::start(&cluster, "edge", &cluster.addresses(), &["--prefix", "flags/"]);
    let (witness, (mut dead, proxy)) = (cluster.client(), behind_proxy(language, &cluster, None).await);
    let until_waiting = async |count: u64| {
        eventually("so many wait", async || leased_keys(&witness).await.filter(|keys| *keys == 1 + count))
            .await
    };
    let held = witness.lock(KEY, "", Duration::from_secs(600)).await.unwrap();
    let dead = tokio::spawn(async move { dead.ask("campaign", candidate("dead", 600_000)).await });
    until_waiting(1).await;
    let mut waiters = Vec::new();
    for address in [cluster.address(0), &follower.address].repeat(2) {
        let mut waiter = language.connect(json!({ "addresses": [address] })).await;
        waiters.push(tokio::spawn(async move {
            let token = number(&waiter.ok("campaign", candidate("me", 600_000)).await);
            let fenced = waiter
                .ok(
                    "append",
                    json!({ "batches": [{ "writes": [{ "key": "work", "value": "" }], "holding": token }] }),
                )
                .await;
            result(&fenced[0]);
            waiter.ok("unlock", json!({})).await;
            token
        }));
        until_waiting(1 + waiters.len() as u64).await;
    }
    // Only now, since its place would otherwise run out while the others are being counted.
    proxy.set(Flow::Frozen);
    // An ordinary value takes the key while the lock is released, so nobody is handed it.
    witness.append(quorumline_client::Append::new().put(KEY, "")).await.unwrap();
    held.unlock().await.unwrap();
    witness.append(quorumline_client::Append::new().delete(KEY)).await.unwrap();
    let tokens = futures::future::try_join_all(waiters).await.unwrap();
    assert!(tokens.is_sorted(), "{tokens:?}");
    dead.abort();
}
