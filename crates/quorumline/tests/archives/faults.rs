//! A continuous backup goes on after faults, and says what it could not keep.

use std::fs;

use bytes::{Buf, Bytes, BytesMut};
use prost::Message;
use quorumline_api::cluster_client::ClusterClient;
use quorumline_api::{ArchiveRequest, ArchiveResponse};
use quorumline_archive::{Kind, Name};
use quorumline_client::Append;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::archive::Archive;
use crate::harness::{Cluster, Load, eventually, fresh_address, incompressible, refuse, succeed};
use crate::s3::S3;

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_in_s3_stays_whole_through_kills_of_the_backup_and_its_replica_and_an_outage() {
    let (s3, mut cluster) = tokio::join!(S3::start(), Cluster::start(3));
    let address = fresh_address();
    let (way, archive) = (s3.reach_at(&address).await, Archive::in_s3(&cluster, &address));
    let load = Load::start(&cluster);
    let first = archive.follow(&cluster, &[]);
    first.until("position", 1).await;
    drop(first);
    let missed = load.count() + 100;
    load.advance(100).await;

    let backup = archive.follow(&cluster, &[]);
    backup.until("position", missed).await;
    let source = (0..3).find(|index| backup.log().contains(&format!("from=\"r{index}\""))).unwrap();
    cluster.kill(&[source]);
    load.advance(100).await;
    drop(way);
    eventually("a piece is refused", async || backup.log().contains("cannot store a piece").then_some(()))
        .await;
    let acknowledged = load.finish().await;
    let _way = s3.reach_at(&address).await;
    let end = backup.until_complete(&cluster).await;
    assert_eq!(backup.metric("hole_timestamp_seconds"), Some(0));

    let [(start, last)] = archive.spans()[..] else { panic!("the archive has a hole") };
    assert!(start < missed && last == end);
    acknowledged.verify_up_to(&archive.restore(3, &[]).await, 999_999_999).await;
    let mut earlier = acknowledged;
    earlier.0.retain(|position, _| *position <= missed);
    earlier.verify_up_to(&archive.restore(1, &["--to", &missed.to_string()]).await, 999_999_999).await;
}

/// Otherwise a backup whose replicas each die before a piece falls due would store nothing, until none had the slots any more.
#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_resumes_first_gets_what_it_has_missed_as_a_piece_of_its_own() {
    let cluster = Cluster::start(1).await;
    let (client, put) = (cluster.client(), || Append::new().put("key", "value"));
    let mut replica = ClusterClient::new(client.channel().await.unwrap());
    let mut resume = async |after| {
        let mut pieces =
            replica.archive(ArchiveRequest { after, ..Default::default() }).await.unwrap().into_inner();
        loop {
            let start = pieces.message().await.unwrap().unwrap().start;
            if !start.is_empty() {
                return (start, pieces);
            }
        }
    };
    client.append(put()).await.unwrap();
    let (start, _) = resume(Vec::new()).await;
    let missed = client.append(put()).await.unwrap();
    let (_, mut pieces) = resume(vec![start]).await;
    client.append(put()).await.unwrap();
    loop {
        let response = pieces.message().await.unwrap().unwrap();
        if let Some((name, _)) =
            Name::parse(&response.name).unwrap().filter(|(name, _)| name.kind == Kind::Log)
        {
            break assert_eq!(name.end.position, missed);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_lacks_the_slots_makes_no_hole_while_one_that_has_them_is_busy() {
    let mut cluster = Cluster::start(2).await;
    let (archive, client) = (Archive::in_folder(&cluster), cluster.client());
    client.append(Append::new().put("key", "before")).await.unwrap();
    archive.follow(&cluster, &[]).until_complete(&cluster).await;
    for _ in 0..30 {
        client.append(Append::new().put("key", "missed")).await.unwrap();
    }
    cluster.stop(0).await;
    cluster.spawn(0);
    cluster.until_ready(0).await;
    let (near, mut turns) = (cluster.client_of(1), Vec::new());
    let mut replica = ClusterClient::new(near.channel().await.unwrap());
    while turns.len() < 4 {
        turns.extend(replica.archive(ArchiveRequest::default()).await);
    }
    let backup = archive.follow(&cluster, &[]);
    eventually("it is refused", async || {
        backup.log().find("taking other backups").or(backup.log().find("hole"))
    })
    .await;
    drop(turns);
    backup.until_complete(&cluster).await;
    assert_eq!((backup.metric("hole_timestamp_seconds"), archive.spans().len()), (Some(0), 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn slots_that_no_replica_has_any_more_are_a_reported_hole_and_a_snapshot_follows_it() {
    let mut cluster = Cluster::start(1).await;
    let (archive, client) = (Archive::in_folder(&cluster), cluster.client());
    client.append(Append::new().put("key", "before")).await.unwrap();
    let before = archive.follow(&cluster, &[]).until_complete(&cluster).await;
    for _ in 0..30 {
        client.append(Append::new().put("key", "missed")).await.unwrap();
    }
    client.append(Append::new().put("key", "after")).await.unwrap();
    // A replica that has stopped and started has only the slots after its store's checkpoint.
    cluster.stop(0).await;
    let cluster = cluster.started().await;
    let backup = archive.follow(&cluster, &[]);
    backup.until_complete(&cluster).await;
    assert!(backup.metric("hole_timestamp_seconds") > Some(0));
    assert!(backup.log().contains("the archive has a hole"));
    assert_eq!(archive.spans(), [(before, before), (32, 32)]);
    assert!(succeed(&mut archive.command(&["backups"])).contains("\nhole "));
    refuse(&mut archive.restore_command(&cluster.dir().join("new"), &["--to", "10"]), "is missing");
}

#[tokio::test(flavor = "multi_thread")]
async fn two_backups_that_prune_at_once_leave_the_latest_state_restorable_and_notice_a_wiped_archive() {
    let cluster = Cluster::start(1).await;
    let (archive, load) = (Archive::in_folder(&cluster), Load::start(&cluster));
    let backups = [(); 2].map(|()| archive.follow(&cluster, &["--keep", "2s"]));
    backups[0].until("position", 1).await;
    for kind in ["snapshots", "log"] {
        let oldest = eventually("a piece is stored", async || archive.files(kind).into_iter().next()).await;
        eventually("it is pruned", async || (!oldest.exists()).then_some(())).await;
    }
    let acknowledged = load.finish().await;
    backups[1].until_complete(&cluster).await;
    assert!(backups.iter().all(|it| it.metric("hole_timestamp_seconds") == Some(0)));

    let [first, second] = backups;
    drop(first);
    fs::rename(format!("{}/snapshots", archive.location), cluster.dir().join("lost")).unwrap();
    second.until("hole_timestamp_seconds", 1).await;
    eventually("a new snapshot is stored", async || {
        archive.command(&["backups", "--no-verify"]).output().unwrap().status.success().then_some(())
    })
    .await;
    drop(second);
    acknowledged.verify_up_to(&archive.restore(1, &[]).await, 999_999_999).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_clusters_archive_counts_as_complete_and_the_alerts_name_its_metrics() {
    let cluster = Cluster::start(1).await;
    let archive = Archive::in_folder(&cluster);
    let backup = archive.follow(&cluster, &["--snapshot-every", "2s"]);
    backup.until("complete_timestamp_seconds", 1).await;
    backup
        .until("complete_timestamp_seconds", backup.metric("complete_timestamp_seconds").unwrap() + 2)
        .await;
    assert_eq!(backup.metric("verified_timestamp_seconds"), Some(0));
    archive.spans();
    backup.until("verified_timestamp_seconds", 1).await;

    let alerts = include_str!("../../../../deploy/backup/alerts.yml");
    let words = alerts.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    for name in words.filter_map(|word| word.strip_prefix("quorumline_backup_")) {
        assert!(backup.metric(name).is_some(), "no metric is named {name}");
    }
    let mut promtool = std::process::Command::new("promtool");
    promtool.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/backup"));
    succeed(promtool.args(["test", "rules", "alerts.test.yml"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_of_an_idle_cluster_leaves_no_hole() {
    let mut cluster = Cluster::start(1).await;
    let archive = Archive::in_folder(&cluster);
    cluster.client().append(Append::new().put("key", "before")).await.unwrap();
    let backup = archive.follow(&cluster, &[]);
    let before = backup.until_complete(&cluster).await;
    cluster.stop(0).await;
    let cluster = cluster.started().await;
    eventually("it goes on", async || backup.log().match_indices("backing up the log").nth(1).map(drop))
        .await;
    backup
        .until("complete_timestamp_seconds", backup.metric("complete_timestamp_seconds").unwrap() + 1)
        .await;
    cluster.client().append(Append::new().put("key", "after")).await.unwrap();
    let end = backup.until_complete(&cluster).await;
    assert_eq!((archive.spans(), backup.metric("hole_timestamp_seconds")), (vec![(before, end)], Some(0)));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_comes_in_messages_that_a_thin_link_carries_in_time() {
    let cluster = Cluster::start(1).await;
    let mut replica = ClusterClient::new(cluster.client().channel().await.unwrap());
    let mut pieces = replica.archive(ArchiveRequest::default()).await.unwrap().into_inner();
    while pieces.message().await.unwrap().unwrap().start.is_empty() {}
    cluster.client().append(Append::new().put("key", incompressible(500_000))).await.unwrap();
    let mut bytes = 0;
    while bytes < 500_000 {
        let chunk = pieces.message().await.unwrap().unwrap().chunk;
        assert!(chunk.len() <= 50_000, "100 kbit/s would take over 4 s for {} bytes", chunk.len());
        bytes += chunk.len();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_moves_to_its_renewed_certificate() {
    let cluster = Cluster::start_secure(1).await;
    let certify = "quorumline certify job --cluster . --out job";
    cluster.shell(&format!("{certify}; quorumline rights set job --all backup; cp job/service.pem old.pem"));
    let (archive, credentials) = (Archive::in_folder(&cluster), cluster.dir().join("job"));
    let backup = archive.follow(&cluster, &["--credentials", credentials.to_str().unwrap()]);
    backup.until_complete(&cluster).await;
    cluster.shell(certify);
    eventually("it calls again", async || backup.log().match_indices("backing up the log").nth(1).map(drop))
        .await;
    cluster.shell("quorumline certificate revoke old.pem");
    backup.until_complete(&cluster).await;
    assert_eq!(archive.spans().len(), 1);
}

/// Passes calls on to a replica, less its reports of progress. So does a replica that lags, and still applies some slots.
async fn as_lagging(listener: TcpListener, replica: String) {
    let mut tasks = JoinSet::new();
    while let Ok((near, _)) = listener.accept().await {
        let far = TcpStream::connect(&replica).await.unwrap();
        tasks.spawn(async move {
            let (mut calls, (far, connection)) =
                tokio::try_join!(h2::server::handshake(near), h2::client::handshake(far))?;
            let mut tasks = JoinSet::from_iter([connection]);
            while let Some((request, mut respond)) = calls.accept().await.transpose()? {
                let (is_archive, (head, body)) =
                    (request.uri().path().ends_with("/Archive"), request.into_parts());
                let request = axum::http::Request::from_parts(head, ());
                let (response, out) = far.clone().ready().await?.send_request(request, false)?;
                tasks.spawn(pass_on(body, out, false));
                tasks.spawn(async move {
                    let (head, body) = response.await?.into_parts();
                    let out = respond
                        .send_response(axum::http::Response::from_parts(head, ()), body.is_end_stream())?;
                    pass_on(body, out, is_archive).await
                });
            }
            Ok::<_, h2::Error>(())
        });
    }
}

async fn pass_on(
    mut body: h2::RecvStream,
    mut out: h2::SendStream<Bytes>,
    drops_reports: bool,
) -> Result<(), h2::Error> {
    let mut unsent = BytesMut::new();
    while let Some(data) = body.data().await.transpose()? {
        body.flow_control().release_capacity(data.len())?;
        unsent.extend(data);
        while let Some(end) =
            unsent.get(1..5).map(|mut it| 5 + it.get_u32() as usize).filter(|end| *end <= unsent.len())
        {
            let message = unsent.split_to(end).freeze();
            if !drops_reports || ArchiveResponse::decode(&message[5..]).unwrap().progress.is_none() {
                out.send_data(message, false)?;
            }
        }
    }
    match body.trailers().await? {
        Some(trailers) => out.send_trailers(trailers),
        None => out.send_data(Bytes::new(), true),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_leaves_a_replica_that_sends_slots_but_is_never_current() {
    let cluster = Cluster::start(1).await;
    let (archive, _load, lagging, current) =
        (Archive::in_folder(&cluster), Load::start(&cluster), fresh_address(), fresh_address());
    let _lagger = JoinSet::from_iter([as_lagging(
        TcpListener::bind(&lagging).await.unwrap(),
        cluster.address(0).into(),
    )]);
    let backup = archive.follow(&cluster, &["--endpoints", &format!("{lagging},{current}")]);
    backup.until("position", 1).await;
    let (listener, replica) = (TcpListener::bind(&current).await.unwrap(), cluster.address(0).to_owned());
    let _way = JoinSet::from_iter([async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let mut far = TcpStream::connect(&replica).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    }]);
    backup.until("complete_timestamp_seconds", 1).await;
}
