//! Members change through the log, under load.

use std::fs;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use quorumline_api::{Call, FRAGMENTS_HEADER, GetRequest, PipelineRequest, call, log_client::LogClient};
use quorumline_client::{Append, Client, Config, Consistency};
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::{Cluster, Flow, Load, Proxy, eventually, fresh_address, quorumline, refuse, succeed};

/// Runs `member add` or `member replace NAME`, and returns the newcomer's index.
pub fn admit(cluster: &mut Cluster, action: &[&str], name: &str) -> usize {
    let (index, member) = cluster.plan_replica(name);
    succeed(cluster.command(["member"]).args(action).args([&member, "--cluster"]).arg(cluster.dir()));
    index
}

fn voters(cluster: &Cluster) -> Vec<String> {
    let list: Value =
        serde_json::from_str(&succeed(&mut cluster.command(["member", "list", "--json"]))).unwrap();
    let voters = list["members"].as_array().unwrap().iter().filter(|member| member["voting"] == true);
    voters.map(|member| member["name"].as_str().unwrap().into()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_grows_and_shrinks_under_load() {
    let mut cluster = Cluster::found(3, &["init"]).forgetful().started().await;
    let load = Load::start(&cluster);
    load.advance(1000).await;
    let newcomers = ["a", "b"].map(|name| admit(&mut cluster, &["add"], name));
    assert_eq!(voters(&cluster), ["r0", "r1", "r2"], "a member that has not caught up does not count");
    for index in newcomers {
        cluster.spawn(index);
        cluster.until_ready(index).await;
    }
    assert_eq!(voters(&cluster), ["r0", "r1", "r2", "a", "b"]);

    for (index, name) in [(0, "r0"), (1, "r1")] {
        load.advance(200).await;
        succeed(&mut cluster.command(["member", "remove", name]));
        cluster.stop(index).await;
    }
    assert_eq!(voters(&cluster), ["r2", "a", "b"]);

    // Its configuration lists only the founders, and they are gone.
    cluster.kill(&[2]);
    std::fs::remove_dir_all(cluster.data(2)).unwrap();
    succeed(&mut cluster.command_for("rejoin", 2));
    cluster.spawn(2);
    cluster.until_ready(2).await;
    cluster.kill(&[newcomers[0]]);
    load.advance(200).await;
    load.finish().await.verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pipeline_tells_of_a_new_member_although_its_next_call_is_an_upload() {
    let mut cluster = Cluster::found(1, &["init"]).started().await;
    let mut log = LogClient::new(cluster.client().channel().await.unwrap());
    let (requests, queue) = futures::channel::mpsc::unbounded();
    let mut request = tonic::Request::new(queue);
    request.metadata_mut().insert(FRAGMENTS_HEADER, "1".parse().unwrap());
    let mut responses = log.pipeline(request).await.unwrap().into_inner();
    let before = responses.message().await.unwrap().unwrap().members.unwrap();

    admit(&mut cluster, &["add"], "a");
    let get = call::Request::Get(GetRequest { key: "k".repeat(1 << 20), ..GetRequest::default() });
    let calls = vec![Call { tag: 1, request: Some(get), ..Call::default() }];
    requests.unbounded_send(PipelineRequest { calls, ..PipelineRequest::default() }).unwrap();
    let whole = loop {
        let response = responses.message().await.unwrap().unwrap();
        if response.fragment.is_none() {
            break response;
        }
    };
    assert!(whole.members.is_some_and(|it| it.version > before.version), "only a fragment told of it");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_newcomer_that_retains_more_than_the_voters_does_not_wait_for_a_member_that_never_started() {
    let mut cluster = Cluster::found(3, &["init"]).forgetful().started().await;
    let client = cluster.client();
    for index in 0..3 {
        eventually("the log is trimmed", async || {
            client.append(Append::new().value(vec![0; 50_000])).await.unwrap();
            cluster.status(index).await.filter(|status| status.first_position > 20)
        })
        .await;
    }
    let [started, _] = ["a", "b"].map(|name| admit(&mut cluster, &["add"], name));
    cluster.spawn(started);
    cluster.until_ready(started).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_member_is_replaced_and_answers_nothing_if_it_returns() {
    let mut cluster = Cluster::start_secure(3).await;
    let load = Load::start(&cluster);
    load.advance(300).await;
    cluster.kill(&[0]);
    let newcomer = admit(&mut cluster, &["replace", "r0"], "new");
    cluster.spawn(newcomer);
    cluster.until_ready(newcomer).await;
    cluster.kill(&[1]);
    load.advance(200).await;

    // Its disk knows nothing of its removal, and it would make a majority of the old members with the survivor.
    cluster.spawn(0);
    assert_answers_nothing(&cluster, 0).await;
    cluster.kill(&[0]);
    load.finish().await.verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_member_whose_log_is_needed_goes_only_once_it_is_called_lost() {
    let mut cluster = Cluster::start_secure(2).await;
    let client = cluster.client();
    for _ in 0..20 {
        client.append((0..1000).fold(Append::new(), |batch, _| batch.put("key", "value"))).await.unwrap();
    }
    // A stop syncs the log. Newcomers may skip it once both founders have done so.
    for index in 0..2 {
        cluster.stop(index).await;
        cluster.spawn(index);
        cluster.until_ready(index).await;
    }
    client.append(Append::new().value("after the restarts")).await.unwrap();
    for (name, voters_after) in [("a", 3), ("b", 4)] {
        let index = admit(&mut cluster, &["add"], name);
        // A low disk fetches no old log.
        cluster.configure(index, "storage", "reserved_bytes", i64::MAX);
        cluster.spawn(index);
        eventually("it votes", async || (voters(&cluster).len() == voters_after).then_some(())).await;
    }
    cluster.kill(&[0]);
    cluster.until_missed(0).await;
    refuse(&mut cluster.command(["member", "remove", "r0"]), "add `--lost`");
    succeed(&mut cluster.command(["member", "remove", "r0", "--lost"]));
    assert_eq!(voters(&cluster), ["r1", "a", "b"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_finished_replacement_can_be_repeated_and_changes_nothing() {
    let mut cluster = Cluster::start_secure(3).await;
    cluster.kill(&[0]);
    let (newcomer, member) = cluster.plan_replica("new");
    let mut replace = cluster.command(["member", "replace", "r0", &member, "--cluster"]);
    replace.arg(cluster.dir());
    succeed(&mut replace);
    succeed(&mut replace);
    cluster.spawn(newcomer);
    cluster.until_ready(newcomer).await;
    succeed(&mut replace);
    assert_eq!(voters(&cluster), ["r1", "r2", "new"]);
    let mut mistyped = cluster.command(["member", "replace", "r9", "other=a:1,a:2", "--cluster"]);
    refuse(mistyped.arg(cluster.dir()), "no member is named r9");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_replacement_under_the_same_name_spares_the_new_member_until_that_is_lost_too() {
    let mut cluster = Cluster::start_secure(3).await;
    let (folder, moved) = (cluster.folder(2), cluster.dir().join("moved"));
    let member = format!("r2={0},{0}", cluster.address(2));
    let replace = |cluster: &Cluster, id| {
        let mut replace =
            cluster.command(["member", "replace", "r2", &member, "--id", id, "--json", "--cluster"]);
        let list: Value = serde_json::from_str(&succeed(replace.arg(cluster.dir()))).unwrap();
        list["members"][2]["id"].as_u64().unwrap()
    };
    cluster.kill(&[2]);
    fs::remove_dir_all(&folder).unwrap();
    assert_eq!([replace(&cluster, "3"), replace(&cluster, "3")], [4, 4]);

    // The operator has moved the folder to its host.
    fs::rename(&folder, &moved).unwrap();
    assert_eq!(replace(&cluster, "3"), 4);
    let mut serve = quorumline(["serve", "--config"]);
    serve.arg(moved.join("config.toml"));
    cluster.spawn_as(2, serve);
    eventually("it votes", async || (voters(&cluster).len() == 3).then_some(())).await;
    fs::remove_dir_all(&folder).unwrap();
    assert_eq!((replace(&cluster, "3"), folder.exists()), (4, false));

    cluster.kill(&[2]);
    assert_eq!(replace(&cluster, "4"), 5);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_replacement_under_the_same_name_spares_a_new_member_that_is_down() {
    let mut cluster = Cluster::start_secure(3).await;
    let member = format!("r2={0},{0}", cluster.address(2));
    let replace = |cluster: &mut Cluster| {
        cluster.kill(&[2]);
        fs::remove_dir_all(cluster.folder(2)).unwrap();
        let mut replace =
            cluster.command(["member", "replace", "r2", &member, "--id", "3", "--json", "--cluster"]);
        let list: Value = serde_json::from_str(&succeed(replace.arg(cluster.dir()))).unwrap();
        list["members"][2]["id"].as_u64().unwrap()
    };
    let id = replace(&mut cluster);
    cluster.spawn(2);
    eventually("it votes", async || (voters(&cluster).len() == 3).then_some(())).await;
    assert_eq!(replace(&mut cluster), id);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replacement_under_the_same_name_removes_nobody_without_that_members_id() {
    let mut cluster = Cluster::start_secure(3).await;
    let member = format!("r2={0},{0}", cluster.address(2));
    cluster.kill(&[2]);
    fs::remove_dir_all(cluster.folder(2)).unwrap();
    for (id, reason) in [
        (&[][..], "the present r2 has 3"),
        (&["--id", "2"], "has the ID 3, not 2"),
        (&["--id", "9"], "has the ID 3, not 9"),
        (&["--id", "0"], "has the ID 3, not 0"),
    ] {
        refuse(
            cluster.command(["member", "replace", "r2", &member, "--cluster"]).arg(cluster.dir()).args(id),
            reason,
        );
    }
    assert_eq!(voters(&cluster), ["r0", "r1", "r2"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_can_be_repeated_also_after_restarts_and_a_mistyped_name_still_fails() {
    let mut cluster = Cluster::start_secure(2).await;
    admit(&mut cluster, &["add"], "added");
    for name in ["added", "r1"] {
        succeed(&mut cluster.command(["member", "remove", name, "--endpoints", cluster.address(0)]));
    }
    cluster.kill(&[0, 1]);
    cluster.spawn(0);
    cluster.until_ready(0).await;
    for name in ["added", "r1"] {
        succeed(&mut cluster.command(["member", "remove", name]));
    }
    refuse(&mut cluster.command(["member", "remove", "r9"]), "no member is named r9");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_addition_that_could_not_write_its_folder_is_finished_by_a_repeat() {
    let mut cluster = Cluster::start_secure(1).await;
    let (index, member) = cluster.plan_replica("new");
    let mut add = cluster.command(["member", "add", &member, "--cluster"]);
    add.arg(cluster.dir());
    succeed(&mut add);
    // This is what a full disk leaves.
    ["data", "tls"]
        .into_iter()
        .for_each(|part| fs::remove_dir_all(cluster.folder(index).join(part)).unwrap());
    succeed(&mut add);
    assert!(cluster.data(index).exists());
    cluster.spawn(index);
    cluster.until_ready(index).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_member_that_keeps_its_key_learns_that_it_is_removed_and_nothing_else() {
    let mut cluster = Cluster::start_secure(3).await;
    let position = cluster.client_of(0).append(Append::new().put("key", "old")).await.unwrap();
    succeed(&mut cluster.command(["member", "remove", "r0", "--endpoints", cluster.address(0)]));

    // First on the connections that were open at its removal, then on new ones, and then with an empty
    // folder, for which it asks for a copy of the whole state.
    for attempt in 0..3 {
        cluster.client_of(1).append(Append::new().put("key", "secret")).await.unwrap();
        let is_told = |status: &quorumline_api::StatusResponse| status.obstacle == "removed from the cluster";
        eventually("it knows that it is removed", async || cluster.status(0).await.filter(is_told)).await;
        assert_answers_nothing(&cluster, 0).await;
        assert!(cluster.status(0).await.unwrap().position <= position, "attempt {attempt} got later entries");
        cluster.kill(&[0]);
        let found = Command::new("grep").args(["-rq", "secret"]).arg(cluster.data(0)).status().unwrap();
        assert_eq!(found.code(), Some(1), "attempt {attempt} left a later value on its disk");
        if attempt == 1 {
            std::fs::remove_dir_all(cluster.data(0)).unwrap();
            succeed(&mut cluster.command_for("rejoin", 0));
        }
        cluster.spawn(0);
    }

    // Neither of a replica's certificates is a service's, so on the client port it has no rights.
    for role in ["peer", "server"] {
        let (tls, stolen) = (cluster.folder(0).join("tls"), cluster.dir().join(format!("stolen-{role}")));
        std::fs::create_dir(&stolen).unwrap();
        std::fs::copy(tls.join("authority.pem"), stolen.join("authority.pem")).unwrap();
        for kind in ["pem", "key"] {
            std::fs::copy(tls.join(format!("{role}.{kind}")), stolen.join(format!("service.{kind}")))
                .unwrap();
        }
        let mut get = cluster.command(["get", "key", "--timeout", "2s", "--endpoints", cluster.address(1)]);
        let output = get.arg("--credentials").arg(&stolen).output().unwrap();
        assert!(matches!(output.status.code(), Some(5 | 7)) && output.stdout.is_empty(), "{output:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn most_of_the_founders_answer_nothing_once_replaced_though_nobody_tells_them() {
    let mut cluster = Cluster::start_secure(3).await;
    for (index, old, new) in [(0, "r0", "a"), (1, "r1", "b")] {
        cluster.kill(&[index]);
        let newcomer = admit(&mut cluster, &["replace", old], new);
        cluster.spawn(newcomer);
        cluster.until_ready(newcomer).await;
    }
    cluster.client().append(Append::new().put("key", "unknown to them")).await.unwrap();
    cluster.kill(&[2, 3, 4]);
    [0, 1].into_iter().for_each(|index| cluster.spawn(index));
    for index in [0, 1] {
        assert_answers_nothing(&cluster, index).await;
    }
}

async fn assert_answers_nothing(cluster: &Cluster, index: usize) {
    eventually("it listens", async || cluster.status(index).await).await;
    let patience = Some(Duration::from_secs(3));
    let hasty = Client::new(Config { patience, ..cluster.client_config() }).unwrap().via(index);
    let (read, append) =
        tokio::join!(hasty.get("key", Consistency::Linearizable), hasty.append(Append::new().value("x")));
    assert!(read.is_err() && append.is_err(), "{read:?}, {append:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn unwise_changes_are_refused() {
    let mut cluster = Cluster::start_secure(3).await;
    cluster.kill(&[2]);
    cluster.until_missed(2).await;
    refuse(&mut cluster.command(["member", "remove", "r1"]), "bring others back first");
    refuse(&mut cluster.command(["member", "remove", "nobody"]), "no member is named nobody");
    let twin = format!("twin={0},{0}", cluster.address(0));
    refuse(
        cluster.command(["member", "add", &twin, "--cluster"]).arg(cluster.dir()),
        "two members have the address",
    );
    refuse(
        cluster.command(["member", "replace", "r2", "a=a:1, a:2", "--cluster"]).arg(cluster.dir()),
        "without spaces",
    );
    let other = Cluster::found(1, &["init"]);
    refuse(
        cluster.command(["member", "add", "a=a:1,a:2", "--cluster"]).arg(other.dir()),
        "but the endpoints to",
    );

    let billing = cluster.dir().join("billing");
    succeed(
        cluster.command(["certify", "billing", "--out"]).arg(&billing).arg("--cluster").arg(cluster.dir()),
    );
    refuse(cluster.command(["member", "remove", "r2", "--credentials"]).arg(&billing), "admin");
    refuse(cluster.command(["backup", "--credentials"]).arg(&billing).arg(billing.join("backup")), "admin");
    assert_eq!(voters(&cluster), ["r0", "r1", "r2"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_from_when_it_was_the_only_voter_hears_from_the_later_ones_before_it_votes() {
    let mut cluster = Cluster::found(1, &["init"]).started().await;
    let copy = cluster.folder(0).join("copy");
    cluster.kill(&[0]);
    succeed(Command::new("cp").arg("-r").arg(cluster.data(0)).arg(&copy));
    cluster.spawn(0);
    cluster.until_ready(0).await;
    for name in ["a", "b"] {
        let index = admit(&mut cluster, &["add"], name);
        cluster.spawn(index);
        cluster.until_ready(index).await;
    }
    assert_eq!(cluster.client_of(0).append(Append::new().value("first")).await.unwrap(), 1);

    // It knows nobody to call, and by now the others have gone quiet and call only now and then.
    cluster.kill(&[0]);
    tokio::time::sleep(Duration::from_secs(3)).await;
    std::fs::remove_dir_all(cluster.data(0)).unwrap();
    std::fs::rename(&copy, cluster.data(0)).unwrap();
    cluster.spawn(0);
    assert_eq!(cluster.client_of(0).append(Append::new().value("second")).await.unwrap(), 2);
}

/// The request to remove this member as gRPC frames it: two bytes that set `remove`, before two of the guard.
fn removal_of(cluster: &Cluster, name: &str) -> [u8; 7] {
    let list: Value =
        serde_json::from_str(&succeed(&mut cluster.command(["member", "list", "--json"]))).unwrap();
    let leaver = list["members"].as_array().unwrap().iter().find(|member| member["name"] == name).unwrap();
    [0, 0, 0, 0, 4, 8, u8::try_from(leaver["id"].as_u64().unwrap()).unwrap()]
}

/// An address that leads to `target`. At a request that contains `bytes`, it asks whether to pass that on or to hang up.
async fn tap(target: String, bytes: [u8; 7], passes: impl Fn() -> bool + Clone + Send + 'static) -> String {
    let address = fresh_address();
    let listener = TcpListener::bind(&address).await.unwrap();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let (mut requests, mut to_client) = client.into_split();
            let (mut answers, mut to_target) = TcpStream::connect(&target).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut answers, &mut to_client).await });
            let passes = passes.clone();
            tokio::spawn(async move {
                let mut all = Vec::new();
                loop {
                    let passed = all.len();
                    if requests.read_buf(&mut all).await.unwrap_or(0) == 0 {
                        return;
                    }
                    if all.windows(bytes.len()).any(|window| window == bytes) && !passes() {
                        return;
                    }
                    let _ = to_target.write_all(&all[passed..]).await;
                }
            });
        }
    });
    address
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_moves_on_from_an_endpoint_that_falls_silent() {
    let cluster = Cluster::start(5).await;
    let removal = removal_of(&cluster, "r4");

    // Only the first endpoint answers until the removal is sent to it, and from then on only the second.
    let (first, second) = (Proxy::to(cluster.address(0)).await, Proxy::to(cluster.address(1)).await);
    second.set(Flow::Frozen);
    let (behind_tap, other) = (first.address.clone(), second.address.clone());
    let shared = Arc::new((first, second, AtomicBool::new(false)));
    let in_tap = shared.clone();
    let chosen = tap(behind_tap, removal, move || {
        let (first, second, was_sent) = &*in_tap;
        first.set(Flow::Frozen);
        second.set(Flow::Both);
        was_sent.store(true, SeqCst);
        true
    })
    .await;

    let endpoints = format!("{chosen},{other}");
    let mut remove =
        cluster.command(["member", "remove", "r4", "--timeout", "15s", "--endpoints", &endpoints]);
    let output = tokio::task::spawn_blocking(move || remove.output().unwrap()).await.unwrap();
    assert!(shared.2.load(SeqCst), "the removal was never sent: {output:?}");
    assert!(output.status.success(), "{output:?}");
    assert_eq!(voters(&cluster), ["r0", "r1", "r2", "r3"]);
}

/// The replica whose answer was lost may have proposed the change, whatever another says of it later.
#[tokio::test(flavor = "multi_thread")]
async fn a_refusal_after_a_lost_call_leaves_the_outcome_unknown() {
    let mut cluster = Cluster::start(3).await;
    let removal = removal_of(&cluster, "r1");
    cluster.kill(&[2]);
    cluster.until_missed(2).await;
    let was_sent = Arc::new(AtomicBool::new(false));
    let passes = move || was_sent.swap(true, SeqCst);
    let first = tap(cluster.address(0).into(), removal, passes.clone()).await;
    let endpoints = format!("{first},{}", tap(cluster.address(1).into(), removal, passes).await);
    for code in [6, 1] {
        let mut remove = cluster.command(["member", "remove", "r1", "--endpoints", &endpoints]);
        let output = tokio::task::spawn_blocking(move || remove.output().unwrap()).await.unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("bring others back"), "{output:?}");
        assert_eq!(output.status.code(), Some(code), "{output:?}");
    }
}
