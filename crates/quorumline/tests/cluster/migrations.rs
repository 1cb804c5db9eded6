//! `quorumline migrate`, on the folders of clusters that crashed. `../fixtures/crash.sh` says what they hold.

use std::fs;
use std::process::{Command, Stdio};
use std::time::Duration;

use quorumline_client::{
    Append, Client, Compare, Config, Consistency::Linearizable, Error, Keys, Lease, Operand, Past, PutOp,
    Range, ReadOp, Relation, Txn,
};

use crate::follower::Follower;
use crate::formats::{Fixture, migrate, open_store};
use crate::harness::{Cluster, eventually, quorumline, refuse, succeed};

/// The position, key and value of each append that the old release acknowledged.
fn acknowledged(fixture: &Fixture) -> Vec<(u64, String, String)> {
    let parse = |line: &str| {
        let mut words = line.split(' ');
        let mut next = || words.next().unwrap_or_default().to_owned();
        (next().parse().unwrap(), next(), next())
    };
    fixture.text("acknowledged").lines().map(parse).collect()
}

/// A replica that has caught up from a snapshot refuses some pages until it has fetched the older entries.
async fn log_of(client: &Client) -> Vec<(u64, String, String)> {
    let (mut log, mut next) = (Vec::new(), 1);
    loop {
        let page =
            eventually("a page is read", async || client.read(Range::from(next), Linearizable).await.ok())
                .await;
        log.extend(
            page.entries
                .into_iter()
                .map(|it| (it.position, it.key, String::from_utf8(it.value.into()).unwrap())),
        );
        next = page.next;
        if next > page.position {
            return log;
        }
    }
}

/// The `late` replica is migrated and started only once the other two have served.
async fn check_crash(release: &str, late: usize) {
    let name = format!("crash-{release}");
    let (fixture, spare) = (Fixture::unpack_archive(&name), Fixture::unpack_archive(&name));
    let acknowledged = acknowledged(&fixture);
    let stored = [0, 1, 2].map(|index| open_store(&spare.path(&format!("r{index}/store"))).head().position);
    assert!(
        stored[2] < stored[1] && stored[1] < acknowledged.len() as u64,
        "the fixture's stores are at {stored:?}"
    );

    let mut cluster = fixture.unmigrated_cluster();
    assert!(cluster.wal_holds(0, "undecided") && !cluster.wal_holds(1, "undecided"));
    for index in (0..3).filter(|index| *index != late) {
        succeed(&mut migrate(&cluster.data(index)));
        cluster.spawn(index);
    }
    let position = cluster.client().append(Append::new().put("migrated", "yes")).await.unwrap();
    let served = log_of(&cluster.client()).await;
    assert_eq!(served[..acknowledged.len()], acknowledged);
    assert!(served.contains(&(position, "migrated".into(), "yes".into())));

    succeed(&mut migrate(&cluster.data(late)));
    cluster.spawn(late);
    cluster.until_ready(late).await;
    // The put that only r0 took may still be written, so the logs are compared up to a later append.
    let end = cluster.client().append(Append::new().put("end", "")).await.unwrap() as usize;
    let log = log_of(&cluster.client()).await;
    assert_eq!(log[..served.len()], served);
    assert!(log.iter().filter(|(_, key, _)| key == "stranded").count() <= 1);
    for index in 0..3 {
        cluster.until_ready(index).await;
        assert_eq!(log_of(&cluster.client_of(index)).await[..end], log[..end], "replica {index}");
        assert_eq!(cluster.status(index).await.unwrap().cluster_version, 4);
    }
    let raise =
        async || cluster.command(["raise-version", "5"]).output().unwrap().status.success().then_some(());
    eventually("the version is raised again", raise).await;
}

macro_rules! crashes {
    ($($name:ident: $release:literal,)*) => {$(
        #[tokio::test(flavor = "multi_thread")]
        async fn $name() {
            tokio::join!(check_crash($release, 0), check_crash($release, 1), check_crash($release, 2));
        }
    )*};
}

crashes! {
    any_majority_of_crashed_folders_of_0_1_0_has_every_acknowledged_append: "0.1.0",
    any_majority_of_crashed_folders_of_0_2_0_has_every_acknowledged_append: "0.2.0",
    any_majority_of_crashed_folders_of_0_3_0_has_every_acknowledged_append: "0.3.0",
    any_majority_of_crashed_folders_of_0_4_0_has_every_acknowledged_append: "0.4.0",
}

#[tokio::test(flavor = "multi_thread")]
async fn a_minority_of_migrated_folders_takes_no_append_and_says_what_it_waits_for() {
    let fixture = Fixture::unpack_archive("crash-0.2.0");
    let mut cluster = fixture.unmigrated_cluster();
    succeed(&mut migrate(&cluster.data(1)));
    cluster.spawn(1);
    let advice = "start a majority of the replicas after `quorumline migrate`";
    cluster.until_logged(1, advice).await;
    assert!(eventually("it answers", async || cluster.status(1).await).await.obstacle.contains(advice));
    let mut put = Command::new("curl");
    put.args(["--silent", "--noproxy", "*", "-X", "PUT", "--data", "too early"]);
    let refusal = succeed(put.arg(format!("http://{}/v1/keys/refused", cluster.address(1))));
    assert!(refusal.contains("UNAVAILABLE"), "{refusal}");
    assert!(!cluster.wal_holds(1, "too early"));
    refuse(&mut migrate(&cluster.data(1)), "another process is using");

    // A crash before the raise needs no second `migrate`.
    cluster.kill(&[1]);
    succeed(&mut migrate(&cluster.data(2)));
    (1..3).for_each(|index| cluster.spawn(index));
    let client =
        Client::new(Config { addresses: cluster.addresses()[1..].into(), ..cluster.client_config() });
    assert_eq!(log_of(&client.unwrap()).await, acknowledged(&fixture));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_migration_that_is_killed_at_any_moment_can_be_repeated() {
    // Format 1 has the most to convert.
    let fixture = Fixture::unpack("1");
    let cluster = fixture.unmigrated_cluster();
    for index in 0..3 {
        for delay_us in (0..).step_by(300 + 200 * index) {
            let mut process = migrate(&cluster.data(index)).stderr(Stdio::null()).spawn().unwrap();
            std::thread::sleep(Duration::from_micros(delay_us));
            process.kill().unwrap();
            if let Some(code) = process.wait().unwrap().code() {
                assert_eq!(code, 0);
                break;
            }
        }
    }
    let cluster = cluster.started().await;
    for index in 0..3 {
        fixture.check("killed", &cluster, cluster.address(index), crate::formats::EVERYTHING);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_folder_whose_store_is_damaged_is_migrated_and_repaired() {
    let fixture = Fixture::unpack_archive("crash-0.2.0");
    let cluster = fixture.unmigrated_cluster();
    let files = fs::read_dir(cluster.data(0).join("store")).unwrap().map(|file| file.unwrap());
    for rows in files.filter(|file| file.file_name().to_str().unwrap().starts_with("rows")) {
        fs::write(rows.path(), "garbled").unwrap();
    }
    let output = migrate(&cluster.data(0)).args([cluster.data(1), cluster.data(2)]).output().unwrap();
    assert!(
        output.status.success() && String::from_utf8_lossy(&output.stderr).contains("must be repaired"),
        "{output:?}"
    );
    let (cluster, acknowledged) = (cluster.started().await, acknowledged(&fixture));
    assert_eq!(log_of(&cluster.client_of(0)).await[..acknowledged.len()], acknowledged);
}

/// The move is applied before the raise, so the old rules alone would let the holder go on.
#[tokio::test(flavor = "multi_thread")]
async fn old_folders_that_have_lost_appends_are_migrated_and_vouched_for_and_stop_the_holder_of_a_lock() {
    let fixture = Fixture::unpack_archive("crash-mixed");
    let cluster = fixture.cluster();
    for index in 0..3 {
        succeed(cluster.command_for("vouch", index).args(["--accept-data-loss", "--end-leases"]));
    }
    let cluster = cluster.started().await;
    assert_eq!(cluster.client().get("counter", Linearizable).await.unwrap().entry.unwrap().value, "3");
    assert_eq!(cluster.status(0).await.unwrap().cluster_version, 4);
    let renewal = cluster.client().renew(Lease { token: fixture.text("token").parse().unwrap() }).await;
    assert!(renewal.as_ref().is_err_and(Error::is_lease_held_back), "{renewal:?}");
}

#[test]
fn a_path_that_is_no_data_folder_is_refused_before_any_folder_is_migrated() {
    let cluster = Fixture::unpack_archive("crash-0.2.0").unmigrated_cluster();
    for wrong in [cluster.folder(1), cluster.data(1).join("store"), cluster.data(1).join("wal")] {
        refuse(migrate(&cluster.data(0)).arg(wrong), "not the data folder of a replica or a follower");
    }
    refuse(quorumline(["migrate"]).arg(cluster.dir().join("absent")), "No such file");
    refuse(&mut cluster.command_for("serve", 0), "quorumline migrate");
}

/// The replicas serve, and have changed the keys, before the follower of release 0.1.0 is migrated and started.
async fn with_a_follower_of_0_1_0(fixture: &Fixture) -> (Cluster, Follower) {
    let cluster = fixture.cluster().started().await;
    let client = cluster.client();
    client.append((0..50).fold(Append::new(), |batch, n| batch.put(format!("more/{n}"), "x"))).await.unwrap();
    client.append(Append::new().put("counter", "4")).await.unwrap();
    succeed(&mut cluster.command(["purge", "purged-late"]));
    let mut follower = Follower::plan(&cluster, "edge", &cluster.addresses(), &[]);
    fs::rename(fixture.path("follower"), follower.folder.join("data")).unwrap();
    succeed(&mut migrate(&follower.folder.join("data")));
    follower.spawn();
    (cluster, follower)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_of_0_1_0_that_a_later_release_has_fed_gets_the_true_revisions() {
    let (fixture, spare) = (Fixture::unpack_archive("crash-mixed"), Fixture::unpack_archive("crash-mixed"));
    let (kept, _) = open_store(&spare.path("follower")).held_from(1).unwrap();
    assert_eq!(
        kept.last().map(|it| it.revision() == it.position),
        Some(true),
        "the fixture's follower is right"
    );

    let (cluster, follower) = with_a_follower_of_0_1_0(&fixture).await;
    let keys = async |client: Client| {
        let found = client.ranges(vec![ReadOp::new(Keys::prefix(""))], Linearizable).await.ok()?;
        let entries = found.txn?.results.remove(0).entries;
        let metas = Vec::from_iter(entries.iter().map(|it| it.meta.clone()));
        Some((found.revision, entries, metas))
    };
    let truth = keys(cluster.client()).await.unwrap();
    eventually("it has the true keys", async || keys(follower.client()).await.filter(|it| *it == truth))
        .await;
    let near = follower.client();
    let (_, entries, _) = keys(near.clone()).await.unwrap();
    let seen = entries.into_iter().find(|it| it.key == "counter").unwrap().meta.unwrap().revision;
    let unchanged =
        Compare::new(Keys::one("counter"), Relation::Equal, Operand::Revision(seen.cast_signed()));
    near.txn(Txn::new().when(unchanged).then(PutOp::new("counter", "5"))).await.unwrap();
    assert_eq!(near.get("counter", Linearizable).await.unwrap().entry.unwrap().value, "5");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_of_0_1_0_erases_the_values_that_were_purged_before_and_after_the_migration() {
    let fixture = Fixture::unpack_archive("crash-mixed");
    let secrets = ["correct-horse-battery", "hunter-of-secrets"];
    let holds = |folder: &std::path::Path, secret| {
        Command::new("grep").args(["-rqs", secret]).arg(folder).status().unwrap().success()
    };
    assert!(secrets.iter().all(|secret| holds(&fixture.path("follower"), *secret)));

    let (_cluster, follower) = with_a_follower_of_0_1_0(&fixture).await;
    follower.client().get("counter", Linearizable).await.unwrap();
    for secret in secrets {
        let is_gone = async || (!holds(&follower.folder, secret)).then_some(());
        eventually("no file of the follower has the value", is_gone).await;
        follower.client().get("counter", Linearizable).await.unwrap();
        assert!(!follower.curl("/v1/log?from=1").contains(secret));
    }
}

/// Release 0.1.0 recorded no times. The key was "first" at that time, and became "second" two seconds later.
#[tokio::test(flavor = "multi_thread")]
async fn a_time_among_the_entries_of_0_1_0_is_refused_after_a_migration() {
    let fixture = Fixture::unpack_archive("crash-mixed");
    let (cluster, then) = (fixture.cluster().started().await, fixture.text("time-ms"));
    let client = cluster.client();
    client.append(Append::new().put("flags/dark", "third")).await.unwrap();
    for (method, path) in [
        ("GET", "range?prefix=flags/&at_time"),
        ("GET", "log?prefix=flags/&from_time"),
        ("POST", "rollback?prefix=flags/&to_time"),
    ] {
        let url = format!("http://{}/v1/{path}={then}", cluster.address(0));
        let answer = succeed(Command::new("curl").args(["--silent", "--noproxy", "*", "-X", method, &url]));
        assert!(answer.contains("TRIMMED"), "{path}: {answer}");
    }
    assert_eq!(client.get("flags/dark", Linearizable).await.unwrap().entry.unwrap().value, "third");
}

/// One lock was released under 0.1.0 after the position to roll back to, and another was taken then and is still held.
#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_after_a_migration_neither_ends_nor_revives_a_lock_of_0_1_0() {
    let fixture = Fixture::unpack_archive("crash-mixed");
    let (cluster, token) = (fixture.cluster().started().await, fixture.text("token"));
    let (good, ..) = acknowledged(&fixture).into_iter().find(|(_, key, _)| key == "app/flag").unwrap();
    let client = cluster.client_of(0);
    let seen = client.append(Append::new().put("app/flag", "bad")).await.unwrap();
    let done = client.roll_back(Append::roll_back(Keys::prefix("app/"), Past::Position(good), seen)).await;
    assert!(
        matches!(&done, Err(Error::Invalid(why)) if why.contains("roll back that key alone")),
        "{done:?}"
    );
    refuse(&mut cluster.command(["rollback", "app/leader", "--to", &good.to_string()]), "has a lease");
    client.roll_back(Append::roll_back(Keys::one("app/flag"), Past::Position(good), seen)).await.unwrap();
    assert_eq!(client.get("app/flag", Linearizable).await.unwrap().entry.unwrap().value, "good");
    succeed(&mut cluster.command(["lease", "renew", &token]));
    client.try_acquire("app/job", "worker-3", Duration::from_secs(10)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_is_told_that_its_rollback_goes_further_back_than_the_history() {
    let cluster = Fixture::unpack_archive("crash-mixed").cluster().started().await;
    let client = cluster.client_of(0);
    let seen = client.append(Append::new().put("counter", "9")).await.unwrap();
    let done = client.roll_back(Append::roll_back(Keys::one("counter"), Past::Position(1), seen)).await;
    assert!(matches!(done, Err(Error::Trimmed { .. })), "{done:?}");
}
