//! An upload is one request, however many commits and attempts it takes.

use futures::StreamExt;
use quorumline_api::objects_client::ObjectsClient;
use quorumline_api::{Code, PutObjectRequest, Upload};
use tokio::sync::oneshot;

use super::*;

type Outcome = Result<u64, Code>;

async fn new_upload(client: &Client) -> Upload {
    Upload { key: "r/table".into(), id: client.request_id().await.unwrap().to_string(), ..Upload::default() }
}

async fn call(
    client: Client,
    messages: impl futures::Stream<Item = PutObjectRequest> + Send + 'static,
) -> Outcome {
    let answer = ObjectsClient::new(client.channel().await.unwrap()).put(messages).await;
    answer.map(|info| info.into_inner().position).map_err(|status| quorumline_api::Error::from(status).code())
}

async fn send(client: &Client, upload: &Upload, data: impl Into<bytes::Bytes>) -> Outcome {
    let message = PutObjectRequest { upload: Some(upload.clone()), data: data.into(), last: true };
    call(client.clone(), futures::stream::iter([message])).await
}

static CHUNK: [u8; 128 << 10] = [7; _];

/// Sends one chunk, and returns once the cluster has it. The closure ends the data, or with `false` cuts it short.
async fn begin(client: &Client, upload: &Upload) -> impl AsyncFnOnce(bool) -> Outcome + use<> {
    let from = client.get("any", Linearizable).await.unwrap().position + 1;
    let (end, ended) = oneshot::channel();
    let first = PutObjectRequest { upload: Some(upload.clone()), data: CHUNK[..].into(), last: false };
    let last = async { PutObjectRequest { last: ended.await.unwrap_or(false), ..Default::default() } };
    let call =
        tokio::spawn(call(client.clone(), futures::stream::iter([first]).chain(futures::stream::once(last))));
    eventually("the chunk is written", async || {
        let log = client.read(Range::from(from), Linearizable).await.unwrap().entries;
        log.iter().any(|entry| entry.value == CHUNK[..]).then_some(())
    })
    .await;
    async move |is_whole| {
        end.send(is_whole).unwrap();
        call.await.unwrap()
    }
}

async fn content(client: &Client) -> Option<bytes::Bytes> {
    client.get_object("r/table", Linearizable).await.unwrap().map(|object| object.data)
}

async fn until_keys(client: &Client, count: usize) {
    let has_so_many =
        async || client.list("r/", Linearizable).await.ok().filter(|it| it.entries.len() == count);
    eventually("nothing else is left", has_so_many).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_attempt_gets_the_first_answer_at_any_node_and_disturbs_nothing() {
    let cluster = Cluster::start(3).await;
    let follower = Follower::start(&cluster, "edge", &cluster.addresses(), &["other/"]);
    let client = cluster.client_of(0);
    let upload = new_upload(&client).await;
    let first = send(&client, &upload, "1").await.unwrap();

    let another = begin(&client, &new_upload(&client).await).await;
    assert_eq!(send(&cluster.client_of(1), &upload, "1").await, Ok(first));
    another(true).await.unwrap();
    assert_eq!(send(&cluster.client_of(2), &upload, "1").await, Ok(first));
    assert!(content(&client).await.unwrap() == CHUNK[..]);

    client.delete_object("r/table").await.unwrap();
    put(&follower.client(), "other/ready", "").await;
    assert_eq!(send(&follower.client(), &upload, "1").await, Ok(first));
    assert_eq!(client.list("r/", Linearizable).await.unwrap().entries, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_id_is_good_for_one_content_and_one_set_of_guards() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    let upload = new_upload(&client).await;
    for upload in [&upload, &Upload { id: "any text".into(), ..upload.clone() }] {
        let first = send(&client, upload, "one").await.unwrap();
        assert_eq!(send(&client, upload, "two").await, Err(Code::IdReused));
        assert_eq!(
            send(&client, &Upload { if_at: Some(1), ..upload.clone() }, "one").await,
            Err(Code::IdReused)
        );
        assert_eq!(send(&client, upload, "one").await, Ok(first));
        assert_eq!(content(&client).await.unwrap(), "one");
    }
    assert_eq!(
        send(&client, &Upload { key: "r/other".into(), ..upload.clone() }, "one").await,
        Err(Code::IdReused)
    );
    let plain = Append::new().put("r/table", "one").with_id(upload.id.parse().unwrap());
    assert_eq!(client.append(plain).await, Err(Error::IdReused));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_gets_the_first_outcome_whatever_has_become_of_its_guards_and_its_quota() {
    let cluster = Cluster::start_secure(1).await;
    let (root, app) = (cluster.client(), enrol(&cluster, "app", "write r/").await);
    let guarded = Upload { if_at: Some(0), ..new_upload(&app).await };
    for id in [new_upload(&app).await.id, "any text".into()] {
        let (lease, _) = app.try_acquire("r/lock", "", PATIENCE).await.unwrap();
        let upload = Upload { id, holding: lease.token, if_at: None, ..guarded.clone() };
        let first = send(&app, &upload, "1").await.unwrap();
        app.release(lease).await.unwrap();
        assert_eq!(send(&app, &upload, "1").await, Ok(first));
    }
    assert_eq!(send(&app, &guarded, "2").await, Err(Code::ConditionFailed));
    app.delete_object("r/table").await.unwrap();
    assert_eq!(send(&app, &guarded, "2").await, Err(Code::ConditionFailed));

    let (fitting, large) = (new_upload(&app).await, new_upload(&app).await);
    let first = send(&app, &fitting, &CHUNK[..]).await.unwrap();
    put(&root, ".quotas/services/app", "live_bytes 200000").await;
    assert_eq!(send(&app, &large, &CHUNK[..]).await, Err(Code::QuotaExceeded));
    put(&root, ".quotas/services/app", "live_bytes 1000").await;
    assert_eq!(send(&app, &fitting, &CHUNK[..]).await, Ok(first));
    put(&root, ".quotas/services/app", "live_bytes 1000000").await;
    assert_eq!(send(&app, &large, &CHUNK[..]).await, Err(Code::QuotaExceeded));
    until_keys(&root, 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn attempts_of_one_upload_take_over_from_each_other_but_not_from_a_later_one() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    let upload = new_upload(&client).await;
    assert_eq!(begin(&client, &upload).await(false).await, Err(Code::Invalid));
    until_keys(&client, 1).await;
    let (slow, slower, retry) =
        (begin(&client, &upload).await, begin(&client, &upload).await, begin(&client, &upload).await);
    assert_eq!(slow(true).await, Err(Code::OutcomeUnknown));
    let position = retry(true).await.unwrap();
    assert_eq!(slower(true).await, Ok(position));
    assert!(content(&client).await.unwrap() == CHUNK[..]);

    let overtaken = new_upload(&client).await;
    let attempt = begin(&client, &overtaken).await;
    send(&client, &new_upload(&client).await, "later").await.unwrap();
    assert_eq!(attempt(true).await, Err(Code::ConditionFailed));
    assert_eq!(send(&client, &overtaken, &CHUNK[..]).await, Err(Code::ConditionFailed));
    assert_eq!(content(&client).await.unwrap(), "later");
    until_keys(&client, 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn data_that_was_sent_after_its_claim_is_not_published_after_a_later_delete() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    let upload = new_upload(&client).await;
    assert_eq!(send(&client, &Upload { claim_only: true, ..upload.clone() }, "").await, Ok(0));
    client.delete_object("r/table").await.unwrap();
    assert_eq!(send(&client, &upload, "late").await, Err(Code::ConditionFailed));
    assert_eq!(content(&client).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_that_was_held_up_while_its_key_was_written_is_not_published() {
    let cluster = Cluster::start(1).await;
    let (client, proxy) = (cluster.client(), harness::Proxy::to(cluster.address(0)).await);
    let follower = Follower::start(&cluster, "edge", std::slice::from_ref(&proxy.address), &[]);
    let near = follower.client();
    put(&near, "ready", "").await;
    proxy.set(harness::Flow::Frozen);
    let held_up = Upload { key: "r/table".into(), ..Upload::default() };
    let attempt = tokio::spawn(async move { send(&near, &held_up, "old").await });
    // The follower counts the claim as it passes it on.
    eventually("the upload has arrived", async || {
        let metrics = succeed(Command::new("curl").args([
            "-s",
            "--noproxy",
            "*",
            &format!("{}/metrics", follower.address),
        ]));
        metrics
            .lines()
            .any(|line| line.contains("requests_total") && line.contains("\"txn\"") && !line.ends_with(" 0"))
            .then_some(())
    })
    .await;
    // This is the delay under test. A longer one does no harm.
    tokio::time::sleep(Duration::from_millis(600)).await;
    client.put_object(PutObject::new("r/table", "new")).await.unwrap();
    proxy.set(harness::Flow::Both);
    assert_eq!(attempt.await.unwrap(), Err(Code::Unavailable));
    assert_eq!(content(&client).await.unwrap(), "new");
}

/// Sends an upload that the network holds back, and whose caller's cancellation is lost. The closure lets it arrive.
async fn held_back(cluster: &Cluster, upload: Upload) -> impl AsyncFnOnce() + use<> {
    let link = harness::Proxy::to(cluster.address(0)).await;
    let mut behind = ObjectsClient::connect(format!("http://{}", link.address)).await.unwrap();
    link.set(harness::Flow::Frozen);
    let message = PutObjectRequest { upload: Some(upload), data: "old".into(), last: true };
    let late = tokio::spawn(async move { behind.put(futures::stream::iter([message])).await });
    async move || {
        link.set(harness::Flow::Both);
        _ = late.await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unanswered_upload_may_land_after_a_later_one_unless_it_is_guarded() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    for (if_at, last) in [(Some(0), "new"), (None, "old")] {
        let arrive = held_back(&cluster, Upload { if_at, ..new_upload(&client).await }).await;
        client.put_object(PutObject::new("r/table", "new")).await.unwrap();
        arrive().await;
        assert_eq!(content(&client).await.unwrap(), last);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claim_that_the_network_holds_back_only_gets_a_later_upload_refused() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    client.put_object(PutObject::new("r/table", "first")).await.unwrap();
    let arrive = held_back(&cluster, Upload { claim_only: true, ..new_upload(&client).await }).await;
    let finish = begin(&client, &new_upload(&client).await).await;
    arrive().await;
    assert_eq!(finish(true).await, Err(Code::ConditionFailed));
    assert_eq!(content(&client).await.unwrap(), "first");
    client.put_object(PutObject::new("r/table", "again")).await.unwrap();
    assert_eq!(content(&client).await.unwrap(), "again");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_fails_if_one_step_of_a_range_delete_has_taken_its_chunks_and_left_its_marker() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    for upload in [new_upload(&client).await, Upload { key: "r/table".into(), ..Upload::default() }] {
        let finish = begin(&client, &upload).await;
        client
            .txn(Txn::new().then(DeleteOp { limit: 1, ..DeleteOp::new(Keys::prefix("r/")) }))
            .await
            .unwrap();
        assert_eq!(finish(true).await, Err(Code::ConditionFailed));
        assert_eq!(content(&client).await, None);
        until_keys(&client, 0).await;
    }
}
