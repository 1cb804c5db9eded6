//! One tenant against the rest, on real processes: quotas, small disks, and the privacy of the files.

mod harness;

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use futures::{StreamExt, stream};
use quorumline_api::log_client::LogClient;
use quorumline_api::{self as api, AppendRequest, Code};
use quorumline_client::Consistency::Linearizable;
use quorumline_client::{Append, Client, Config, Credentials, Error};
use serde_json::Value;

use self::harness::{BINARY, Cluster, eventually, quorumline, refuse, succeed};

const MIB: usize = 1 << 20;

async fn enrol(cluster: &Cluster, service: &str, rights: &str) -> Client {
    let out = cluster.dir().join(service);
    succeed(quorumline(["certify", service, "--cluster"]).arg(cluster.dir()).arg("--out").arg(&out));
    cluster
        .client()
        .append(Append::new().put(format!(".rights/{service}"), rights.to_owned()))
        .await
        .unwrap();
    let credentials = Some(Credentials::load(out).unwrap());
    Client::new(Config { credentials, ..cluster.client_config() }).unwrap()
}

fn quotas(command: &mut Command) -> Value {
    serde_json::from_str(&succeed(command.args(["quota", "show", "--json"]))).unwrap()
}

fn curl(cluster: &Cluster, path: &str, arguments: &[&str]) -> String {
    let url = format!("http://{}{path}", cluster.address(0));
    succeed(Command::new("curl").args(["-s", "--noproxy", "*", "-w", " %{http_code}", &url]).args(arguments))
}

/// Serves from a copy of the replica's data on a file system of this size, which only it can see.
fn spawn_on_small_disk(cluster: &mut Cluster, index: usize, size: &str) {
    const SCRIPT: &str = r#"set -e; cp -a "$2" "$2.seed"; mount -t tmpfs -o "size=$3" tmpfs "$2"; cp -a "$2.seed/." "$2"
        exec "$0" serve --config "$1""#;
    let mut command = Command::new("unshare");
    command.args(["--user", "--map-root-user", "--mount", "sh", "-c", SCRIPT, BINARY]);
    command.arg(cluster.config(index)).arg(cluster.data(index)).arg(size);
    cluster.spawn_as(index, command);
}

/// Puts values of 1 MiB, many at once, and returns the keys that were written and the errors of the rest.
async fn flood(client: &Client, count: usize) -> (Vec<String>, Vec<Error>) {
    let value = bytes::Bytes::from(vec![7; MIB]);
    let puts = stream::iter(0..count).map(async |number| {
        let key = format!("big/{number}");
        client.append(Append::new().put(&key, value.clone())).await.map(|_| key)
    });
    let results: Vec<_> = puts.buffer_unordered(32).collect().await;
    let errors = results.iter().filter_map(|result| result.clone().err()).collect();
    (results.into_iter().flatten().collect(), errors)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_that_fills_small_disks_stops_no_replica_and_its_deletes_free_space() {
    fill_small_disks_and_delete(None).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_slept_while_the_disks_filled_does_not_overfill_its_own_by_catching_up() {
    fill_small_disks_and_delete(Some(2)).await;
}

/// The quotas and the retention are at their defaults, so both are far larger than the disks.
async fn fill_small_disks_and_delete(sleeper: Option<usize>) {
    let mut cluster = Cluster::found(3, &["init"]);
    // The default history may hold all that fits these disks, and the sleeper would then need no catch-up.
    for index in (0..3).filter(|index| sleeper.is_some_and(|sleeper| sleeper != *index)) {
        cluster.configure(index, "consensus", "history_bytes", 32 << 20);
    }
    (0..3).for_each(|index| spawn_on_small_disk(&mut cluster, index, "400000000"));
    for index in 0..3 {
        cluster.until_ready(index).await;
    }
    let (root, tenant) = (cluster.client(), enrol(&cluster, "tenant", "write big/").await);
    root.append(Append::new().put("flags/a", "on")).await.unwrap();

    // The WAL shrinks after each flood and leaves room for a little more, until the keys alone fill the disks.
    let mut written = Vec::new();
    sleeper.inspect(|index| cluster.pause(*index));
    for _ in 0..3 {
        let (keys, errors) = flood(&tenant, 500).await;
        assert!(errors.iter().any(|error| matches!(error, Error::DiskFull(_))), "{errors:?}");
        written.extend(keys);
    }
    if let Some(index) = sleeper {
        cluster.resume(index);
        cluster.until_logged(index, "stopped fetching").await;
    }
    let shown = quotas(&mut cluster.command([]));
    println!("{} values were written: {shown}", written.len());
    assert!(written.len() >= 50);
    assert_eq!(root.get(&written[0], Linearizable).await.unwrap().entry.unwrap().value.len(), MIB);

    let deletes = (0..500).fold(Append::new(), |append, number| append.delete(format!("big/{number}")));
    tenant.append(deletes).await.unwrap();
    for index in 0..3 {
        let is_small = |status: &api::StatusResponse| status.disk_bytes < 110_000_000;
        eventually("the space is free", async || cluster.status(index).await.filter(is_small)).await;
    }
    eventually("growth is taken", async || root.append(Append::new().put("flags/a", "off")).await.ok()).await;
    assert_eq!(flood(&tenant, 10).await.1, []);
    // This fails for a replica that has ended by itself.
    cluster.kill(&[0, 1, 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn growth_is_refused_at_every_replica_just_while_the_majority_needs_a_low_disk() {
    let cluster = Cluster::found(3, &["init", "--open"]);
    cluster.configure(1, "storage", "reserved_bytes", i64::MAX);
    let mut cluster = cluster.started().await;
    let client = cluster.client_of(0);
    let put = async |key| client.append(Append::new().put(key, "v")).await;
    let has_heard = async || (quotas(&mut cluster.command([]))["low_disks"][0] == "r1").then_some(());
    eventually("the low disk is reported", has_heard).await;
    eventually("a minority stops nothing", async || put("old").await.ok()).await;

    cluster.kill(&[2]);
    eventually("growth is refused", async || matches!(put("k").await, Err(Error::DiskFull(_))).then_some(()))
        .await;
    assert!(curl(&cluster, "/v1/keys/k", &["-X", "PUT", "-d", "v"]).ends_with(" 507"));
    assert!(curl(&cluster, "/metrics", &[]).contains("quorumline_disks_full 1"));
    assert!(client.get("old", Linearizable).await.unwrap().entry.is_some());
    client.append(Append::new().delete("old")).await.unwrap();
    client.append(Append::new().put(".rights/tenant", "read")).await.unwrap();

    cluster.stop(1).await;
    cluster.configure(1, "storage", "reserved_bytes", 0);
    cluster.spawn(1);
    let is_clear = async || (quotas(&mut cluster.command([]))["low_disks"][0].is_null()).then_some(());
    cluster.until_ready(1).await;
    eventually("the report is withdrawn", is_clear).await;
    eventually("growth is taken", async || put("k").await.ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quota_holds_one_service_through_a_catch_up_and_a_restore() {
    let mut cluster = Cluster::found(3, &["init"]).forgetful().started().await;
    let (tenant, other) =
        (enrol(&cluster, "tenant", "write big/").await, enrol(&cluster, "other", "write").await);
    succeed(&mut cluster.command(["quota", "set", "tenant", "--live-bytes", "10.5MiB"]));
    succeed(&mut cluster.command(["quota", "set", "tenant", "--leased-keys", "3"]));
    cluster.kill(&[2]);
    let (written, errors) = flood(&tenant, 40).await;
    assert_eq!(written.len(), 10);
    assert!(errors.iter().all(|error| matches!(error, Error::QuotaExceeded(_))), "{errors:?}");
    other.append(Append::new().put("small", "v")).await.unwrap();

    // The replica that was away learns from the entries that it copies whom each delete refunds.
    cluster.spawn(2);
    cluster.until_ready(2).await;
    other.append(Append::new().delete(&written[0])).await.unwrap();
    let shown = |index| quotas(cluster.command([]).env("QUORUMLINE_ENDPOINTS", cluster.address(index)));
    let held = shown(0)["services"]["tenant"].clone();
    assert_eq!(held["used"]["live_bytes"].as_u64().unwrap() / MIB as u64, 9);
    assert_eq!(shown(2), shown(0));
    let own = quotas(cluster.command([]).env("QUORUMLINE_CREDENTIALS", cluster.dir().join("tenant")));
    assert_eq!(own["services"], serde_json::json!({ "tenant": held }));
    assert!(succeed(&mut cluster.command(["quota", "show"])).contains("9.4 MB of 11.0 MB  0 of 3"));

    let backup = cluster.dir().join("backup");
    succeed(cluster.command(["backup"]).arg(&backup));
    let restored = Cluster::found(1, &["restore", backup.to_str().unwrap()]).started().await;
    assert_eq!(quotas(&mut restored.command([]))["services"]["tenant"], held);
    succeed(&mut restored.command(["delete"].into_iter().chain(written.iter().map(String::as_str))));
    succeed(&mut restored.command(["quota", "reset", "tenant"]));
    assert!(quotas(&mut restored.command([]))["services"]["tenant"].is_null());
}

#[tokio::test(flavor = "multi_thread")]
async fn quotas_are_set_and_shown_over_http_and_in_the_metrics() {
    let cluster = Cluster::start(1).await;
    assert!(
        curl(&cluster, "/v1/keys/.quotas/cluster", &["-X", "PUT", "-d", "live_bytes 99"]).ends_with(" 200")
    );
    let refusal = curl(&cluster, "/v1/keys/k", &["-X", "PUT", "-d", "v"]);
    assert!(refusal.contains("QUOTA_EXCEEDED") && refusal.ends_with(" 507"), "{refusal}");
    refuse(
        &mut cluster.command(["append", "--key", "k", "v"]),
        "the cluster over its quota of 99 live_bytes",
    );
    assert!(curl(&cluster, "/v1/quotas", &[]).contains(r#""live_bytes":92"#));
    assert!(curl(&cluster, "/metrics", &[]).contains(r#"quorumline_quota_limit{resource="live_bytes"} 99"#));
}

#[tokio::test(flavor = "multi_thread")]
async fn denied_appends_in_invented_names_cost_honest_services_no_ids() {
    let cluster = Cluster::start_secure(1).await;
    let (thief, honest) =
        (enrol(&cluster, "edge", "forward flags/").await, enrol(&cluster, "app", "write").await);
    let send = async |log: &LogClient<_>, client, born, forwarded_for: String| loop {
        let writes = vec![api::Write { key: "flags/a".into(), ..Default::default() }];
        let id = Some(api::RequestId { client, born, sequence: 1 });
        let append = AppendRequest { id, writes, forwarded_for: forwarded_for.clone(), ..Default::default() };
        match log.clone().append(append).await.map_err(|status| api::Error::from(status).code()) {
            Err(Code::Busy) => {}
            result => return result.map(|response| response.into_inner().position),
        }
    };
    let [thief, honest] =
        [thief.channel().await, honest.channel().await].map(|it| LogClient::new(it.unwrap()));
    let forged = stream::iter(0..50_100).map(|number| send(&thief, number, 1, format!("invented-{number}")));
    assert!(forged.buffer_unordered(500).all(async |result| result == Err(Code::Denied)).await);
    for client in 0..20 {
        assert_eq!(send(&honest, client, 2, String::new()).await, Ok(3 + client));
    }
}

fn everything_under(path: &Path) -> Vec<PathBuf> {
    let children = fs::read_dir(path).into_iter().flatten().flatten();
    children.flat_map(|child| everything_under(&child.path())).chain([path.into()]).collect()
}

fn open_to_others(paths: impl IntoIterator<Item = PathBuf>) -> Vec<PathBuf> {
    let is_open = |path: &PathBuf| path.metadata().is_ok_and(|found| found.permissions().mode() & 0o077 != 0);
    paths.into_iter().filter(is_open).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn data_keys_and_backups_are_private_and_an_old_folder_is_made_so() {
    let mut cluster = Cluster::start_secure(1).await;
    cluster.client().append(Append::new().put("k", "secret")).await.unwrap();
    let backup = cluster.dir().join("backup");
    succeed(cluster.command(["backup"]).arg(&backup));
    let is_secret =
        |path: &PathBuf| path.is_dir() && path != cluster.dir() || path.extension() == Some("key".as_ref());
    let secrets = everything_under(cluster.dir()).into_iter().filter(is_secret).chain([backup]);
    assert_eq!(open_to_others(secrets.chain(everything_under(&cluster.data(0)))), [] as [PathBuf; 0]);

    cluster.stop(0).await;
    for path in everything_under(&cluster.data(0)) {
        fs::set_permissions(&path, Permissions::from_mode(if path.is_dir() { 0o755 } else { 0o644 }))
            .unwrap();
    }
    let cluster = cluster.started().await;
    assert_eq!(open_to_others(everything_under(&cluster.data(0))), [] as [PathBuf; 0]);
}
