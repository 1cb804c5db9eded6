//! A clone of a cluster's folders has its ID and another history. No client mixes the two.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

use quorumline_client::{Append, Client, Config, Mark};
use serde_json::json;

use crate::adapter::{Language, put};
use crate::follower::Follower;
use crate::harness::{Cluster, Flow, Proxy, eventually, succeed};

/// A cluster of one, and its copy at another address.
async fn twins() -> (Cluster, Cluster) {
    let (original, copy) = (Cluster::found(1, &["init", "--open"]), Cluster::found(1, &["init", "--open"]));
    for part in ["data", "tls"] {
        fs::remove_dir_all(copy.folder(0).join(part)).unwrap();
        succeed(Command::new("cp").arg("-r").arg(original.folder(0).join(part)).arg(copy.folder(0)));
    }
    (original.started().await, copy.started().await)
}

fn write(cluster: &Cluster, value: &str, count: usize) {
    (0..count).for_each(|_| drop(succeed(&mut cluster.command(["append", "-k", "k", value]))));
}

pub async fn a_session_and_a_subscription_refuse_a_copy_of_the_cluster(language: Language) {
    let (mut original, mut copy) = twins().await;
    let mut follower = Follower::start(&original, "edge", &original.addresses(), &[]);
    write(&original, "original", 2);
    write(&copy, "copy", 1);
    copy.stop(0).await;
    let both = json!({ "addresses": [copy.address(0), original.address(0)] });
    let (mut reader, mut subscriber) = (language.connect(both.clone()).await, language.connect(both).await);
    assert_eq!(reader.get("k").await[2], "original");
    subscriber.ok("subscribe", json!({ "from": 2 })).await;
    assert_eq!(subscriber.next().await["entries"], json!([[2, "k", "original"]]));
    let session = reader.ok("session", json!({})).await;
    follower.stop();
    original.stop(0).await;
    copy = copy.started().await;

    let stale = json!({ "key": "k", "stale": true });
    let meanwhile = async {
        // The copy is shorter than what the session has seen, and then longer.
        for more in [0, 3] {
            write(&copy, "copy", more);
            let config = json!({ "addresses": copy.addresses(), "session": session, "patience_ms": 700 });
            let mut heir = language.connect(config).await;
            eventually("it says why it has no replica", async || {
                let reply = heir.append(put("k", "astray")).await;
                assert_eq!(reply["error"], "Unavailable", "{reply}");
                reply["message"].as_str().unwrap().contains("another history").then_some(())
            })
            .await;
        }
        // A restart begins a new epoch of the same history.
        original.spawn(0);
        original.until_ready(0).await;
        write(&original, "original", 1);
    };
    let (found, event, ()) = tokio::join!(reader.ok("get", stale.clone()), subscriber.next(), meanwhile);
    assert_eq!(found["entries"][0][2], "original");
    assert_eq!(event["entries"], json!([[3, "k", "original"]]));

    // A follower of the session's history is welcome, though it starts behind, in an earlier epoch.
    let session = subscriber.ok("session", json!({})).await;
    follower.spawn();
    let mut heir = language.connect(json!({ "addresses": [follower.address], "session": session })).await;
    assert_eq!(heir.ok("get", stale).await["entries"], json!([[3, "k", "original"]]));
}

pub async fn a_copy_that_is_connected_already_is_refused_too(language: Language) {
    let (mut original, copy) = twins().await;
    write(&original, "original", 1);
    write(&copy, "copy", 3);
    // The client opens its pipeline to the copy before it has seen anything, and hears of that only later.
    let proxy = Proxy::to(copy.address(0)).await;
    proxy.set(Flow::Frozen);
    let mut client = language
        .connect(json!({ "addresses": [original.address(0), proxy.address], "patience_ms": 1_000 }))
        .await;
    let get = json!({ "key": "k" });
    eventually("it has read", async || client.ask("get", get.clone()).await.get("ok").cloned()).await;
    original.kill(&[0]);
    proxy.set(Flow::Both);
    for reply in [client.append(put("k", "astray")).await, client.ask("get", get).await] {
        assert!(reply["error"].is_string(), "{reply}");
    }
    assert_eq!(succeed(&mut copy.command(["get", "k"])), "copy");
}

pub async fn a_copy_that_is_too_short_to_check_writes_nothing(language: Language) {
    let (mut original, copy) = twins().await;
    write(&original, "original", 3);
    original.stop(0).await;
    let original = original.started().await;
    let mut client = language.client(&original).await;
    client.put("k", "in a later epoch").await;
    let session = client.ok("session", json!({})).await;

    let config = json!({ "addresses": copy.addresses(), "session": session, "patience_ms": 700 });
    let mut heir = language.connect(config).await;
    eventually("the copy answers", async || {
        let reply = heir.append(put("k", "astray")).await;
        assert!(reply["error"].is_string(), "{reply}");
        reply["message"].as_str().unwrap().contains("another history").then_some(())
    })
    .await;
    assert!(succeed(&mut copy.command(["read"])).is_empty(), "the copy has written the append");
}

/// Its mark is from a replica that had merged the epoch, and it now meets one that has not.
pub async fn a_session_with_a_merged_epoch_is_at_home_only_in_its_series(language: Language) {
    let (original, copy) = twins().await;
    write(&copy, "copy", 1);
    let mut client = language.client(&original).await;
    client.put("k", "original").await;
    let mut session = client.ok("session", json!({})).await;
    session["mark"]["epoch"] = (session["mark"]["epoch"].as_u64().unwrap() >> 32 << 32).into();

    let mut heir = language.connect(json!({ "addresses": original.addresses(), "session": session })).await;
    assert_eq!(heir.get("k").await[2], "original");
    let mut heir = language
        .connect(json!({ "addresses": copy.addresses(), "session": session, "patience_ms": 700 }))
        .await;
    assert_eq!(heir.ask("get", json!({ "key": "k" })).await["error"], "Unavailable");
}

/// The status of a subscription over HTTP, and the ID of its first event.
fn first_event(cluster: &Cluster, header: &str) -> (String, Option<String>) {
    let mut socket = TcpStream::connect(cluster.address(0)).unwrap();
    write!(socket, "GET /v1/subscribe?from=1 HTTP/1.0\r\n{header}\r\n").unwrap();
    let mut lines = BufReader::new(socket).lines().map(Result::unwrap);
    let status = lines.next().unwrap().split(' ').nth(1).unwrap().to_owned();
    (status, lines.find_map(|line| Some(line.strip_prefix("id: ")?.to_owned())))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_ends_before_a_sessions_epoch_feeds_none_of_its_subscriptions() {
    let (mut original, copy) = twins().await;
    write(&copy, "copy", 1);
    write(&original, "original", 3);
    original.stop(0).await;
    let original = original.started().await;
    let bookmark = succeed(&mut original.command(["append", "in a later epoch", "--bookmark"]));
    let header = format!("Quorumline-Bookmark: {}\r\n", bookmark.trim());
    assert_eq!([&original, &copy].map(|cluster| first_event(cluster, &header).0), ["200", "503"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn server_sent_events_do_not_resume_at_a_copy() {
    let (original, copy) = twins().await;
    write(&original, "original", 1);
    write(&copy, "copy", 2);
    let header = format!("Last-Event-ID: {}\r\n", first_event(&original, "").1.unwrap());
    assert_eq!([&original, &copy].map(|cluster| first_event(cluster, &header).0), ["200", "503"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bare_position_is_refused_by_a_copy() {
    let mut original = Cluster::found(1, &["init", "--open"]).started().await;
    write(&original, "shared", 1);
    original.stop(0).await;
    let (copy, original) = (original.vouched_copy().started().await, original.started().await);
    for (writer, other) in [(&original, &copy), (&copy, &original)] {
        let position: u64 = output_of(writer, "append -k k own").trim().parse().unwrap();
        for line in [format!("get k --stale --at-least {position}"), format!("read --from {}", position + 1)]
        {
            output_of(writer, &line);
            assert_fails(other, &line);
        }
    }
}

/// The limit that `docs/guarantees.md` states. A clone of whole machines does not know that it is one, so it does not jump.
#[tokio::test(flavor = "multi_thread")]
async fn a_clone_cannot_tell_a_bare_position_from_one_of_its_own() {
    let (original, clone) = twins().await;
    write(&original, "original", 1);
    write(&clone, "clone", 1);
    assert!(output_of(&clone, "get k --stale --at-least 1").starts_with("clone"));
}

/// All that a command prints. It must succeed.
fn output_of(cluster: &Cluster, line: &str) -> String {
    let output = cluster.command(line.split(' ')).output().unwrap();
    assert!(output.status.success(), "{line}: {output:?}");
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

/// The command must fail with a replica's refusal of its position. One that may only have run out of time gets more, and must fail again.
fn assert_fails(cluster: &Cluster, line: &str) {
    let refusals =
        ["of another history", "is no longer kept", "is in the future", "behind the session's position"];
    let says_why = |timeout| {
        let output = cluster.command(line.split(' ').chain(["--timeout", timeout])).output().unwrap();
        println!("{line}, within {timeout}: {output:?}");
        assert!(!output.status.success(), "{line}");
        refusals.iter().any(|refusal| String::from_utf8_lossy(&output.stderr).contains(refusal))
    };
    assert!(["2s", "10s", "120s"].into_iter().any(says_why), "no replica refused {line}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bookmark_of_the_command_line_is_refused_by_a_copy() {
    let (original, copy) = twins().await;
    let written = output_of(&original, "append -k k original --bookmark");
    let bookmark = written.trim();
    assert_eq!(output_of(&original, "get k --bookmark"), format!("originalas of position {written}"));
    assert!(output_of(&original, "read --bookmark").starts_with(&format!("{bookmark}\tk\t")));
    assert!(output_of(&original, "get k --json --bookmark").contains(&format!(r#""bookmark":"{bookmark}""#)));

    // The copy is first too short to compare, then level, and then ahead.
    let uses = ["get k --stale --at-least", "list --at-least", "read --from", "append -k new v --at-least"];
    for _ in 0..3 {
        for line in uses.iter().chain(&["tail -f --from"]) {
            assert_fails(&copy, &format!("{line} {bookmark}"));
        }
        write(&copy, "copy", 1);
    }
    assert_eq!(output_of(&copy, "list"), "3\tk\tcopy\n");
    for line in uses {
        output_of(&original, &format!("{line} {bookmark}"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bookmark_over_http_is_refused_by_a_copy() {
    let (original, copy) = twins().await;
    // The status, and the answer's own bookmark.
    let ask = |cluster: &Cluster, method: &str, path: &str, bookmark: &str| {
        let mut curl = Command::new("curl");
        curl.args([
            "-s",
            "-o",
            "/dev/null",
            "-m",
            "3",
            "-w",
            "%{http_code} %header{quorumline-bookmark}",
            "-X",
            method,
        ]);
        curl.args(["-H", &format!("Quorumline-Bookmark:{bookmark}")]);
        let output = curl.arg(format!("http://{}/v1/{path}", cluster.address(0))).output().unwrap().stdout;
        let (status, bookmark) = str::from_utf8(&output).unwrap().split_once(' ').unwrap();
        (status.parse::<u16>().unwrap(), bookmark.to_owned())
    };
    let (_, bookmark) = ask(&original, "PUT", "keys/k", "");
    for path in ["keys/k", "keys/absent", "keys", "log"] {
        assert_eq!(ask(&original, "GET", path, "").1, bookmark, "{path}");
    }
    assert_eq!(ask(&original, "PUT", "keys/k?if_at=0", ""), (412, bookmark.clone()));
    assert_eq!(ask(&original, "PUT", "keys/k", &bookmark[..bookmark.len() - 1]).0, 400);
    assert_eq!(ask(&copy, "PUT", "keys/new", &bookmark).0, 503, "a copy that is too short to compare");

    write(&copy, "copy", 2);
    let in_query = ["keys/k?stale=true&min_position", "keys?min_position", "log?from", "subscribe?from"];
    let in_header =
        [("GET", "keys/k"), ("GET", "keys"), ("GET", "log"), ("PUT", "keys/new"), ("DELETE", "keys/k")];
    for (cluster, status) in [(&copy, 503), (&original, 200)] {
        for path in in_query {
            assert_eq!(ask(cluster, "GET", &format!("{path}={bookmark}"), "").0, status, "{path}");
        }
        for (method, path) in in_header {
            assert_eq!(ask(cluster, method, path, &bookmark).0, status, "{method} {path}");
        }
    }
    assert_eq!(output_of(&copy, "list"), "2\tk\tcopy\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listing_over_http_does_not_go_on_at_a_copy() {
    let (original, copy) = twins().await;
    for (cluster, value) in [(&original, "original"), (&copy, "copy")] {
        ["a", "b"].iter().for_each(|key| drop(succeed(&mut cluster.command(["append", "-k", key, value]))));
    }
    let list = |cluster: &Cluster, query: &str| {
        succeed(Command::new("curl").arg("-s").arg(format!("http://{}/v1/keys?{query}", cluster.address(0))))
    };
    let first: serde_json::Value = serde_json::from_str(&list(&original, "limit=1")).unwrap();
    let [ours, theirs] = [&original, &copy]
        .map(|cluster| list(cluster, &format!("page={}", first["next_page"].as_str().unwrap())));
    assert!(ours.contains("original"), "{ours}");
    assert!(theirs.contains("another history"), "{theirs}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_of_a_copy_acknowledges_nothing_ahead_of_its_store() {
    let copy = Cluster::start(1).await;
    let follower = Follower::start(&copy, "edge", &copy.addresses(), &[]);
    let own = follower.client();
    eventually("it passes on outcomes ahead of its store", async || {
        let position = own.append(Append::new().value("copy")).await.unwrap();
        (own.session().mark.position < position).then_some(())
    })
    .await;

    // A session of the original, whose latest epoch begins at the copy's next position.
    let mut session = own.session();
    session.position += 1;
    session.mark = Mark { first: session.position, position: session.position, epoch: 7 };
    let (addresses, patience) = (follower.as_source().into(), Some(Duration::from_millis(700)));
    let heir = Client::new(Config { addresses, patience, session, ..copy.client_config() }).unwrap();
    eventually("it is refused", async || {
        let error = heir.append(Append::new().value("astray")).await.expect_err("it was acknowledged");
        error.to_string().contains("another history").then_some(())
    })
    .await;
    assert!(!succeed(&mut copy.command(["read"])).contains("astray"), "the copy has written the append");
}
