//! A client whose identity the cluster has forgotten, because so many others have come since.

use futures::{StreamExt, stream};
use quorumline_client::Append;
use quorumline_state::RequestIdLimits;
use serde_json::json;

use crate::adapter::{Language, put};
use crate::harness::Cluster;

/// One crowd serves all languages, since it takes a while.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn appends_uploads_and_an_ordered_stream_go_on_after_a_crowd_of_other_clients() {
    let cluster = Cluster::start(1).await;
    let (other, mut clients) = (cluster.client(), Vec::new());
    let (upload, key) = (json!({ "key": "object", "value": "x", "limit": 1 }), json!({ "key": "k" }));
    for (name, language) in [("Rust", Language::Rust), ("Go", Language::Go), ("Python", Language::Python)] {
        let (mut idle, mut uploader) = (language.client(&cluster).await, language.client(&cluster).await);
        idle.ok("send", key.clone()).await;
        idle.put("k", "").await;
        uploader.ok("put_object", upload.clone()).await;
        clients.push((name, idle, uploader));
    }
    for _ in 0..11 {
        let come = async |_| _ = other.ordered().send(Append::new().value("")).await.unwrap().await.unwrap();
        stream::iter(0..RequestIdLimits::default().clients / 10).for_each_concurrent(500, come).await;
        // It draws IDs, as one does whose uploads fail meanwhile.
        for (_, _, uploader) in &mut clients {
            uploader.get("k").await;
            uploader.ok("request_id", json!({})).await;
        }
    }
    let mut failures = Vec::new();
    for (name, idle, uploader) in &mut clients {
        idle.get("k").await;
        uploader.ask("put_object", upload.clone()).await;
        let replies = [
            ("append", idle.append(put("k", "")).await),
            ("stream", idle.ask("send", key.clone()).await),
            ("second upload", uploader.ask("put_object", upload.clone()).await),
        ];
        let failed = replies.iter().filter(|(_, reply)| !reply["ok"].is_u64());
        failures.extend(failed.map(|(what, reply)| format!("{name}'s {what}: {}", reply["error"])));
    }
    assert!(failures.is_empty(), "{}", failures.join(", "));
}
