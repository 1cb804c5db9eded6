//! An operator's command that is late on its way to a replica. The simulator's `operators` delays it in a lane.

use std::cell::Cell;
use std::process::{Output, Stdio};

use futures::{StreamExt, stream};
use quorumline_client::{Append, Error};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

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

#[tokio::test(flavor = "multi_thread")]
async fn a_change_that_still_runs_does_not_start_again_after_it_is_called_off() {
    let cluster = Cluster::start(1).await;
    succeed(&mut cluster.command(["rights", "set", "billing", "--read", "billing/"]));
    for (earlier, bytes, later) in [
        ("rights add billing --all admin", &b"admin\n"[..], "rights revoke billing"),
        ("quota set billing --leased-keys 77777", b"77777", "quota set billing --leased-keys 5"),
    ] {
        let output = overtake(&cluster, earlier, bytes, &[later]).await;
        assert_eq!(output.status.code(), Some(4), "{earlier}: {output:?}");
    }
    assert_eq!(succeed(&mut cluster.command(["rights", "list"])), "");
}

/// Whether root's command succeeds if the admin of `team/` sends these appends before each of its steps.
async fn succeeds_beside(line: &str, flood: impl Fn() -> Vec<Append>) -> bool {
    let cluster = Cluster::start_secure(1).await;
    cluster.shell("quorumline certify team --cluster . --out team; quorumline rights set team --admin team/");
    let team = crate::certificates::client_with(&cluster, "team", cluster.address(0));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut command = cluster.command(line.split(' '));
    command.args(["--timeout", "2min", "-e", &listener.local_addr().unwrap().to_string()]);
    let mut process = tokio::process::Command::from(command).kill_on_drop(true).spawn().unwrap();
    let steps = Cell::new(0);
    let relay = async |near: TcpStream| {
        let (mut from_command, mut to_command) = near.into_split();
        let (mut from_replica, mut to_replica) = TcpStream::connect(cluster.address(0)).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_replica, &mut to_command).await });
        let mut piece = vec![0; 1 << 16];
        while let length @ 1.. = from_command.read(&mut piece).await? {
            assert!(steps.replace(steps.get() + 1) < 300, "`{line}` does not end");
            for append in flood() {
                _ = team.append(append).await;
            }
            to_replica.write_all(&piece[..length]).await?;
        }
        std::io::Result::Ok(())
    };
    let accepted = stream::repeat(()).then(async |()| listener.accept().await.unwrap().0);
    tokio::select! {
        status = process.wait() => status.unwrap().success(),
        () = accepted.for_each_concurrent(None, async |near| _ = relay(near).await) => false,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenants_flood_of_changes_holds_up_nothing_that_it_may_not_change() {
    let deletes =
        |part| (0..600).fold(Append::new(), |it, number| it.delete(format!(".rights/s{part}-{number}")));
    for line in ["rights set new --read x/", "stream set orders/ --bytes 1MB", "identity revoke cn:thief"] {
        assert!(succeeds_beside(line, || vec![deletes(0), deletes(1)]).await, "{line}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_that_keeps_writing_its_own_rights_does_not_hold_up_their_revocation() {
    assert!(
        succeeds_beside("rights revoke team", || vec![Append::new().put(".rights/team", "admin team/")])
            .await
    );
}
