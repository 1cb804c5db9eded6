//! What a follower passes on is judged by the log, whatever the follower knows, and every such call ends.

use std::process::Stdio;
use std::time::Duration;

use futures::future::join_all;
use quorumline_api::append_request::Operation;
use quorumline_api::limits::MESSAGE_BYTES_MAX;
use quorumline_api::log_client::LogClient;
use quorumline_api::{AppendRequest, Code, KeepAlive};
use quorumline_client::{DeleteOp, Keys, Lease, LeaseId, PutOp, ReadOp, Retention, Txn};
use tokio::io::AsyncWriteExt;

use super::rights::{chain, enrol, is_denied};
use super::*;

const TTL: Duration = Duration::from_secs(600);

#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_key_neither_reads_nor_writes_through_a_follower_that_has_not_heard_of_it() {
    let cluster = Cluster::start_secure(1).await;
    let root = cluster.client();
    put(&root, ".rights/edge", "forward").await;
    cluster.shell(
        "quorumline certify web --cluster . --out stolen; cp authority/issued/service-web.*.pem stolen.pem",
    );
    enrol(&cluster, "web", "write web/").await;
    let edge = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    let (thief, owner) = (edge.client_as("stolen"), edge.client_as("web"));
    let steal = || Txn::new().then(ReadOp::new("web/secret")).then(PutOp::new("web/seen", ""));
    thief.txn(steal()).await.unwrap();
    let lease = owner.grant(TTL).await.unwrap();

    // Without its right to read the rights, the follower is fed nothing more, and still forwards.
    put(&root, ".rights/edge", "forward web/").await;
    cluster.shell("quorumline certificate revoke stolen.pem");
    let last = put(&root, "web/secret", "new").await;
    assert!(is_denied(thief.txn(steal()).await));
    assert!(is_denied(thief.append(Append::new().put("web/secret", "forged")).await));
    assert!(is_denied(thief.keep_alive(&[lease]).await));
    assert!(is_denied(thief.leases().await));
    assert_eq!(root.get("web/secret", Linearizable).await.unwrap().position, last);
    assert_eq!(owner.txn(steal()).await.unwrap().results[0].entries[0].value, "new");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_whose_certificate_is_revoked_leaves_no_chunks() {
    let cluster = Cluster::start_secure(1).await;
    let root = cluster.client();
    root.append(Append::new().put(".rights/edge", "forward").put(".rights/web", "write web/")).await.unwrap();
    cluster.shell("quorumline certify web --cluster . --out old");
    let edge = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    edge.client_as("old").append(Append::new().delete("web/site")).await.unwrap();
    let mut curl = tokio::process::Command::new("curl");
    curl.args(
        "--silent --noproxy * --cacert authority.pem --cert service.pem --key service.key -T -".split(' '),
    );
    curl.arg(format!("https://{}/v1/objects/web/site", edge.address)).current_dir(cluster.dir().join("old"));
    let mut curl = curl.stdin(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    curl.stdin.as_mut().unwrap().write_all(&vec![0; 2 << 20]).await.unwrap();
    let all = ReadOp { count_only: true, ..ReadOp::new(Keys::prefix("web/")) };
    let count = async || root.range(all.clone(), Linearizable).await.unwrap().count;
    eventually("it has written chunks", async || (count().await > 2).then_some(())).await;
    cluster.shell("quorumline certificate revoke old/service.pem");
    eventually("they are gone", async || (count().await == 0).then_some(())).await;
}

#[tokio::test]
async fn a_token_beyond_the_log_is_answered_through_followers_as_at_a_replica() {
    let cluster = Cluster::start_secure(1).await;
    let (_hub, edge) = chain(&cluster).await;
    let direct = enrol(&cluster, "app", "write flags/").await;
    enrol(&cluster, "stranger", "").await;
    let lease = Lease { token: 1 << 52 };
    let write = || Append::new().put("flags/a", "").holding(lease);
    for client in [direct, edge.client_as("app")] {
        assert!(matches!(client.append(write()).await, Err(Error::LeaseGone)));
        assert!(matches!(client.renew(lease).await, Err(Error::LeaseGone)));
    }
    assert!(is_denied(edge.client_as("stranger").append(write()).await));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_gives_up_on_an_append_that_no_source_answers() {
    let cluster = Cluster::start(3).await;
    let edge = Follower::start(&cluster, "edge", &cluster.addresses()[..1], &[]);
    put(&edge.client(), "k", "").await;
    (1..3).for_each(|index| cluster.pause(index));
    let url = format!("http://{}/v1/keys/k", edge.address);
    let mut curl = tokio::process::Command::new("curl");
    curl.args(["--silent", "--noproxy", "*", "--max-time", "100", "-X", "PUT", "-d", "v", &url]);
    let answer = String::from_utf8(curl.output().await.unwrap().stdout).unwrap();
    assert!(answer.contains("OUTCOME_UNKNOWN"), "{answer:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_answer_to_a_transaction_over_the_longest_keys_fits_in_a_message() {
    let cluster = Cluster::start(1).await;
    let root = cluster.client();
    let edge = Follower::start(&cluster, "edge", &cluster.addresses(), &["flags/"]);
    let prefix = |number: usize| format!("big/{number:03}/");
    for first in (0..900).step_by(100) {
        let keys =
            (first..first + 100).flat_map(|number| [0, 1].map(|it| format!("{}{it:k<4088}", prefix(number))));
        root.append(keys.fold(Append::new(), |append, key| append.put(key, "v"))).await.unwrap();
    }
    for number in 0..3 {
        put(&root, &format!("large/{number}"), &"v".repeat(1_000_000)).await;
    }
    let delete =
        |number| DeleteOp { limit: 1, with_previous: true, ..DeleteOp::new(Keys::prefix(prefix(number))) };
    let txn =
        (0..450).fold(Txn::new().then(ReadOp::new(Keys::prefix("large/"))), |txn, it| txn.then(delete(it)));
    let txn = (451..1000).fold(txn, |txn, _| txn.then(ReadOp::new(Keys::prefix("big/"))));
    put(&edge.client(), "flags/a", "").await;
    let mut log =
        LogClient::new(edge.client().channel().await.unwrap()).max_decoding_message_size(MESSAGE_BYTES_MAX);
    let append = AppendRequest { operation: Some(Operation::Txn(Box::new(txn))), ..Default::default() };
    let answer = tokio::time::timeout(PATIENCE, log.append(append)).await.expect("it is answered");
    let results = answer.unwrap().into_inner().txn.unwrap().results;
    assert_eq!((results[0].entries.len(), &results[0].next_key[..]), (2, &b"large/2"[..]));
    assert!(
        results[1..451].iter().all(|it| it.more && it.last_key.len() == 4096 && it.next_key == it.last_key)
    );
    for read in &results[451..] {
        assert_eq!((read.expired, read.entries.len(), read.next_key.len()), (false, 0, 4096));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_right_to_forward_counts_once_its_grant_is_acknowledged() {
    let cluster = Cluster::start_secure(3).await;
    let root = cluster.client_of(0);
    put(&root, ".rights/edge", "read .rights/\nforward flags/").await;
    enrol(&cluster, "app", "write").await;
    let edge = Follower::start(&cluster, "edge", &cluster.addresses()[2..], &["flags/"]);
    let app = edge.client_as("app");
    for round in 0..10 {
        put(&app, "flags/a", "").await;
        cluster.pause(2);
        put(&root, ".rights/edge", &format!("read .rights/\nforward flags/\nforward {round}/")).await;
        let resume = async {
            tokio::time::sleep(Duration::from_millis(50)).await;
            cluster.resume(2);
        };
        let key = format!("{round}/a");
        tokio::join!(put(&app, &key, ""), resume);
    }
}

#[tokio::test]
async fn a_follower_with_fewer_rights_than_its_caller_refuses_and_hides_nothing() {
    let cluster = Cluster::start_secure(1).await;
    let (hub, edge) = chain(&cluster).await;
    let direct = enrol(&cluster, "app", "write flags/\nwrite jobs/").await;
    enrol(&cluster, "flagger", "write flags/").await;
    let (app, flagger) = (edge.client_as("app"), edge.client_as("flagger"));
    let (inside, outside) = leases_inside_and_outside(&direct).await;
    assert_eq!(app.leases().await.unwrap().len(), 2);
    direct.acquire("jobs/lock", "", TTL).await.unwrap();
    for prefix in ["flags/done/", "jobs/done/"] {
        direct.retain(prefix, Retention { bytes: 1 << 20, age: None }).await.unwrap();
    }

    assert!(is_denied(app.leases().await));
    assert!(is_denied(app.lease_info(outside).await));
    assert_eq!(app.lease_info(inside).await.unwrap().unwrap().keys, ["flags/in"]);
    for prefix in ["", "jobs/", "jobs/none/"] {
        assert!(is_denied(app.streams(prefix).await), "{prefix}");
    }
    assert_eq!(app.streams("flags/").await.unwrap().len(), 1);
    assert_eq!(flagger.streams("").await.unwrap().len(), 1);
    assert_eq!(hub.client_as("app").streams("").await.unwrap().len(), 2);
}

#[tokio::test]
async fn a_service_without_rights_looks_nothing_up_through_a_follower() {
    let cluster = Cluster::start_secure(1).await;
    let (hub, _edge) = chain(&cluster).await;
    enrol(&cluster, "stranger", "").await;
    assert!(is_denied(hub.client_as("stranger").leases().await));
    assert!(is_denied(hub.client_as("stranger").streams("").await));
}

/// Keep-alives without request IDs that come together are joined in one request.
#[tokio::test(flavor = "multi_thread")]
async fn a_follower_renews_no_lease_with_a_key_outside_its_prefixes_and_all_others_beside_it() {
    let cluster = Cluster::start_secure(1).await;
    let (_hub, edge) = chain(&cluster).await;
    let direct = enrol(&cluster, "app", "write flags/\nwrite jobs/").await;
    let (app, (inside, outside)) = (edge.client_as("app"), leases_inside_and_outside(&direct).await);
    let leases = [inside, outside].repeat(20);
    put(&app, "flags/a", "").await;
    let log = LogClient::new(app.channel().await.unwrap());
    let renew = async |lease: &LeaseId| {
        let operation = Some(Operation::KeepAlive(KeepAlive { ids: vec![lease.0] }));
        match log.clone().append(AppendRequest { operation, ..Default::default() }).await {
            Ok(response) => Ok(response.into_inner().ttls_ms),
            Err(status) => Err(quorumline_api::Error::from(status).code()),
        }
    };
    for (lease, answer) in leases.iter().zip(join_all(leases.iter().map(renew)).await) {
        assert_eq!(answer, if *lease == inside { Ok(vec![600_000]) } else { Err(Code::Denied) });
    }
}

/// The first has only a key under `flags/`, and the second also one under `jobs/`.
async fn leases_inside_and_outside(client: &Client) -> (LeaseId, LeaseId) {
    let (inside, outside) = (client.grant(TTL).await.unwrap(), client.grant(TTL).await.unwrap());
    for (key, lease) in [("flags/in", inside), ("flags/out", outside), ("jobs/out", outside)] {
        client.txn(Txn::new().then(PutOp { lease_id: lease.0, ..PutOp::new(key, "") })).await.unwrap();
    }
    (inside, outside)
}
