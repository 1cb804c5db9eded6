//! No call takes its bounds or its bookmark for anything but what the caller gave.

use super::*;

fn post(cluster: &Cluster, path: &str, body: &str) -> Value {
    serde_json::from_str(&succeed(curl(cluster.address(0), "POST", path).args(["--data-binary", body])))
        .unwrap()
}

#[tokio::test]
async fn a_parameter_that_is_not_text_is_refused() {
    let cluster = Cluster::start(1).await;
    put(&cluster.client(), "ké", "").await;
    for (method, path) in
        [("DELETE", "range?start=k&end=k%80"), ("POST", "purge?key=k%FF"), ("GET", "keys?prefix=k%C3")]
    {
        assert_eq!(call(&cluster, method, path)["code"], "INVALID", "{path}");
    }
    assert_eq!(call(&cluster, "DELETE", "range?key=k%C3%A9")["deleted"], 1);
}

#[tokio::test]
async fn a_bound_that_may_be_an_unset_variable_deletes_nothing() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    client.append(Append::new().put("a", "").put("z", "")).await.unwrap();
    for keys in [
        json!({ "start": "b", "end": null }),
        json!({ "start": null, "end": "b" }),
        json!({ "start": "", "end": "b" }),
    ] {
        let body = json!({ "then": [{ "delete": keys }] }).to_string();
        assert_eq!(post(&cluster, "txn", &body)["code"], "INVALID", "{body}");
    }
    for keys in [Keys::prefix(""), Keys::range("b", ""), Keys::from_key("")] {
        assert!(matches!(client.delete_all(keys).await, Err(Error::Invalid(_))));
    }
    assert_eq!(client.delete_all(Keys::from_key("b")).await, Ok(1));
    assert_eq!(client.delete_all(Keys::all()).await, Ok(1));
}

#[tokio::test]
async fn a_stepwise_delete_in_doubt_says_to_repeat_it_as_it_is() {
    let cluster = Cluster::start(3).await;
    put(&cluster.client_of(0), "k", "").await;
    let mut delete = cluster.command([
        "delete",
        "--prefix",
        "k",
        "--in-steps",
        "--timeout",
        "2s",
        "-e",
        cluster.address(0),
    ]);
    // A replica that has already missed its peers takes no append.
    let said = eventually("the outcome is unknown", async || {
        [1, 2].into_iter().for_each(|index| cluster.pause(index));
        let output = delete.output().unwrap();
        [1, 2].into_iter().for_each(|index| cluster.resume(index));
        cluster.until_ready(0).await;
        (output.status.code() == Some(6)).then(|| String::from_utf8(output.stderr).unwrap())
    })
    .await;
    assert!(said.contains("repeat the command") && !said.contains("--id"), "{said}");
}

#[tokio::test]
async fn every_read_refuses_a_bookmark_of_another_log() {
    let (cluster, other) = (Cluster::start(1).await, Cluster::start(1).await);
    put(&cluster.client(), "k", "").await;
    put(&other.client(), "k", "").await;
    let only_bookmark = ["-o", "/dev/null", "-w", "%header{quorumline-bookmark}"];
    let theirs = succeed(curl(other.address(0), "GET", "keys/k").args(only_bookmark));
    for (bookmark, code) in [(&*theirs, "UNAVAILABLE"), ("99", "FUTURE_POSITION")] {
        for path in [
            "streams",
            "leases",
            "leases/1",
            "grants/1",
            "keys",
            "keys/k",
            "log",
            "range?key=k",
            "history?key=k",
            "objects/o",
        ] {
            let header = format!("Quorumline-Bookmark: {bookmark}");
            let answer = succeed(curl(cluster.address(0), "GET", path).args(["-H", &header]));
            assert!(answer.contains(code), "{path} with {bookmark}: {answer}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_that_waits_for_a_position_fails_if_the_log_jumps_over_it() {
    let mut cluster = Cluster::start(1).await;
    let follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    put(&follower.client(), "k", "before").await;
    follower.client().get("k", Linearizable).await.unwrap();
    cluster.stop(0).await;
    cluster.vouch(0);
    // Each read waits for a second, so with several, one is waiting when the jump comes.
    let readers = [(); 3].map(|()| {
        let mut read = curl(&follower.address, "GET", "keys/k?stale=true&min_position=9");
        std::thread::spawn(move || {
            std::iter::repeat_with(|| succeed(&mut read))
                .find(|answer| !answer.contains("UNAVAILABLE"))
                .unwrap()
        })
    });
    let cluster = cluster.started().await;
    put(&cluster.client(), "k", "after").await;
    for answer in readers.map(|reader| reader.join().unwrap()) {
        assert!(answer.contains("WRONG_CLUSTER"), "{answer}");
    }
}

#[tokio::test]
async fn a_byte_order_mark_is_skipped_in_json_and_named_in_rights() {
    let cluster = Cluster::start(1).await;
    assert_eq!(post(&cluster, "log", "\u{feff}{\"writes\": [{\"value\": \"\"}]}")["position"], 1);
    assert_eq!(post(&cluster, "txn", "\u{feff}{}")["succeeded"], true);
    assert_eq!(cluster.shell("echo '\u{feff}{\"value\": \"\"}' | quorumline append --batch"), "2\n");
    refuse(&mut cluster.command(["append", "--key", ".rights/app", "\u{feff}read"]), "byte order mark");
}
