//! What holds once `member remove` has answered.

use std::io::{BufRead, BufReader, Read};
use std::process::{Command, Stdio};
use std::time::Duration;

use quorumline_client::{Append, Consistency};

use crate::harness::{Cluster, eventually, fresh_address, refuse, succeed};
use crate::observing::fetch_from;

const REMOVED: &str = "removed from the cluster";

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_that_was_reported_outlasts_a_crash_of_all() {
    for asked in [0, 1] {
        let mut cluster = Cluster::start(2).await;
        cluster.client().append(Append::new().put("key", "value")).await.unwrap();
        succeed(&mut cluster.command(["member", "remove", "r1", "--endpoints", cluster.address(asked)]));
        cluster.kill(&[0, 1]);
        cluster.spawn(0);
        cluster.until_ready(0).await;
        assert_eq!(fetch_from(&cluster, 0, "/v1/keys/key").0, 200);
    }
}

fn assert_refuses_every_read(cluster: &Cluster) {
    let reads = ["/v1/keys/key?stale=true", "/v1/keys?stale=true", "/v1/log?stale=true", "/v1/keys/key"];
    for path in reads.into_iter().chain(["/v1/subscribe?from=1", "/v1/quotas"]) {
        let (code, body) = fetch_from(cluster, 0, path);
        assert!(body.contains(REMOVED) && !body.contains("secret"), "{path}: {code} {body}");
    }
    let mut backup = cluster.command(["backup", "--stale", "--endpoints", cluster.address(0)]);
    refuse(backup.arg(cluster.dir().join("backup")), REMOVED);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_knows_of_its_removal_answers_nobody_even_after_a_restart() {
    let mut cluster = Cluster::start(3).await;
    let client = cluster.client();
    cluster.client_of(0).append(Append::new().put("key", "secret")).await.unwrap();
    cluster.until_applied().await;
    let url = format!("http://{}/v1/subscribe?from=1", cluster.address(0));
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--no-buffer", "--noproxy", "*", "--max-time", "60", &url]);
    let mut subscriber = curl.stdout(Stdio::piped()).spawn().unwrap();
    let (mut events, mut seen) = (BufReader::new(subscriber.stdout.take().unwrap()), String::new());
    assert!(events.read_line(&mut seen).unwrap() > 0);

    // It may miss the slot that removes it, and its own log then never says so.
    cluster.pause(0);
    succeed(&mut cluster.command(["member", "remove", "r0", "--endpoints", cluster.address(1)]));
    cluster.resume(0);
    events.read_to_string(&mut seen).unwrap();
    assert!(subscriber.wait().unwrap().success() && seen.contains(REMOVED), "{seen}");
    assert_refuses_every_read(&cluster);
    client.get("key", Consistency::Stale).await.expect("a client that knows the others moves on");

    eventually("it has noted it", async || cluster.data(0).join("removed").exists().then_some(())).await;
    cluster.kill(&[0, 1, 2]);
    cluster.spawn(0);
    eventually("it listens", async || cluster.status(0).await).await;
    assert_refuses_every_read(&cluster);
}

/// Makes these two dial each other at addresses where nobody listens.
fn cut(cluster: &Cluster, one: usize, other: usize) {
    for (from, to) in [(one, other), (other, one)] {
        cluster.configure(from, "routes", &format!("r{to}"), fresh_address());
    }
}

/// Each end believes the middle only on the other end's signature.
#[tokio::test(flavor = "multi_thread")]
async fn a_chain_of_three_among_five_passes_the_roll_call() {
    let mut cluster = Cluster::start(5).await;
    cluster.kill(&[0, 1, 2, 3, 4]);
    cut(&cluster, 0, 2);
    (0..3).for_each(|index| cluster.spawn(index));
    for end in [0, 2] {
        cluster.until_ready(end).await;
        cluster.client_of(end).append(Append::new().value("through the chain")).await.unwrap();
    }
}

/// The removed member has an entry that the other lacks, and would hand it over as it would a forged one.
#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_missed_a_removal_takes_no_entry_from_that_member() {
    let mut cluster = Cluster::start(5).await;
    cluster.kill(&[0]);
    let position = cluster.client_of(1).append(Append::new().value("missed")).await.unwrap();
    cluster.until_applied().await;
    cluster.pause(1);
    succeed(&mut cluster.command(["member", "remove", "r1", "--endpoints", cluster.address(2)]));
    (2..5).for_each(|index| cluster.pause(index));
    cluster.resume(1);
    cluster.spawn(0);
    tokio::time::sleep(Duration::from_secs(6)).await;
    assert!(eventually("it listens", async || cluster.status(0).await).await.position < position);
    (2..5).for_each(|index| cluster.resume(index));
    cluster.until_ready(0).await;
}
