//! The data folders and backups of every store format open whole.
//!
//! The real binaries of those formats wrote the archives in `../fixtures`. `make.sh` there says what they hold.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use quorumline_client::{Append, Client, Consistency, Error, Keys, Past, Range};
use quorumline_disk::RealDisk;
use quorumline_store::{Limits, Store};
use quorumline_transport::Authority;
use serde_json::Value;
use tempfile::TempDir;

use crate::follower::Follower;
use crate::harness::{Cluster, eventually, quorumline, refuse, succeed};

pub struct Fixture(TempDir);

impl Fixture {
    pub fn unpack(format: &str) -> Self {
        Self::unpack_archive(&format!("format-{format}"))
    }

    pub fn unpack_archive(name: &str) -> Self {
        let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let archive = format!("{}/tests/fixtures/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
        succeed(Command::new("tar").args(["-xzf", &archive, "-C"]).arg(folder.path()));
        // The folders stand for originals, and their stamps would show that they are copies.
        succeed(Command::new("find").arg(folder.path()).args(["-name", "born-*", "-delete"]));
        Self(folder)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn text(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap().trim().into()
    }

    /// The log that the old release printed at a `moment`: when the backup was "saved", or when the replicas were "killed".
    fn positions(&self, moment: &str) -> Vec<u64> {
        let log = json_lines(&self.text(&format!("{moment}/log")));
        log.iter().map(|entry| entry["position"].as_u64().unwrap()).collect()
    }

    /// Three stopped replicas on the old folders, after `migrate`.
    pub fn cluster(&self) -> Cluster {
        let cluster = self.unmigrated_cluster();
        succeed(migrate(&cluster.data(0)).args([cluster.data(1), cluster.data(2)]));
        cluster
    }

    /// Three stopped replicas on the old folders, as if only their binary had changed. They get new keys for the old cluster's name.
    pub fn unmigrated_cluster(&self) -> Cluster {
        let mut cluster = Cluster::found(3, &["init", "--open"]);
        // Other tests have run the same replicas, which no host of these may remember.
        (0..3).for_each(|index| cluster.reboot(index));
        let authority = Authority::generate(self.text("r0/identity").split(' ').nth(2).unwrap()).unwrap();
        fs::write(cluster.dir().join("authority/authority.pem"), authority.certificate_pem()).unwrap();
        fs::write(cluster.dir().join("authority/authority.key"), authority.key_pem()).unwrap();
        fs::remove_file(cluster.dir().join("authority/cluster.toml")).unwrap();
        for index in 0..3 {
            fs::remove_dir_all(cluster.folder(index).join("tls")).unwrap();
            succeed(cluster.command_for("recertify", index).arg("--cluster").arg(cluster.dir()));
            fs::remove_dir_all(cluster.data(index)).unwrap();
            fs::rename(self.path(&format!("r{index}")), cluster.data(index)).unwrap();
            for other in (0..3).filter(|other| *other != index) {
                cluster.configure(other, "routes", &format!("r{index}"), cluster.address(index));
            }
        }
        cluster
    }

    /// The node at `address` must print all that the old release printed at that `moment`.
    pub fn check(&self, moment: &str, cluster: &Cluster, address: &str, subjects: &[&str]) {
        for subject in subjects {
            // Format 1 had no quotas, and formats 1 to 6 had no streams.
            let name = format!("{moment}/{subject}");
            if ["quotas", "streams"].contains(subject) && !self.path(&name).exists() {
                continue;
            }
            let mut old = json_lines(&self.text(&name));
            // Each node cut its segments at its own checkpoints, so their logs begin a few requests apart.
            old.drain(..if *subject == "log" { 12 } else { 0 });
            let from = old[0]["position"].to_string();
            let command = match *subject {
                "log" => vec!["read", "--from", &from],
                "keys" => vec!["list"],
                "rights" => vec!["rights", "list"],
                "streams" => vec!["stream", "list"],
                _ => {
                    // A restore makes the position jump.
                    old[0].as_object_mut().unwrap().remove("position");
                    vec!["quota", "show"]
                }
            };
            let mut new = json_lines(&succeed(cluster.command(command).args(["--json", "-e", address])));
            // The older releases listed rights and quotas among the keys.
            if *subject == "keys" && old[0]["key"].as_str().unwrap().starts_with('.') {
                let controls = succeed(cluster.command(["list", "."]).args(["--json", "-e", address]));
                new.splice(..0, json_lines(&controls));
            }
            // The table of leases grows with this release's first command, and the cluster's default quota with it.
            let leased_keys = "/cluster/limits/leased_keys";
            if let Some(limit) = new[0].pointer_mut(leased_keys).filter(|it| **it == 300_000)
                && old[0].pointer(leased_keys).is_some_and(|old| *old == 50_000)
            {
                *limit = 50_000.into();
            }
            assert_has_all_of(&new.into(), &old.into(), subject);
        }
    }
}

pub const EVERYTHING: &[&str] = &["log", "keys", "rights", "quotas", "streams"];

fn json_lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// A later release may print more fields.
fn assert_has_all_of(new: &Value, old: &Value, path: &str) {
    match (new, old) {
        (_, Value::Object(fields)) => fields
            .iter()
            .for_each(|(name, old)| assert_has_all_of(&new[name], old, &format!("{path}.{name}"))),
        (Value::Array(new), Value::Array(old)) => {
            assert_eq!(new.len(), old.len(), "the length of {path}");
            (0..old.len()).for_each(|at| assert_has_all_of(&new[at], &old[at], &format!("{path}[{at}]")));
        }
        _ => assert_eq!(new, old, "{path}"),
    }
}

/// In the fixtures, a value begins with "more" if another entry of its batch follows. A follower's log of formats 1 to 5 cannot
/// say where batches end, so it may join them.
async fn check_batches(client: &Client, from: u64, may_join: bool) {
    let (mut next, mut continued) = (from, 0);
    loop {
        let page = client.read(Range::from(next), Consistency::Linearizable).await.unwrap();
        for entry in &page.entries {
            let has_more = entry.value.starts_with(b"more");
            assert!(
                entry.continued == has_more || entry.continued && may_join,
                "position {}",
                entry.position
            );
            continued += u32::from(has_more);
        }
        next = page.next;
        if next > page.position {
            return assert!(continued >= 20 && continued % 2 == 0, "{continued} entries have more to follow");
        }
    }
}

/// The request ID is remembered, and each lease is held with the key that is tied to it.
fn check_tables(fixture: &Fixture, cluster: &Cluster) {
    let (id, token) = (fixture.text("request-id"), fixture.text("token"));
    let position = succeed(&mut cluster.command(["append", "--key", "once", "--id", &id, "once"]));
    assert_eq!(position.trim(), fixture.text("request-position"));
    succeed(&mut cluster.command(["lease", "renew", &token]));
    succeed(&mut cluster.command(["lease", "release", &token]));
    assert_eq!(cluster.command(["get", "tied"]).output().unwrap().status.code(), Some(3));
    if fixture.path("lease-id").exists() {
        succeed(&mut cluster.command(["lease", "revoke", &fixture.text("lease-id")]));
        assert_eq!(cluster.command(["get", "granted"]).output().unwrap().status.code(), Some(3));
    }
}

pub fn open_store(folder: &Path) -> Store {
    Store::open(Arc::new(RealDisk::lock(folder).unwrap()), Limits::new(1 << 20)).unwrap()
}

pub fn migrate(folder: &Path) -> Command {
    let mut command = quorumline(["migrate"]);
    command.arg(folder);
    command
}

/// Each command must name both ways forward, and leave every name, byte and mode in the folder as it was.
fn check_refused(commands: &mut [Command], folder: &Path) {
    let archive =
        || Command::new("tar").args(["--create", "--sort=name", "-C"]).args([folder, ".".as_ref()]).output();
    let before = archive().unwrap().stdout;
    for command in commands {
        refuse(command, "start release 0.4.0 on this folder, and run `quorumline raise-version 4` first");
        refuse(command, &format!("`quorumline migrate {}`", folder.display()));
    }
    assert!(archive().unwrap().stdout == before && !before.is_empty(), "{folder:?} has changed");
}

async fn check_folders(format: &str, is_trusted: bool) {
    let (fixture, spare) = (Fixture::unpack(format), Fixture::unpack(format));
    let (saved, killed) = (fixture.positions("saved"), fixture.positions("killed"));
    assert!(killed[0] > 1, "the fixture's log is not trimmed");
    let stored = open_store(&spare.path("r0/store")).head().position;
    assert!(Some(&stored) < killed.last(), "the fixture's WAL holds nothing that its store lacks");
    assert_eq!(Some(&open_store(&spare.path("follower")).head().position), saved.last());

    let mut cluster = fixture.unmigrated_cluster();
    let mut follower = Follower::plan(&cluster, "edge", &cluster.addresses(), &[]);
    fs::rename(fixture.path("follower"), follower.folder.join("data")).unwrap();
    // Release 0.4.0 wrote 7e at cluster version 4, so that needs no migration.
    if format != "7e" {
        let copy = follower.folder.join("data");
        check_refused(
            &mut ["serve", "vouch", "retire"].map(|verb| cluster.command_for(verb, 0)),
            &cluster.data(0),
        );
        check_refused(&mut [follower.command()], &copy);
        succeed(migrate(&copy).envs(is_trusted.then_some(("QUORUMLINE_FOUNDED_BY", "0.1.0"))));
        succeed(migrate(&cluster.data(0)).args([cluster.data(1), cluster.data(2)]));
    }
    // The second round starts on what the migration has left.
    for is_last in [false, true] {
        cluster = cluster.started().await;
        for index in 0..3 {
            fixture.check("killed", &cluster, cluster.address(index), EVERYTHING);
            check_batches(&cluster.client_of(index), 0, false).await;
            assert!(!cluster.log(index).contains("damaged"));
            assert_eq!(cluster.status(index).await.unwrap().cluster_version, 4);
        }
        follower.spawn();
        let client = follower.client();
        eventually("the follower serves", async || client.get("once", Consistency::Linearizable).await.ok())
            .await;
        fixture.check("killed", &cluster, &follower.address, &["log", "keys"]);
        check_batches(&client, killed[12], ["1", "2", "3", "4", "5"].contains(&format) && !is_trusted).await;
        assert!(!follower.log().contains("damaged"));
        follower.stop();
        if is_last {
            check_tables(&fixture, &cluster);
        }
        cluster.kill(&[0, 1, 2]);
    }
}

async fn check_backup(format: &str) {
    let fixture = Fixture::unpack(format);
    let file = fixture.path("backup");
    let restore = ["restore", file.to_str().unwrap(), "--open", "--keep-leases"];
    let cluster = Cluster::found(1, &restore).started().await;
    fixture.check("saved", &cluster, cluster.address(0), EVERYTHING);
    let oldest = cluster.client().read(Range::from(0).limit(1), Consistency::Linearizable).await.unwrap();
    assert_eq!(oldest.entries[0].position, fixture.positions("saved")[0]);
    check_batches(&cluster.client(), 0, false).await;
}

macro_rules! formats {
    ($($name:ident: $format:literal,)*) => {$(
        mod $name {
            #[tokio::test(flavor = "multi_thread")]
            async fn the_folders_of_replicas_and_of_a_follower_open_whole() {
                super::check_folders($format, false).await;
            }

            #[tokio::test(flavor = "multi_thread")]
            async fn the_backup_is_restored_whole() {
                super::check_backup($format).await;
            }
        }
    )*};
}

formats! {
    format_1: "1",
    format_2: "2",
    format_3: "3",
    format_4: "4",
    format_5: "5",
    format_6: "6",
    format_7: "7",
    format_7b: "7b",
    format_7c: "7c",
    format_7d: "7d",
    format_7e: "7e",
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_of_a_cluster_that_release_0_1_0_founded_keeps_the_ends_of_its_batches() {
    check_folders("5", true).await;
}

/// Protobuf merges what is appended to a message, so this can set any field of a stopped replica's manifest.
fn extend_manifest(cluster: &Cluster, field: &[u8]) {
    let path = cluster.data(0).join("store/manifest");
    let mut block = [&fs::read(&path).unwrap(), field].concat();
    let length = block.len() as u32;
    block[4..8].copy_from_slice(&length.to_le_bytes());
    let checksum = crc32c::crc32c(&block[4..]);
    block[..4].copy_from_slice(&checksum.to_le_bytes());
    fs::write(path, block).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_needs_a_later_feature_is_refused_and_not_set_aside() {
    let cluster = Cluster::found(3, &["init", "--open"]);
    extend_manifest(&cluster, b"\x0a\x04zstd");
    refuse(&mut cluster.command_for("serve", 0), "needs the feature \"zstd\"");
    assert!(!cluster.data(0).join("store.damaged").exists());
}

/// A real log of this kind takes 1.4 million requests, so this one is only declared to be unmarked.
#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_may_begin_within_an_old_batch_is_read_only_from_a_position_that_the_reader_names() {
    let mut cluster = Cluster::found(1, &["init", "--open"]).forgetful().started().await;
    let batch = (0..100).fold(Append::new(), |batch, _| batch.value("x".repeat(100)));
    let client = cluster.client();
    eventually("the log is trimmed", async || {
        client.append(batch.clone()).await.unwrap();
        cluster.status(0).await.filter(|status| status.first_position > 1)
    })
    .await;
    let whole = client.append(Append::new().value("whole")).await.unwrap();
    cluster.stop(0).await;
    let mut undelimited_to = Vec::new();
    prost::encoding::uint64::encode(12, &(whole - 2), &mut undelimited_to);
    extend_manifest(&cluster, &undelimited_to);

    let cluster = cluster.started().await;
    refuse(&mut cluster.command(["read"]), &format!("`--from {whole}` gives whole batches"));
    let lines = |arguments: &[&str]| succeed(&mut cluster.command(arguments.iter().copied())).lines().count();
    assert_eq!(lines(&["read", "--from", &(whole - 2000).to_string()]), 2001);
    assert_eq!(lines(&["tail"]), 1);
}

#[tokio::test]
async fn a_rollback_spares_leases_that_old_entries_do_not_name() {
    let fixture = Fixture::unpack("5");
    let (cluster, token) = (fixture.cluster().started().await, fixture.text("token").parse::<u64>().unwrap());
    // The first checkpoint gives up the positions that the old store held. This one comes from the WAL.
    let kept = token + 4;
    let roll_back =
        |key, to: u64| cluster.command(["rollback", key, "--to", &to.to_string(), "-e", cluster.address(0)]);
    for key in ["leader", "tied"] {
        assert_eq!(cluster.client().lease_of(key).await.unwrap().unwrap().token, token);
    }
    succeed(&mut cluster.command(["lease", "release", &token.to_string()]));
    for key in ["leader", "tied"] {
        refuse(&mut roll_back(key, kept), "had one then");
    }
    succeed(&mut cluster.command(["delete", "billing/2/a"]));
    assert!(succeed(&mut roll_back("billing/2/a", kept)).starts_with("changed 1 key"));
}

/// These entries all come from the WALs, so no checkpoint gives up their positions.
#[tokio::test]
async fn a_rollback_refuses_an_old_key_that_has_a_lease_or_may_have_had_one() {
    let (fixture, spare) = (Fixture::unpack("5w"), Fixture::unpack("5w"));
    for index in 0..3 {
        let stored = open_store(&spare.path(&format!("r{index}/store"))).head().position;
        assert_eq!(stored, 0, "a checkpoint came before the fixture's replicas were killed");
    }
    let (mut cluster, token) = (fixture.cluster(), fixture.text("token").parse::<u64>().unwrap());
    // The second round follows a checkpoint.
    for _ in 0..2 {
        cluster = cluster.started().await;
        let roll_back = |key, to: u64| cluster.command(["rollback", key, "--to", &to.to_string()]);
        for key in ["leader", "tied"] {
            refuse(&mut roll_back(key, token - 1), "has a lease");
        }
        let by_prefix = ["rollback", "--prefix", "deleted", "--to", &(token - 2).to_string()];
        refuse(&mut cluster.command(by_prefix), "did not record whether it had a lease");
        for index in 0..3 {
            cluster.stop(index).await;
        }
    }
}

#[tokio::test]
async fn a_rollback_puts_back_an_entry_that_may_have_had_a_lease_only_if_its_key_is_named_alone() {
    let fixture = Fixture::unpack("5");
    let (cluster, token) = (fixture.cluster().started().await, fixture.text("token").parse::<u64>().unwrap());
    let client = cluster.client();
    let seen = client.append(Append::new().delete("tied")).await.unwrap();
    let undo = |keys| client.roll_back(Append::roll_back(keys, Past::Position(token + 4), seen));
    let done = undo(Keys::prefix("tie")).await;
    assert!(matches!(&done, Err(Error::Invalid(why)) if why.contains("that key alone")), "{done:?}");
    assert!(client.get("tied", Consistency::Linearizable).await.unwrap().entry.is_none());
    assert_eq!(undo(Keys::one("tied")).await.unwrap().changed_keys, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_does_not_know_its_longest_lease_is_restored_only_on_the_operators_word() {
    let fixture = Fixture::unpack("1");
    let file = fixture.path("backup");
    let restore = ["restore", file.to_str().unwrap(), "--open", "--end-leases"];
    let mut refused = crate::harness::quorumline(restore);
    refused.args(["--member", "a=a:1,a:2", "--out"]).arg(fixture.path("refused"));
    crate::harness::refuse(&mut refused, "does not know how long");

    let cluster = Cluster::found(1, &[&restore[..], &["--hold-leases", "1h"]].concat()).started().await;
    assert_eq!(cluster.client().get("leader", Consistency::Linearizable).await.unwrap().entry, None);
}
