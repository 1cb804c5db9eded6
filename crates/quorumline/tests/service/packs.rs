//! What a follower at another site is sent.

use prost::Message;

use super::*;

fn route(number: u64) -> String {
    format!(
        r#"{{"host":"app-{number}.example.net","backends":["10.0.{}.7:8080"],"timeout_ms":2500}}"#,
        number % 200
    )
}

/// The keys and values of the first `count` entries, and the size of their responses.
async fn fed(log: &Log, request: SubscribeRequest, count: usize) -> (Vec<(String, Bytes)>, usize) {
    let (mut responses, mut entries, mut bytes) =
        (log.clone().subscribe(request).await.unwrap().into_inner(), Vec::new(), 0);
    while entries.len() < count {
        let response = responses.message().await.unwrap().unwrap();
        bytes += response.encoded_len();
        entries.extend(response.entries);
        for pack in response.packs {
            let plain = quorumline_pack::unpack(&pack, 8 * MIB).unwrap();
            entries.extend(SubscribeResponse::decode(&plain[..]).unwrap().entries);
        }
    }
    entries.sort_by_key(|entry| entry.position);
    (entries.into_iter().map(|entry| (entry.key, entry.value)).collect(), bytes)
}

#[tokio::test]
async fn a_follower_that_takes_packs_gets_the_same_log_and_snapshot_in_under_half_of_the_bytes() {
    let cluster = Cluster::start(1).await;
    // On its own connection the library may say that it is at the replica's site.
    let log = LogClient::connect(format!("http://{}", cluster.address(0))).await.unwrap();
    let written =
        Vec::from_iter((0..1000).map(|number| (format!("routes/{number}"), Bytes::from(route(number)))));
    let writes = written.iter().flat_map(|(key, value)| put(key, value.clone()).writes).collect();
    append(&log, AppendRequest { writes, ..AppendRequest::default() }).await.unwrap();
    for snapshot in [false, true] {
        let request = |takes_packs| SubscribeRequest {
            from: if snapshot { 1001 } else { 1 },
            prefixes: vec!["routes/".into()],
            with_meta: true,
            snapshot,
            takes_packs,
            ..SubscribeRequest::default()
        };
        let (plain, packed) = (fed(&log, request(false), 1000).await, fed(&log, request(true), 1000).await);
        assert!(plain.0 == written && packed.0 == written);
        assert!(packed.1 < plain.1 / 2, "{} bytes in place of {}", packed.1, plain.1);
    }
}
