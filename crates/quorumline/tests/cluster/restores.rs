//! After a restore, no position or token comes to mean something else.

use std::fs;
use std::time::{Duration, Instant};

use quorumline_client::{Append, Client, Config, Consistency, Error, Event, Range, Session, Start};

use crate::follower::Follower;
use crate::harness::{Cluster, eventually, refuse, succeed};

const TTL: Duration = Duration::from_secs(3600);

fn back_up(cluster: &Cluster) -> String {
    let file = cluster.dir().join("backup").to_str().unwrap().to_owned();
    succeed(&mut cluster.command(["backup", &file]));
    file
}

async fn restore(size: usize, file: &str) -> Cluster {
    Cluster::found(size, &["restore", file, "--open", "--hold-leases", "0s"]).started().await
}

async fn put(client: &Client, value: &'static str) -> u64 {
    client.append(Append::new().put("flag", value)).await.unwrap()
}

/// Reads a page of one entry at a time.
async fn positions(client: &Client) -> Result<Vec<u64>, Error> {
    let (mut positions, mut next) = (Vec::new(), 1);
    loop {
        let page = client.read(Range::from(next).limit(1), Consistency::Linearizable).await?;
        positions.extend(page.entries.iter().map(|entry| entry.position));
        if page.next > page.position {
            return Ok(positions);
        }
        next = page.next;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_restore_uses_a_token_or_position_of_any_earlier_cluster() {
    let original = Cluster::start(1).await;
    put(&original.client(), "saved").await;
    let first = back_up(&original);
    let restored = restore(1, &first).await;
    let second = back_up(&restored);

    // The original and its restore, a restore of that, and then each backup once more.
    let (mut running, mut earlier) = (vec![restored, original], Vec::new());
    let mut kept = Vec::new();
    for file in [None, None, Some(&second), Some(&first), Some(&second)] {
        let cluster = match file {
            Some(file) => restore(1, file).await,
            None => running.pop().unwrap(),
        };
        let client = cluster.client();
        let lease = client.acquire("leader", "", TTL).await.unwrap();
        let written = put(&client, "dropped").await;
        for &(old_lease, old_position) in &earlier {
            assert!(lease.token > old_position, "the token {} is not above {old_position}", lease.token);
            let fenced = client.append(Append::new().value("").holding(old_lease)).await;
            assert_eq!(fenced, Err(Error::LeaseGone));
            let swapped = client.append(Append::new().put("flag", "").if_at("flag", old_position)).await;
            assert!(matches!(swapped, Err(Error::ConditionFailed { .. })));

            // Whoever has read a dropped entry must not go on as if it were still there.
            let read = client.read(Range::from(old_position + 1), Consistency::Stale).await;
            assert!(matches!(read, Err(Error::Trimmed { .. })), "{read:?}");
            let event = client.subscribe(Start::Position(old_position + 1), "").next().await;
            assert!(matches!(event, Err(Error::Trimmed { .. })), "{event:?}");
            let session = Session { position: old_position, ..Session::default() };
            let veteran = Client::new(Config { session, ..cluster.client_config() }).unwrap();
            let error = veteran.get("flag", Consistency::Stale).await.unwrap_err();
            assert!(error.to_string().contains("a restore"), "{error}");
        }
        assert_eq!(positions(&client).await.unwrap(), [1, lease.token, written]);
        earlier.push((lease, written));
        // Its folder may hold a backup.
        kept.push(cluster);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_log_reaches_subscribers_followers_and_a_replica_that_lost_its_disk() {
    let original = Cluster::start(1).await;
    put(&original.client(), "saved").await;
    let mut cluster = restore(3, &back_up(&original)).await;
    let follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    let client = cluster.client();
    let new = put(&client, "new").await;
    assert!(new > 2);

    let (mut subscription, mut delivered) = (client.subscribe(Start::Position(1), ""), Vec::new());
    while subscription.position() < new {
        let Ok(Event::Entries(entries)) = subscription.next().await else { panic!("the tail has ended") };
        delivered.extend(entries.iter().map(|entry| entry.position));
    }
    assert_eq!(delivered, [1, new]);
    assert_eq!(succeed(&mut cluster.command(["tail"])), format!("1\tflag\tsaved\n{new}\tflag\tnew\n"));

    let edge =
        Client::new(Config { addresses: vec![follower.address.clone()], ..cluster.client_config() }).unwrap();
    assert_eq!(edge.get("flag", Consistency::Linearizable).await.unwrap().entry.unwrap().position, new);
    let read = edge.read(Range::from(3), Consistency::Stale).await;
    assert!(matches!(read, Err(Error::Trimmed { .. })), "{read:?}");

    cluster.kill(&[2]);
    fs::remove_dir_all(cluster.data(2)).unwrap();
    succeed(&mut cluster.command_for("rejoin", 2));
    cluster.spawn(2);
    cluster.until_ready(2).await;
    let alone = cluster.client_of(2);
    assert_eq!(eventually("it has the log", async || positions(&alone).await.ok()).await, [1, new]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_refuses_a_bare_position_that_a_restore_has_dropped() {
    let original = Cluster::start(1).await;
    let file = back_up(&original);
    let dropped = put(&original.client(), "dropped").await;
    let cluster = restore(1, &file).await;
    let follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    let session = Session { position: dropped, ..Session::default() };
    let addresses = vec![follower.address.clone()];
    let veteran = Client::new(Config { addresses, session, ..cluster.client_config() }).unwrap();
    let error = veteran.get("flag", Consistency::Stale).await.unwrap_err();
    assert!(error.to_string().contains("a restore"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_earlier_restore_that_runs_on_never_reaches_the_fences_of_a_later_one() {
    let original = Cluster::start(1).await;
    let file = &back_up(&original);
    // As if they were made three microseconds apart.
    let [earlier, later] = ["1000", "1003"].map(|first| {
        Cluster::found(1, &["restore", file, "--open", "--hold-leases", "0s", "--first-position", first])
    });
    let (earlier, later) = (earlier.started().await, later.started().await);
    let (lease, fence) = later.client().try_acquire("leader", "", TTL).await.unwrap();
    let (mut tokens, mut fences) = (Vec::new(), Vec::new());
    for (number, cluster) in [&original].into_iter().chain([&earlier; 6]).enumerate() {
        let (lease, fence) = cluster.client().try_acquire(format!("lock-{number}"), "", TTL).await.unwrap();
        tokens.push(lease.token);
        fences.push(fence);
    }
    assert!(tokens.contains(&lease.token), "the earlier restore has not reached the later one's positions");
    fences.push(fence);
    assert!(fences.is_sorted_by(|earlier, later| earlier < later), "{fences:?}");
}

/// The backup knows nothing of the lease, nor of any other.
#[tokio::test(flavor = "multi_thread")]
async fn a_restored_cluster_grants_no_lock_until_the_old_holder_must_have_stopped() {
    let mut original = Cluster::start(1).await;
    let file = back_up(&original);
    let old = original.client().try_lock("job", "", Duration::from_secs(30)).await.unwrap();
    original.kill(&[0]);
    let began = Instant::now();
    let restored = Cluster::found(1, &["restore", &file, "--open"]).started().await;
    put(&restored.client(), "other appends are not held back").await;

    let script = "echo $QUORUMLINE_LOCK_FENCE";
    let fence = succeed(&mut restored.command(["lock", "job", "--wait", "2m", "--", "sh", "-c", script]));
    assert!(old.valid_until().is_err() && began.elapsed() >= Duration::from_secs(30), "two holders");
    assert!(fence.trim() > old.fence(), "{fence}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_ends_a_long_hold_back_and_frees_a_lease_that_was_revoked_before_the_backup() {
    let original = Cluster::start(1).await;
    let old = original.client().try_lock("job", "", TTL).await.unwrap();
    succeed(&mut original.command(["delete", "job"]));
    let file = back_up(&original);
    let restored = Cluster::found(1, &["restore", &file, "--open"]).started().await;
    let try_lock = |key| restored.command(["lock", key, "--wait", "0s", "--", "true"]);
    refuse(&mut try_lock("other"), "quorumline lease resume");
    succeed(&mut restored.command(["lease", "resume"]));
    succeed(&mut try_lock("other"));

    succeed(&mut try_lock("job"));

    let kept = Cluster::found(1, &["restore", &file, "--open", "--keep-leases"]).started().await;
    let try_lock = || kept.command(["lock", "job", "--wait", "0s", "--", "true"]);
    refuse(&mut try_lock(), "was revoked");
    succeed(&mut kept.command(["lease", "release", "--force", &old.lease().token.to_string()]));
    succeed(&mut try_lock());
}

/// The release that wrote it marked no request's end. It has a batch of three entries, and then one more entry.
#[tokio::test(flavor = "multi_thread")]
async fn a_batch_from_before_requests_were_marked_is_restored_whole() {
    let cluster = restore(1, concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/unmarked.backup")).await;
    let page = cluster.client().read(Range::from(1), Consistency::Linearizable).await.unwrap();
    assert_eq!(Vec::from_iter(page.entries.iter().map(|entry| entry.continued)), [true, true, false, false]);
}
