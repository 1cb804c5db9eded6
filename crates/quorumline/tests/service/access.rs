use std::fs;
use std::path::{Path, PathBuf};

use quorumline_api::cluster_client::ClusterClient;
use quorumline_client::{Client, Config, Credentials};

use super::harness::{quorumline, succeed};
use super::*;

pub fn certify(cluster: &Cluster, service: &str) -> PathBuf {
    let out = cluster.dir().join(service);
    succeed(quorumline(["certify", service, "--cluster"]).arg(cluster.dir()).arg("--out").arg(&out));
    out
}

async fn channel_as(cluster: &Cluster, service: &str, index: usize) -> Channel {
    let credentials = Some(Credentials::load(certify(cluster, service)).unwrap());
    let config =
        Config { credentials, addresses: vec![cluster.address(index).into()], ..cluster.client_config() };
    Client::new(config).unwrap().channel().await.unwrap()
}

/// The status of a request that trusts `authority` and shows the certificate `holder`.pem, if any.
fn status(cluster: &Cluster, path: &str, authority: &Path, holder: Option<PathBuf>) -> u16 {
    let text = |path: PathBuf| path.into_os_string().into_string().unwrap();
    let mut arguments = vec!["--cacert".into(), text(authority.into())];
    if let Some(holder) = holder {
        let (certificate, key) = (holder.with_extension("pem"), holder.with_extension("key"));
        arguments.extend(["--cert".into(), text(certificate), "--key".into(), text(key)]);
    }
    curl(
        &format!("https://{}{path}", cluster.address(0)),
        &Vec::from_iter(arguments.iter().map(String::as_str)),
    )
    .0
}

#[tokio::test]
async fn a_service_has_no_way_to_a_key_that_it_may_not_read() {
    let cluster = Cluster::start_secure(3).await;
    let (root, channel) = (connect(&cluster, 0).await, channel_as(&cluster, "flags", 1).await);
    let (mut flags, mut admin) = (LogClient::new(channel.clone()), ClusterClient::new(channel));
    append(&root, numbered(1, put("certs/a", "secret"))).await.unwrap();
    append(&root, put(".rights/flags", "write flags/")).await.unwrap();
    assert_eq!(append(&flags, numbered(1, put("flags/a", "on"))).await, Ok(3), "its IDs are its own");
    assert!(get(&flags, "flags/a").await.unwrap().is_some());

    let mut refusals = vec![
        get(&flags, "certs/a").await.err(),
        append(&flags, put("certs/a", "forged")).await.err(),
        append(&flags, put(".rights/flags", "admin")).await.err(),
        answer(admin.change_members(ChangeMembersRequest::default()).await).err(),
    ];
    refusals.push(answer(admin.backup(BackupRequest::default()).await).err());
    refusals.push(answer(admin.members(MembersRequest {}).await).err());
    for prefix in ["", "certs/", "flags"].map(String::from) {
        let subscribe =
            SubscribeRequest { prefix: prefix.clone(), snapshot: true, ..SubscribeRequest::default() };
        refusals.push(answer(flags.subscribe(subscribe).await).err());
        refusals.push(
            answer(flags.read(ReadRequest { prefix: prefix.clone(), ..Default::default() }).await).err(),
        );
        refusals.push(answer(flags.list(ListRequest { prefix, ..Default::default() }).await).err());
    }
    assert_eq!(refusals, [Some(Code::Denied); 15]);

    let page = [&3u64.to_be_bytes()[..], &[0; 8], b"certs/"].concat().into();
    let forged = flags.list(ListRequest { prefix: "flags/".into(), page, ..ListRequest::default() }).await;
    assert!(answer(forged).unwrap().entries.iter().all(|entry| entry.key.starts_with("flags/")));
}

#[tokio::test]
async fn a_revoked_subscriber_sees_nothing_written_after_its_revocation() {
    let cluster = Cluster::start_secure(3).await;
    let (root, mut edge) =
        (connect(&cluster, 0).await, LogClient::new(channel_as(&cluster, "edge", 1).await));
    append(&root, put(".rights/edge", "read certs/")).await.unwrap();
    let request = SubscribeRequest { from: 1, prefix: "certs/".into(), ..SubscribeRequest::default() };
    let mut responses = edge.subscribe(request).await.unwrap().into_inner();
    append(&root, put("certs/a", "old")).await.unwrap();
    while responses.message().await.unwrap().unwrap().entries.is_empty() {}

    append(&root, put(".rights/edge", "")).await.unwrap();
    append(&root, put("certs/a", "new")).await.unwrap();
    let error = loop {
        match responses.message().await {
            Ok(response) => assert_eq!(response.unwrap().entries, []),
            Err(status) => break Error::from(status),
        }
    };
    assert_eq!(error.code(), Code::Denied);
}

/// The processor time of a process or thread, in clock ticks, if its name begins so.
fn ticks(folder: &Path, name: &str) -> u64 {
    let stat = fs::read_to_string(folder.join("stat")).unwrap_or_default();
    let Some((_, fields)) = stat.split_once(&format!(" ({name}")) else { return 0 };
    fields.split(' ').skip(12).take(2).map(|ticks| ticks.parse::<u64>().unwrap()).sum()
}

/// Such an append passes no admission, and is judged a second time after a barrier.
#[tokio::test]
async fn denied_appends_take_no_time_from_the_threads_that_vote_and_apply() {
    let cluster = Cluster::start_secure(1).await;
    append(&connect(&cluster, 0).await, put(".rights/tenant", "admin t")).await.unwrap();
    let tenant = LogClient::new(channel_as(&cluster, "tenant", 0).await);
    let rules = String::from_iter((0..400).map(|n| format!("read t{n}\n")));
    let mut writes = vec![put(".rights/app", rules).writes.remove(0); 200];
    writes.extend(put("forbidden", "").writes);
    let denied = AppendRequest { writes, ..AppendRequest::default() };

    let process = PathBuf::from(format!("/proc/{}", cluster.process_id(0)));
    let spent = || {
        let threads = fs::read_dir(process.join("task")).unwrap().map(|thread| thread.unwrap().path());
        let shared = threads.map(|thread| ticks(&thread, "apply") + ticks(&thread, "core")).sum::<u64>();
        (shared, ticks(&process, ""))
    };
    let (shared_before, all_before) = spent();
    while spent().1 < all_before + 100 {
        assert_eq!(append(&tenant, denied.clone()).await, Err(Code::Denied));
    }
    let shared = spent().0 - shared_before;
    assert!(shared < 20, "they took {shared}% of the replica's time");
}

#[tokio::test]
async fn only_this_clusters_services_are_anyone_and_certificates_reload() {
    let (cluster, other) = (Cluster::start_secure(1).await, Cluster::found(1, &["init"]));
    let (tls, authority) = (cluster.folder(0).join("tls"), cluster.dir().join("root/authority.pem"));
    let root_of = |cluster: &Cluster| Some(cluster.dir().join("root/service"));
    assert_eq!(status(&cluster, "/v1/log", &authority, root_of(&cluster)), 200);
    assert_eq!(status(&cluster, "/readyz", &authority, None), 200);
    assert_eq!(status(&cluster, "/v1/log", &authority, None), 403);
    assert_eq!(status(&cluster, "/v1/log", &authority, Some(tls.join("peer"))), 403);
    assert_eq!(status(&cluster, "/v1/log", &authority, root_of(&other)), 0);
    assert_eq!(curl(&format!("http://{}/v1/log", cluster.address(0)), &[]).0, 0);

    let replace = |file: &str| fs::copy(other.folder(0).join("tls").join(file), tls.join(file)).unwrap();
    replace("server.pem");
    cluster.until_logged(0, "keeping the old").await;
    assert_eq!(status(&cluster, "/readyz", &authority, None), 200);
    replace("server.key");
    let renewed = other.dir().join("root/authority.pem");
    let is_renewed = || status(&cluster, "/v1/log", &renewed, root_of(&cluster)) == 200;
    eventually("the new certificate is served", async || is_renewed().then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn backups_that_are_not_read_end_with_their_right_and_lock_out_no_other_service() {
    let cluster = Cluster::start_secure(1).await;
    let (root, job) = (cluster.client(), ClusterClient::new(channel_as(&cluster, "job", 0).await));
    root.append(quorumline_client::Append::new().put(".rights/job", "backup")).await.unwrap();
    // More than the replica's queue and the connection's windows hold.
    for number in 0..48 {
        let value = crate::harness::incompressible(1 << 20);
        root.append(quorumline_client::Append::new().put(format!("k{number}"), value)).await.unwrap();
    }
    let start = async || job.clone().backup(BackupRequest::default()).await;
    let _unread = [start().await.unwrap(), start().await.unwrap()];
    cluster.shell("quorumline backup --plain taken.backup");
    cluster.until_logged(0, "another backup needed its turn").await;
    cluster.shell("quorumline rights revoke job");
    cluster.until_logged(0, "job may not back up").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_right_to_take_backups_allows_no_other_call() {
    let cluster = Cluster::start_secure(1).await;
    let statuses = cluster.shell(&format!(
        "quorumline certify job --cluster . --out job; quorumline rights set job --all backup
         quorumline backup --plain taken.backup --credentials job
         call() {{ curl -sS --noproxy '*' --cacert job/authority.pem --cert job/service.pem --key job/service.key \
             -o answer -w '%{{http_code}} ' https://{}/\"$@\"; }}
         call v1/quotas; call v1/leases; call v1/streams; call v1/txn -d '{{}}'",
        cluster.address(0)
    ));
    assert!(statuses.ends_with("403 403 403 403 "), "{statuses}");
}

#[tokio::test(flavor = "multi_thread")]
async fn one_refused_certificate_hides_no_other_from_the_log() {
    let cluster = Cluster::start_secure(1).await;
    cluster.shell(&format!(
        "for name in forgotten stolen; do
             quorumline certify $name --cluster . --out $name; quorumline certificate revoke $name/service.pem
         done
         for name in $(yes forgotten | head -20) stolen; do
             curl -sS --noproxy '*' --cacert $name/authority.pem --cert $name/service.pem --key $name/service.key \
                 https://{}/v1/keys/a
         done",
        cluster.address(0)
    ));
    cluster.until_logged(0, "denied service=\"service stolen").await;
}
