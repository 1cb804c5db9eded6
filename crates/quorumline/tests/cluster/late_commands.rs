//! An operator's command that is late on its way to a replica. The simulator's `operators` delays it in a lane.

use std::process::{Output, Stdio};

use quorumline_client::{Append, Error};

use crate::harness::{Cluster, Flow, Proxy, refuse, succeed};

/// Holds the request that has these `bytes` until the `later` commands have ended, and returns what the earlier command said then.
async fn overtake(cluster: &Cluster, earlier: &str, bytes: &'static [u8], later: &[&str]) -> Output {
    let proxy = Proxy::to(cluster.address(0)).await;
    proxy.set(Flow::UpTo(bytes));
    let mut command = cluster.command(earlier.split(' '));
    command.args(["--timeout", "2min", "-e", &proxy.address]).stderr(Stdio::piped());
    let process = tokio::process::Command::from(command).spawn().unwrap();
    proxy.until_holding().await;
    later.iter().for_each(|line| _ = cluster.command(line.split(' ')).output().unwrap());
    proxy.set(Flow::Both);
    process.wait_with_output().await.unwrap()
}

#[track_caller]
fn assert_called_off(output: &Output) {
    let is_told = String::from_utf8_lossy(&output.stderr).contains("has called this one off");
    assert!(output.status.code() == Some(1) && is_told, "{output:?}");
}

/// 1 MiB, and the flag.
const SMALL_RETENTION: &[u8] = b"\x08\x80\x80\x40\x10\x01";

#[tokio::test(flavor = "multi_thread")]
async fn setting_the_present_retention_voids_a_change_that_is_on_its_way() {
    let cluster = Cluster::start(1).await;
    succeed(&mut cluster.command(["set-retention", "3GB"]));
    let earlier = "set-retention 1MiB --accept-data-loss";
    assert_called_off(&overtake(&cluster, earlier, SMALL_RETENTION, &["set-retention 3GB"]).await);
    assert_eq!(cluster.status(0).await.unwrap().retained_bytes, 3_000_000_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_that_is_refused_voids_one_that_is_on_its_way() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill(&[2]);
    // The ID 3, `--lost`, and the tag of the guard.
    let output =
        overtake(&cluster, "member remove r2 --lost", b"\x08\x03\x18\x01\x20", &["member remove r1"]).await;
    assert_called_off(&output);
    assert_eq!(succeed(&mut cluster.command(["member", "list"])).lines().count(), 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_setting_of_the_compaction_does_not_undo_a_later_one() {
    let cluster = Cluster::start(1).await;
    let output = overtake(&cluster, "quota compaction --age 1h", b"spare", &["quota compaction --off"]).await;
    assert_eq!(output.status.code(), Some(4), "{output:?}");
    assert_eq!(succeed(&mut cluster.command(["get", quorumline_state::COMPACTION_KEY])).trim(), "off");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_without_an_answer_has_an_unknown_outcome() {
    let cluster = Cluster::start(1).await;
    for (line, bytes) in [
        ("set-retention 1MiB --accept-data-loss", SMALL_RETENTION),
        ("raise-version 123456", b"\x08\xc0\xc4\x07"),
    ] {
        let proxy = Proxy::to(cluster.address(0)).await;
        proxy.set(Flow::UpTo(bytes));
        let mut command = cluster.command(line.split(' '));
        command.args(["--timeout", "10s", "-e", &proxy.address]);
        let output = tokio::process::Command::from(command).output().await.unwrap();
        assert_eq!(output.status.code(), Some(6), "{output:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_grant_does_not_undo_a_revocation() {
    let cluster = Cluster::start(1).await;
    succeed(&mut cluster.command(["rights", "set", "billing", "--read", "billing/"]));
    let output =
        overtake(&cluster, "rights set billing --all admin", b"admin\n", &["rights revoke billing"]).await;
    assert_eq!(output.status.code(), Some(4), "{output:?}");
    assert_eq!(succeed(&mut cluster.command(["rights", "list"])), "");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_identities_that_is_refused_still_writes_so_that_earlier_ones_are_void() {
    let cluster = Cluster::start(1).await;
    refuse(&mut cluster.command(["identity", "unmap", "cn:guest", "--authority", "corp"]), "no such rule");
    let client = cluster.client();
    let unwritten = Append::new().put("late", "").if_at(quorumline_state::IDENTITY_RULES_KEY, 0);
    assert!(matches!(client.append(unwritten).await, Err(Error::ConditionFailed { .. })));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_first_grant_does_not_undo_a_revocation() {
    let cluster = Cluster::start(1).await;
    overtake(&cluster, "rights set billing --all admin", b"admin\n", &["rights revoke billing"]).await;
    let rights = succeed(&mut cluster.command(["rights", "list"]));
    assert!(rights.is_empty(), "a late first grant has landed: {rights}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_setting_of_a_stream_does_not_undo_a_later_one() {
    let cluster = Cluster::start(1).await;
    overtake(
        &cluster,
        "stream set orders/ --bytes 1MB",
        b"orders/\x10",
        &["stream set orders/ --bytes 20MB"],
    )
    .await;
    let streams = succeed(&mut cluster.command(["stream", "list", "--json"]));
    assert!(streams.contains("20000000"), "a late setting of a stream has landed: {streams}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_first_trust_does_not_undo_a_distrust_that_found_nothing() {
    let cluster = Cluster::start(1).await;
    cluster.shell("openssl req -x509 -newkey ed25519 -nodes -subj /CN=corp -keyout corp.key -out corp.pem");
    let trust = format!("identity trust corp {}", cluster.dir().join("corp.pem").display());
    let output = overtake(&cluster, &trust, b"BEGIN CERTIFICATE", &["identity distrust corp"]).await;
    assert_eq!(output.status.code(), Some(4), "{output:?}");
    assert_eq!(succeed(&mut cluster.command(["identity", "list"])), "");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_change_whose_write_has_no_answer_does_not_pass_for_having_voided_anything() {
    let cluster = Cluster::start(1).await;
    cluster
        .client()
        .append(Append::new().put(quorumline_state::IDENTITY_RULES_KEY, "web corp cn:web\n"))
        .await
        .unwrap();
    let proxy = Proxy::to(cluster.address(0)).await;
    proxy.set(Flow::UpTo(b"web corp cn:web"));
    let mut command = cluster.command("identity unmap cn:guest --authority corp --timeout 10s".split(' '));
    command.args(["-e", &proxy.address]);
    let output = tokio::process::Command::from(command).output().await.unwrap();
    assert_eq!(output.status.code(), Some(6), "{output:?}");
}
