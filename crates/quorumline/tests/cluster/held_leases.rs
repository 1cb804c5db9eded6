//! What a restore or a move does to leases, and what the operator must say first.

use std::time::Duration;

use quorumline_client::{Append, Consistency, Error, Lease, LeaseId};

use crate::harness::{Cluster, eventually, quorumline, refuse, succeed};

const SHORT: Duration = Duration::from_secs(300);
const LONG: Duration = Duration::from_secs(3600);

/// The lock "job", and the key "node" on a granted lease.
struct Held(Lease, LeaseId);

impl Held {
    async fn at(cluster: &Cluster, ttl: Duration) -> Self {
        let client = cluster.client();
        let (lock, granted) =
            (client.try_acquire("job", "", SHORT).await.unwrap().0, client.grant(ttl).await.unwrap());
        client.append(Append::new().put("plain", "").put_granted("node", "", granted)).await.unwrap();
        cluster.until_applied().await;
        Self(lock, granted)
    }

    /// Fails unless the leases and their keys have either all gone on, or all ended.
    async fn goes_on(&self, cluster: &Cluster) -> bool {
        let (client, Self(lock, granted)) = (cluster.client(), self);
        let has = async |key| client.get(key, Consistency::Linearizable).await.unwrap().entry.is_some();
        let goes_on = has("job").await;
        assert_eq!((has("node").await, has("plain").await), (goes_on, true));
        let expected = if goes_on { Ok(()) } else { Err(Error::LeaseGone) };
        assert_eq!(client.renew(*lock).await, expected);
        assert_eq!(client.append(Append::new().put("result", "").holding(*lock)).await.map(drop), expected);
        assert_eq!(client.keep_alive(&[*granted]).await.unwrap()[0].is_some(), goes_on);
        goes_on
    }
}

async fn holds_leases_back(cluster: &Cluster) -> bool {
    cluster.client().grant(Duration::from_secs(10)).await.is_err_and(|error| error.is_lease_held_back())
}

fn back_up(cluster: &Cluster) -> String {
    let file = cluster.dir().join("backup").to_str().unwrap().to_owned();
    succeed(&mut cluster.command(["backup", &file]));
    file
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_ends_the_leases_and_asks_first_if_a_long_one_has_keys() {
    let (short, long) = tokio::join!(Cluster::start(1), Cluster::start(1));
    let held = Held::at(&short, SHORT).await;
    let mut restored = Cluster::found(3, &["restore", &back_up(&short), "--open"]).started().await;
    assert!(!held.goes_on(&restored).await && holds_leases_back(&restored).await);
    restored.kill(&[0, 1, 2]);
    assert!(!held.goes_on(&restored.started().await).await);

    let (held, file, out) = (Held::at(&long, LONG).await, back_up(&long), long.dir().join("refused"));
    for options in [&[][..], &["--hold-leases", "1h"]] {
        let mut restore = quorumline(["restore", &file, "--member", "a=a:1,a:2", "--out"]);
        refuse(
            restore.arg(&out).args(options),
            "(leases: 1, keys: 1; the longest has 1h and the key \"node\")",
        );
        assert!(!out.join("a").exists());
    }
    for (options, goes_on, waits) in [
        (&["--end-leases"][..], false, true),
        (&["--end-leases", "--hold-leases", "0s"], false, false),
        (&["--keep-leases"], true, false),
        (&["--hold-leases", "0s"], true, false),
    ] {
        let restored = Cluster::found(1, &[&["restore", &file, "--open"], options].concat()).started().await;
        assert_eq!(
            (held.goes_on(&restored).await, holds_leases_back(&restored).await),
            (goes_on, waits),
            "{options:?}"
        );
    }
}

/// The holders for which the operator chose the wait may still act when the restored cluster is lost in its turn.
#[tokio::test(flavor = "multi_thread")]
async fn a_survivors_backup_keeps_a_wait_that_is_under_way() {
    let first = Cluster::start(1).await;
    let mut second =
        Cluster::found(3, &["restore", &back_up(&first), "--open", "--hold-leases", "1h"]).started().await;
    second.client_of(0).append(Append::new().put("key", "base")).await.unwrap();
    second.kill(&[1, 2]);
    second.strand_put(0, "key", "a guess").await;
    second.kill(&[0]);
    second.spawn(0);
    eventually("it answers", async || second.status(0).await).await;
    let file = second.dir().join("backup");
    succeed(second.command(["backup", "--stale", "--unverified"]).arg(&file));

    let third = Cluster::found(1, &["restore", file.to_str().unwrap(), "--open"]).started().await;
    assert_eq!(succeed(&mut third.command(["get", "key"])), "a guess");
    let logged_wait = async || {
        let log = third.log(0);
        log.split_once("holds new leases back for ")?.1.split_once(" s")?.0.parse::<u64>().ok()
    };
    let seconds = eventually("it logs the wait", logged_wait).await;
    assert!(seconds > 3500, "it waits for {seconds} s");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clean_move_touches_no_lease() {
    for is_retired in [false, true] {
        let mut cluster = Cluster::start(1).await;
        let held = Held::at(&cluster, LONG).await;
        cluster.stop(0).await;
        if is_retired {
            succeed(&mut cluster.command_for("retire", 0));
            cluster.move_to_another_host(0);
        }
        succeed(&mut cluster.command_for("vouch", 0));
        let cluster = cluster.started().await;
        assert!(held.goes_on(&cluster).await && !holds_leases_back(&cluster).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_whose_source_was_not_retired_needs_the_operators_word_and_ends_the_leases() {
    for flag in ["--source-lost", "--accept-data-loss"] {
        let mut cluster = Cluster::start(1).await;
        let held = Held::at(&cluster, SHORT).await;
        cluster.stop(0).await;
        cluster.move_to_another_host(0);
        refuse(&mut cluster.command_for("vouch", 0), "--source-lost");
        refuse(cluster.command_for("vouch", 0).arg("--keep-leases"), "--source-lost");
        succeed(cluster.command_for("vouch", 0).arg(flag));
        // This host's anchor now has the folder, which does not undo the loss.
        succeed(&mut cluster.command_for("vouch", 0));
        let cluster = cluster.started().await;
        assert!(!held.goes_on(&cluster).await);
        refuse(&mut cluster.command(["lease", "grant", "10s"]), "quorumline lease resume");
    }
}

/// The replica is killed at once, so the lease is most likely only in its WAL.
#[tokio::test(flavor = "multi_thread")]
async fn a_lossy_move_asks_first_if_a_long_lease_has_keys() {
    for (flag, goes_on) in [("--end-leases", false), ("--keep-leases", true)] {
        let mut cluster = Cluster::start(1).await;
        let held = Held::at(&cluster, LONG).await;
        cluster.kill(&[0]);
        refuse(cluster.command_for("vouch", 0).arg("--source-lost"), "--end-leases");
        succeed(cluster.command_for("vouch", 0).args(["--source-lost", flag]));
        let cluster = cluster.started().await;
        assert_eq!((held.goes_on(&cluster).await, holds_leases_back(&cluster).await), (goes_on, !goes_on));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_folders_loss_is_not_overlooked_beside_a_clean_one() {
    let mut cluster = Cluster::start(3).await;
    let held = Held::at(&cluster, SHORT).await;
    cluster.kill(&[0, 1, 2]);
    succeed(&mut cluster.command_for("vouch", 0));
    succeed(cluster.command_for("vouch", 1).arg("--source-lost"));
    (0..2).for_each(|index| cluster.spawn(index));
    let says_why =
        async || cluster.status(0).await.filter(|status| status.obstacle.contains("--source-lost"));
    eventually("the clean folder says what to do", says_why).await;
    let config =
        quorumline_client::Config { patience: Some(Duration::from_secs(5)), ..cluster.client_config() };
    assert!(quorumline_client::Client::new(config).unwrap().renew(held.0).await.is_err());

    cluster.kill(&[0]);
    succeed(cluster.command_for("vouch", 0).arg("--source-lost"));
    cluster.spawn(0);
    cluster.until_ready(0).await;
    assert!(!held.goes_on(&cluster).await);
}

/// The backup is of cluster version 2, and has never had a lease.
#[tokio::test(flavor = "multi_thread")]
async fn a_restore_raises_the_cluster_version_to_the_newest() {
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/unmarked.backup");
    let cluster = Cluster::found(1, &["restore", file, "--open"]).started().await;
    assert_eq!(cluster.status(0).await.unwrap().cluster_version, quorumline_state::ClusterVersion::NEWEST.0);
    assert!(holds_leases_back(&cluster).await);
}
