//! A staging clone has its original's identity and another history. A follower never mixes the two.

use std::fs;
use std::process::Command;

use quorumline_api::SubscribeRequest;
use quorumline_api::log_client::LogClient;

use super::harness::{Flow, Proxy, fresh_address, incompressible, succeed};
use super::*;

/// A cluster of one, which runs as the staging clone. The original's folder is put away.
pub async fn staging(cluster: Cluster) -> Cluster {
    let mut cluster = cluster.started().await;
    put(&cluster.client(), "k", "shared").await;
    cluster.stop(0).await;
    succeed(Command::new("cp").arg("-r").arg(cluster.data(0)).arg(cluster.folder(0).join("other")));
    cluster.started().await
}

pub fn plain() -> Cluster {
    Cluster::found(1, &["init", "--open"])
}

/// Puts the running history away, and runs the other at its address.
pub async fn swap(mut cluster: Cluster) -> Cluster {
    cluster.stop(0).await;
    let [other, spare] = ["other", "spare"].map(|name| cluster.folder(0).join(name));
    for (from, to) in [(&cluster.data(0), &spare), (&other, &cluster.data(0)), (&spare, &other)] {
        fs::rename(from, to).unwrap();
    }
    cluster.pass_for_whole_machine(0);
    cluster.started().await
}

/// Sets `k`, and then writes this many entries that are the same in both histories.
pub async fn write(cluster: &Cluster, value: &str, more: usize, bytes: usize) {
    let client = cluster.client();
    put(&client, "k", value).await;
    for _ in 0..more {
        put(&client, "same", &"x".repeat(bytes)).await;
    }
}

/// Writes until the log begins after `position`, and returns where it ends.
pub async fn trim_past(cluster: &Cluster, position: u64) -> u64 {
    let client = cluster.client();
    eventually("the log is trimmed", async || {
        let last = put(&client, "same", &"x".repeat(64 << 10)).await;
        (cluster.status(0).await?.first_position > position).then_some(last)
    })
    .await
}

pub async fn value_at(client: Client) -> String {
    let found = eventually("a read is answered", async || client.get("k", Linearizable).await.ok()).await;
    String::from_utf8(found.entry.unwrap().value.into()).unwrap()
}

/// The follower must stop, say why, and answer no linearizable read first.
pub async fn expect_to_stop(follower: &mut Follower) {
    let client = follower.client();
    tokio::select! {
        value = value_at(client) => panic!("a linearizable read gave {value:?}"),
        () = follower.until_failed() => {}
    }
    assert!(follower.log().contains("its log differs from the source's"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_stops_though_both_histories_end_alike_or_the_original_is_shorter() {
    for original_more in [200, 0] {
        let cluster = staging(plain()).await;
        let mut follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
        write(&cluster, "staging", 200, 1).await;
        assert_eq!(value_at(follower.client()).await, "staging");
        follower.stop();
        let cluster = swap(cluster).await;
        write(&cluster, "original", original_more, 1).await;
        follower.spawn();
        expect_to_stop(&mut follower).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_stops_though_it_has_no_log_but_a_snapshot_or_its_source_has_trimmed_past_it() {
    let cluster = staging(plain().forgetful()).await;
    write(&cluster, "staging", 0, 0).await;
    let position = trim_past(&cluster, 2).await;
    let mut follower = Follower::start(&cluster, "edge", &cluster.addresses(), &["k"]);
    assert_eq!(value_at(follower.client()).await, "staging");
    assert!(follower.log().contains("installed the snapshot"));
    follower.stop();
    let cluster = swap(cluster).await;
    write(&cluster, "original", position as usize, 1).await;
    follower.spawn();
    expect_to_stop(&mut follower).await;

    fs::remove_file(follower.folder.join("log")).unwrap();
    trim_past(&cluster, position + 1).await;
    follower.spawn();
    expect_to_stop(&mut follower).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_stops_when_its_source_is_swapped_while_it_runs() {
    let cluster = swap(staging(plain()).await).await;
    write(&cluster, "original", 0, 0).await;
    let cluster = swap(cluster).await;
    let mut follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    write(&cluster, "staging", 0, 0).await;
    assert_eq!(value_at(follower.client()).await, "staging");
    let _cluster = swap(cluster).await;
    expect_to_stop(&mut follower).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_is_checked_against_a_follower_that_keeps_only_some_prefixes() {
    let cluster = staging(plain()).await;
    let mut far = Follower::start(&cluster, "far", &cluster.addresses(), &["k", "same"]);
    write(&cluster, "staging", 200, 1).await;
    assert_eq!(value_at(far.client()).await, "staging");
    far.stop();
    let cluster = swap(cluster).await;
    write(&cluster, "original", 200, 1).await;
    let near = Follower::start(&cluster, "near", &cluster.addresses(), &["k", "same"]);
    far.arguments[1] = format!("--sources={}", near.address);
    far.spawn();
    expect_to_stop(&mut far).await;
    assert_eq!(value_at(near.client()).await, "original");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_of_the_copy_neither_feeds_nor_stops_the_followers_below_it() {
    let cluster = staging(plain()).await;
    let mut near = Follower::start(&cluster, "near", &cluster.addresses(), &[]);
    write(&cluster, "staging", 3, 1).await;
    assert_eq!(value_at(near.client()).await, "staging");
    near.stop();
    let cluster = swap(cluster).await;
    write(&cluster, "original", 3, 1).await;

    // It is cut off at first, so it cannot know.
    let sources = std::mem::replace(&mut near.arguments[1], format!("--sources={}", fresh_address()));
    near.spawn();
    let far = Follower::start(&cluster, "far", &near.as_source(), &[]);
    eventually("it has met its source", async || far.log().find("it is not serving")).await;
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert_eq!(far.until_status("it answers", |_| true).await["position"], 0);
    let feed =
        SubscribeRequest { from: 1, prefixes: vec![String::new()], with_meta: true, ..Default::default() };
    let refusal = LogClient::new(near.client().channel().await.unwrap()).subscribe(feed).await.unwrap_err();
    assert!(refusal.message().contains("has not checked its copy"), "{refusal}");

    near.stop();
    near.arguments[1] = sources;
    near.spawn();
    expect_to_stop(&mut near).await;
    fs::remove_dir_all(near.folder.join("data")).unwrap();
    near.spawn();
    assert_eq!(value_at(far.client()).await, "original");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_leaves_a_source_of_another_history_for_one_of_its_own() {
    for staging_more in [0, 50] {
        let cluster = staging(plain()).await;
        write(&cluster, "staging", staging_more, 1).await;
        let cluster = swap(cluster).await;
        write(&cluster, "original", 5, 1).await;
        // The copy runs beside the original, at another address.
        let mut copy = plain();
        fs::remove_dir_all(copy.data(0)).unwrap();
        fs::rename(cluster.folder(0).join("other"), copy.data(0)).unwrap();
        succeed(Command::new("cp").arg("-r").arg(cluster.folder(0).join("tls")).arg(copy.folder(0)));
        let mut follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
        assert_eq!(value_at(follower.client()).await, "original");
        follower.stop();
        copy.pass_for_whole_machine(0);
        copy = copy.started().await;

        cluster.pause(0);
        follower.arguments[1] = format!("--sources={},{}", copy.address(0), cluster.address(0));
        follower.spawn();
        let resuming = async {
            let has_warned = async || follower.log().contains("has another history").then_some(());
            eventually("it warns", has_warned).await;
            assert_eq!(follower.client().get("k", Stale).await.unwrap().position, 7);
            cluster.resume(0);
        };
        let reading = async { assert_eq!(value_at(follower.client()).await, "original") };
        tokio::join!(reading, resuming);
        put(&follower.client(), "k", "forwarded").await;
        assert_eq!(value_at(cluster.client()).await, "forwarded");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_of_the_same_history_goes_on_after_any_restarts_in_either_mode() {
    for mode in ["hedged", "symmetric"] {
        let mut cluster =
            Cluster::found(3, &["init", "--open"]).with("consensus", "mode", mode).started().await;
        let mut follower = Follower::start(&cluster, "edge", &cluster.addresses(), &["k"]);
        for index in 0..3 {
            write(&cluster, "before", 3, 1).await;
            assert_eq!(value_at(follower.client()).await, "before");
            follower.kill();
            cluster.kill(&[index]);
            write(&cluster, "after", 3, 1).await;
            cluster.spawn(index);
            cluster.until_ready(index).await;
            follower.arguments[1] = format!("--sources={}", cluster.address(index));
            follower.spawn();
        }
        assert_same(&cluster.client(), &follower.client(), "k", 1).await;
        assert!(!follower.log().contains("snapshot"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_on_a_copied_folder_answers_nothing_until_a_source_has_confirmed_it() {
    let cluster = plain().started().await;
    let mut follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    write(&cluster, "copied", 0, 0).await;
    assert_eq!(value_at(follower.client()).await, "copied");
    eventually("it knows that it is current", async || follower.curl("/v1/keys/k?stale=true").find("copied"))
        .await;
    follower.stop();
    let [data, source] = ["data", "source"].map(|name| follower.folder.join(name));
    succeed(Command::new("cp").arg("-a").arg(&data).arg(&source));
    follower.spawn();
    follower.until_status("it answers", |_| true).await;
    follower.stop();
    fs::remove_dir_all(&data).unwrap();
    fs::rename(source, data).unwrap();

    let cut_off = format!("--sources={}", fresh_address());
    let sources = std::mem::replace(&mut follower.arguments[1], cut_off.clone());
    for _ in 0..2 {
        follower.spawn();
        follower.until_status("it answers", |_| true).await;
        let answer = follower.curl("/v1/keys/k?stale=true");
        assert!(answer.contains("in doubt"), "{answer}");
        follower.stop();
    }

    follower.arguments[1] = sources;
    follower.spawn();
    eventually("it is confirmed", async || follower.log().find("confirmed the copied folder")).await;
    follower.stop();
    follower.arguments[1] = cut_off;
    follower.spawn();
    assert_eq!(follower.client().get("k", Stale).await.unwrap().entry.unwrap().value, "copied");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_followers_copied_folder_shows_though_its_note_is_deleted() {
    let cluster = plain().started().await;
    let mut follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    write(&cluster, "copied", 0, 0).await;
    assert_eq!(value_at(follower.client()).await, "copied");
    follower.stop();
    let [data, source] = ["data", "source"].map(|name| follower.folder.join(name));
    fs::rename(&data, &source).unwrap();
    succeed(Command::new("cp").arg("-a").arg(source).arg(&data));
    succeed(Command::new("find").arg(data).args(["-name", "last-start", "-delete"]));

    follower.arguments[1] = format!("--sources={}", fresh_address());
    follower.spawn();
    follower.until_status("it answers", |_| true).await;
    let answer = follower.curl("/v1/keys/k?stale=true");
    assert!(answer.contains("in doubt"), "a follower's copy without its note answers {answer}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_forwards_nothing_to_a_source_before_it_has_checked_its_history() {
    let cluster = staging(plain()).await;
    let mut follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    write(&cluster, "staging", 0, 0).await;
    assert_eq!(value_at(follower.client()).await, "staging");
    follower.stop();
    let cluster = swap(cluster).await;
    write(&cluster, "original", 0, 0).await;

    // The follower takes the append at its first chance, and its source's answers take their time.
    let link = Proxy::delayed(cluster.address(0), std::time::Duration::from_millis(300)).await;
    follower.arguments[1] = format!("--sources={}", link.address);
    follower.spawn();
    let url = format!("http://{}/v1/keys/k", follower.address);
    let mut curl = tokio::process::Command::new("curl");
    curl.args(["--silent", "--noproxy", "*", "--request", "PUT", "--data", "forwarded", &url])
        .kill_on_drop(true);
    tokio::select! {
        () = follower.until_failed() => {}
        _ = async { while curl.output().await.is_ok() {} } => panic!("curl is installed"),
    }
    assert_eq!(value_at(cluster.client()).await, "original");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_sends_clients_elsewhere_until_it_can_forward() {
    let cluster = plain().started().await;
    // The copy is current after one barrier, and the check of the connection takes two.
    let link = Proxy::delayed(cluster.address(0), std::time::Duration::from_secs(2)).await;
    let follower = Follower::start(&cluster, "edge", std::slice::from_ref(&link.address), &[]);
    follower.until_status("it says why", |status| status["obstacle"] == "checking its sources").await;
    follower.until_status("it is ready", |status| status["obstacle"] == "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_of_two_equal_logs_acknowledges_only_what_its_own_history_will_have() {
    let mut original = plain().started().await;
    put(&original.client(), "k", "shared").await;
    original.stop(0).await;
    let copy = original.snapshot().started().await;
    let link = Proxy::to(copy.address(0)).await;
    let follower =
        Follower::start_bound(&original, "edge", &[link.address.clone(), original.address(0).into()], &[]);
    assert_eq!(value_at(follower.client()).await, "shared");

    // The append's answer gets through, and most of its entries. Then only the original is left.
    link.set(Flow::AnswersFor(2 << 20));
    let append = (0..4).fold(Append::new(), |all, _| all.put("large", incompressible(900_000)));
    let client = follower.client();
    let changing_over = async {
        eventually("the copy has it", async || (value_at(copy.client()).await == "forwarded").then_some(()))
            .await;
        follower.until_status("it is stuck", |status| status["staleness_ms"].as_u64() > Some(2000)).await;
        drop((link, copy));
        original.started().await
    };
    let (written, original) = tokio::join!(client.append(append.put("k", "forwarded")), changing_over);
    written.unwrap();
    assert_eq!(value_at(original.client()).await, "forwarded");
}

/// A stopped cluster, a stopped follower that has all of its log, and a running copy that was vouched for.
async fn before_a_parting() -> (Cluster, Follower, Cluster) {
    let mut original = plain().started().await;
    put(&original.client(), "k", "shared").await;
    let mut follower = Follower::start(&original, "edge", &original.addresses(), &[]);
    follower.until_status("it is current", |status| status["obstacle"] == "").await;
    follower.stop();
    original.stop(0).await;
    let copy = original.vouched_copy().started().await;
    write(&copy, "copy", 0, 0).await;
    (original, follower, copy)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_reaches_a_vouched_copy_first_stays_with_its_other_source() {
    let (original, mut follower, copy) = before_a_parting().await;
    follower.arguments[1] = format!("--sources={},{}", copy.address(0), original.address(0));
    follower.spawn();
    let has_met_it = async || {
        let value = follower.curl("/v1/keys/k?stale=true");
        assert!(!value.contains("\"copy\""), "it goes with the copy");
        follower.log().find("may be a staging copy")
    };
    eventually("it has met the copy", has_met_it).await;
    let original = original.started().await;
    assert_eq!(value_at(follower.client()).await, "shared");
    put(&follower.client(), "k", "forwarded").await;
    assert_eq!([value_at(original.client()).await, value_at(copy.client()).await], ["forwarded", "copy"]);
}

/// After a true move, no source would go on passing barriers with the old count.
#[tokio::test(flavor = "multi_thread")]
async fn a_follower_stays_with_a_live_original_though_most_of_its_sources_are_a_vouched_copy() {
    let (original, mut follower, copy) = before_a_parting().await;
    let original = original.started().await;
    let second = Proxy::to(copy.address(0)).await;
    let far = Proxy::delayed(original.address(0), std::time::Duration::from_millis(100)).await;
    follower.arguments[1] = format!("--sources={},{},{}", copy.address(0), second.address, far.address);
    follower.spawn();
    let has_refused_it_again = async || {
        assert!(!follower.curl("/v1/keys/k?stale=true").contains("\"copy\""), "it goes with the copy");
        (follower.log().matches("may be a staging copy").count() > 4).then_some(())
    };
    eventually("it has met the copy in three rounds", has_refused_it_again).await;
    put(&follower.client(), "k", "forwarded").await;
    assert_eq!([value_at(original.client()).await, value_at(copy.client()).await], ["forwarded", "copy"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn followers_that_are_among_each_others_sources_go_along_with_a_move() {
    let mut cluster = plain().started().await;
    put(&cluster.client(), "k", "before").await;
    let mut followers = ["one", "two"].map(|name| Follower::plan(&cluster, name, &cluster.addresses(), &[]));
    for index in [0, 1] {
        let other = format!(",{}", followers[1 - index].address);
        followers[index].arguments[1] += &other;
        followers[index].bind_to(&cluster);
        followers[index].spawn();
        assert_eq!(value_at(followers[index].client()).await, "before");
    }
    cluster.stop(0).await;
    cluster.vouch(0);
    let cluster = cluster.started().await;
    put(&cluster.client(), "k", "after").await;
    for follower in &followers {
        assert_eq!(value_at(follower.client()).await, "after");
    }
}

/// All its sources are the copy's, as after a true move.
/// A follower that has once been current, and is stopped. Its link carries 640 kB/s at most.
async fn with_a_slow_link(cluster: &Cluster) -> (Follower, Proxy) {
    let mut follower = Follower::start(cluster, "hub", &cluster.addresses(), &[]);
    put(&cluster.client(), "k", "shared").await;
    assert_eq!(value_at(follower.client()).await, "shared");
    follower.stop();
    let link = Proxy::delayed(cluster.address(0), std::time::Duration::from_millis(100)).await;
    follower.arguments[1] = format!("--sources={}", link.address);
    (follower, link)
}

/// Writes 32 MB, and returns the session that has seen them.
async fn write_backlog(cluster: &Cluster) -> quorumline_client::Session {
    let client = cluster.client();
    for _ in 0..32 {
        client
            .append((0..100).fold(Append::new(), |all, _| all.value(incompressible(10_000))))
            .await
            .unwrap();
    }
    client.session()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chain_of_followers_forwards_long_before_its_feed_has_caught_up() {
    let cluster = plain().started().await;
    put(&cluster.client(), "k", "first").await;
    let mut front = Follower::start(&cluster, "front", &cluster.addresses(), &[]);
    assert_eq!(value_at(front.client()).await, "first");
    front.stop();
    let (mut hub, _link) = with_a_slow_link(&cluster).await;
    let session = write_backlog(&cluster).await;
    front.arguments[1] = format!("--sources={}", hub.address);
    hub.spawn();
    front.spawn();

    let addresses = front.as_source().into();
    let config = quorumline_client::Config { addresses, session, ..cluster.client_config() };
    put(&Client::new(config).unwrap(), "k", "forwarded").await;
    let status = hub.until_status("it answers", |_| true).await;
    assert!(status["position"].as_u64().unwrap() < session.position, "the append has waited for the feed");
    assert_eq!(value_at(cluster.client()).await, "forwarded");
}

/// A follower that has acknowledged an append long before its copy has come to where two histories part.
async fn ahead_of_its_copy() -> (Cluster, Follower, Proxy) {
    let mut cluster = plain().started().await;
    let (mut follower, link) = with_a_slow_link(&cluster).await;
    write_backlog(&cluster).await;
    cluster.stop(0).await;
    succeed(Command::new("cp").arg("-r").arg(cluster.data(0)).arg(cluster.folder(0).join("other")));
    let cluster = swap(cluster.started().await).await;
    write(&cluster, "the other, which is longer", 10, 1).await;
    let cluster = swap(cluster).await;

    follower.spawn();
    put(&follower.client(), "k", "forwarded").await;
    (cluster, follower, link)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_has_acknowledged_ahead_of_its_copy_takes_no_other_history() {
    let (cluster, mut follower, _link) = ahead_of_its_copy().await;
    let _cluster = swap(cluster).await;
    expect_to_stop(&mut follower).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_has_acknowledged_ahead_of_its_copy_takes_no_other_history_after_a_restart() {
    let (cluster, mut follower, _link) = ahead_of_its_copy().await;
    follower.kill();
    let cluster = swap(cluster).await;
    follower.arguments[1] = format!("--sources={}", cluster.address(0));
    follower.spawn();
    expect_to_stop(&mut follower).await;

    let _cluster = swap(cluster).await;
    follower.spawn();
    assert_eq!(value_at(follower.client()).await, "forwarded");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_has_acknowledged_during_a_snapshot_of_another_history_does_not_install_it() {
    let mut original = plain().forgetful().started().await;
    put(&original.client(), "k", "shared").await;
    let mut follower = Follower::start(&original, "edge", &original.addresses(), &[]);
    follower.until_status("it is current", |status| status["obstacle"] == "").await;
    follower.stop();
    original.stop(0).await;
    let copy = original.vouched_copy().started().await;

    // The snapshot's last epoch begins beyond the end of the other log. Its source passes no barrier that would give it away.
    let mut original = original.started().await;
    write(&original, "original", 20, 1).await;
    original.stop(0).await;
    let mut original = original.started().await;
    for key in 0..16 {
        original.client().append(Append::new().put(key.to_string(), incompressible(200_000))).await.unwrap();
    }
    trim_past(&original, 2).await;
    let hub = Follower::start(&original, "hub", &original.addresses(), &[]);
    assert_eq!(value_at(hub.client()).await, "original");
    original.stop(0).await;

    let slow = Proxy::delayed(&hub.address, std::time::Duration::from_millis(100)).await;
    let others = [Proxy::to(copy.address(0)).await, Proxy::to(copy.address(0)).await];
    others.iter().for_each(|link| link.set(Flow::Frozen));
    follower.arguments[1] = format!("--sources={},{},{}", slow.address, others[0].address, others[1].address);
    follower.spawn();
    eventually("it takes a snapshot", async || follower.log().find("taking a snapshot")).await;
    others.iter().for_each(|link| link.set(Flow::Both));
    let client = follower.client();
    tokio::select! {
        _ = put(&client, "k", "forwarded") => {}
        // On a slow machine the snapshot can win, and then nothing is acknowledged.
        _ = eventually("either ends", async || follower.log().find("installed the snapshot")) => return,
    }
    let moved_on =
        async || Some(follower.curl("/v1/keys/k?stale=true")).filter(|value| !value.contains("shared"));
    let value = eventually("its copy moves on", moved_on).await;
    assert!(value.contains("forwarded"), "{value}");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: it waits for its feed")]
async fn a_follower_that_reaches_one_of_two_sources_forwards_before_it_has_caught_up() {
    let cluster = plain().started().await;
    let (mut follower, link) = with_a_slow_link(&cluster).await;
    let end = write_backlog(&cluster).await.position;
    follower.arguments[1] = format!("--sources={},{}", link.address, fresh_address());
    follower.spawn();
    follower.until_status("it is being fed", |status| status["position"].as_u64() > Some(1)).await;
    let client = follower.client();
    let mut writing = std::pin::pin!(put(&client, "k", "forwarded"));
    if tokio::time::timeout(std::time::Duration::from_secs(5), &mut writing).await.is_err() {
        // It must wait for nothing else, so the put ends soon after the feed has.
        follower.until_status("it has caught up", |status| status["position"].as_u64() >= Some(end)).await;
        tokio::time::timeout(std::time::Duration::from_secs(20), writing).await.unwrap();
        panic!("known issue: it waits for its feed");
    }
}

/// A copy can settle a slot that was open as the first proposer meant it, where the original decided otherwise. Its log then
/// has an entry that the original lacks, and yet no new epoch.
#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_is_behind_does_not_go_with_one_source_that_has_settled_an_open_slot_otherwise() {
    let mut original = Cluster::start(3).await;
    let mut follower = Follower::start(&original, "edge", &original.addresses(), &[]);
    write(&original, "shared", 100, 1).await;
    assert_eq!(value_at(follower.client()).await, "shared");
    follower.stop();
    let first = eventually("one proposes first", async || {
        let views = original.status(0).await?.replicas;
        views.into_iter().find(|view| view.rank == 1)?.member?.name[1..].parse::<usize>().ok()
    });
    let first = first.await;
    let (client, others) = (original.client_of(first), [(first + 1) % 3, (first + 2) % 3]);
    for _ in 0..8 {
        client
            .append((0..100).fold(Append::new(), |all, _| all.value(incompressible(10_000))))
            .await
            .unwrap();
    }
    others.iter().for_each(|other| original.pause(*other));
    let opening = tokio::time::timeout(std::time::Duration::from_secs(1), put(&client, "k", "open"));
    assert!(opening.await.is_err());
    drop(client);
    original.kill(&[0, 1, 2]);
    let mut copy = original.snapshot();
    [first, others[0]].into_iter().for_each(|index| copy.spawn(index));
    value_at(copy.client_of(first)).await;
    others.iter().for_each(|other| original.spawn(*other));
    put(&original.client_of(others[0]), "k", "original").await;

    // The follower hears the copy first, and both of the others long before its feed has come to the parting.
    let near = Proxy::delayed(copy.address(first), std::time::Duration::from_millis(100)).await;
    let far = [Proxy::to(original.address(others[0])).await, Proxy::to(original.address(others[1])).await];
    far.iter().for_each(|link| link.set(Flow::Frozen));
    near.set(Flow::AnswersFor(2 << 20));
    follower.arguments[1] = format!("--sources={},{},{}", near.address, far[0].address, far[1].address);
    follower.spawn();
    follower.until_status("it is being fed", |status| status["position"].as_u64() > Some(150)).await;
    far.iter().for_each(|link| link.set(Flow::Both));
    eventually("it has left a source", async || follower.log().find("has another history")).await;
    near.set(Flow::Both);

    put(&follower.client(), "k", "forwarded").await;
    assert_eq!(value_at(original.client_of(others[0])).await, "forwarded", "only the copy has it");
}
