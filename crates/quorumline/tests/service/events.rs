//! What server-sent events say when things go wrong.

use serde_json::json;

use super::http::{call, events};
use super::*;

#[tokio::test]
async fn only_the_first_event_of_each_snapshot_says_that_it_begins() {
    let cluster = Cluster::start(1).await;
    let log = connect(&cluster, 0).await;
    for key in ["a", "b", "c"] {
        append(&log, put(key, "x".repeat(300_000))).await.unwrap();
    }
    let snapshot = events(&cluster, "snapshot=true", "").take_while(|(name, _)| name == "snapshot");
    assert_eq!(Vec::from_iter(snapshot.map(|(_, data)| data["begin"] == true)), [true, false, false]);
    assert_eq!(events(&cluster, "snapshot=true&prefix=none", "").next().unwrap().1["begin"], true);
    let (_, resumed) = events(&cluster, "snapshot=true", "Last-Event-ID: 3\r\n").next().unwrap();
    assert_eq!(resumed.get("begin"), None);
}

#[tokio::test]
async fn a_replica_that_is_cut_off_sends_what_it_has_and_never_says_that_there_is_no_more() {
    let mut cluster = Cluster::start(3).await;
    call(&cluster, "PUT", "/v1/keys/a", "1");
    cluster.until_applied().await;
    let open = events(&cluster, "prefix=quiet/", "");
    cluster.kill(&[1, 2]);
    let (name, error) = open.take(30).last().unwrap();
    assert_eq!((name.as_str(), &error["code"]), ("error", &json!("UNAVAILABLE")));

    let names = |query, header| Vec::from_iter(events(&cluster, query, header).take(5).map(|(name, _)| name));
    assert_eq!(names("snapshot=true", ""), ["snapshot", "tail1", "error"]);
    assert_eq!(names("from=1", ""), ["tail1", "error"]);

    (1..3).for_each(|index| cluster.spawn(index));
    cluster.until_ready(0).await;
    assert!(events(&cluster, "", "").take(2).map(|(name, _)| name).eq(["tail1", "tail1"]));
}

/// The third may have acknowledged appends together with the second, before that lost its disk or was restored from an image.
#[tokio::test]
async fn a_peer_whose_vote_does_not_count_is_no_reason_to_say_that_there_is_no_more() {
    for has_rebooted in [false, true] {
        let cluster = Cluster::found(3, &["init", "--open"]).with("consensus", "wait_for_all_voters", true);
        let mut cluster = cluster.started().await;
        let open = events(&cluster, "prefix=quiet/", "");
        cluster.kill(&[1, 2]);
        match has_rebooted {
            true => cluster.reboot(1),
            false => std::fs::remove_dir_all(cluster.data(1).join("wal")).unwrap(),
        }
        cluster.spawn(1);
        assert_eq!(open.take(30).last().unwrap().0, "error", "rebooted: {has_rebooted}");
    }
}

/// The two hear each other, and neither store need have the entry: it may be only in the votes of the one that has rebooted.
#[tokio::test]
async fn after_a_reboot_no_subscriber_is_told_that_it_is_current_before_a_majority_has_confirmed_it() {
    let cluster = Cluster::found(3, &["init", "--open"]).with("consensus", "wait_for_all_voters", true);
    let mut cluster = cluster.started().await;
    cluster.kill(&[0]);
    let append = quorumline_client::Append::new().put("a", "1");
    let acknowledged = cluster.client_of(2).append(append).await.unwrap();
    cluster.kill(&[1, 2]);
    cluster.reboot(1);
    (0..2).for_each(|index| cluster.spawn(index));
    let says_current = |(_, data): (String, serde_json::Value)| {
        let position = data["position"].as_u64().filter(|position| data["head"] == *position);
        assert!(position.is_none_or(|position| position >= acknowledged), "a false lag of 0: {data}");
        position.is_some()
    };
    let subscribe = || events(&cluster, "snapshot=true", "").take(2).map(says_current);
    eventually("it feeds a subscriber", async || cluster.status(0).await.and_then(|_| subscribe().max()))
        .await;

    cluster.spawn(2);
    let subscribe = || events(&cluster, "", "").take(3).any(says_current);
    eventually("it says that the subscriber is current", async || subscribe().then_some(())).await;
}

#[tokio::test]
async fn an_event_source_is_told_to_come_back_to_a_replica_that_is_starting() {
    let mut cluster = Cluster::found(3, &["init", "--open"]);
    cluster.spawn(0);
    let url = format!("http://{}/v1/subscribe", cluster.address(0));
    eventually("plain curl is refused", async || (curl(&url, &["--max-time", "2"]).0 == 503).then_some(()))
        .await;
    let as_event_source = ["--include", "--header", "Accept: text/event-stream"];
    let (status, response) = curl(&url, &as_event_source);
    assert_eq!(status, 200);
    for part in ["text/event-stream", "x-accel-buffering: no", "event: error", "UNAVAILABLE", "retry: 1000"] {
        assert!(response.contains(part), "no {part:?} in {response}");
    }
    assert_eq!(curl(&format!("{url}?form=1"), &as_event_source).0, 400, "a lasting error must end it");
}

#[tokio::test]
async fn an_event_tells_how_long_after_the_request_it_was_made() {
    let cluster = Cluster::start(1).await;
    let asked_at = std::time::Instant::now();
    let (_, third) = events(&cluster, "", "").nth(2).unwrap();
    let clock_ms = third["clock_ms"].as_u64().expect("it has no clock");
    assert!((500..=asked_at.elapsed().as_millis() as u64 + 1).contains(&clock_ms), "{third}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_subscription_is_silent_for_under_40_seconds_while_others_hold_its_memory() {
    use std::io::Write;
    use std::time::{Duration, Instant};

    let cluster = Cluster::start(1).await;
    let log = connect(&cluster, 0).await;
    for _ in 0..24 {
        append(&log, put("large", "x".repeat(1_000_000))).await.unwrap();
    }
    let mut responses = events(&cluster, "prefix=live", "");
    let unread = |_| {
        let mut socket = std::net::TcpStream::connect(cluster.address(0)).unwrap();
        socket.write_all(b"GET /v1/subscribe?from=1 HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
        socket
    };
    let _unread = Vec::from_iter((0..40).map(unread));
    let (began, mut longest) = (Instant::now(), Duration::ZERO);
    while longest < Duration::from_secs(3) && began.elapsed() < Duration::from_secs(30) {
        append(&log, put("live", "x".repeat(1_000_000))).await.unwrap();
        let mut since = Instant::now();
        let mut timed = responses.by_ref().inspect(|_| {
            longest = longest.max(std::mem::replace(&mut since, Instant::now()).elapsed());
        });
        timed.find(|(_, data)| data["entries"][0]["key"] == "live").expect("the subscription has ended");
    }
    assert!((3..40).contains(&longest.as_secs()), "{longest:?}");
}
