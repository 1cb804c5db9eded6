//! Reads one node in every way, until each way has shown the writer's last key.

use std::time::Duration;

use quorumline_client::Consistency::Stale;
use quorumline_client::{Entry, Start};
use quorumline_etcd::mvccpb::event::EventType;
use tokio::time::sleep;

use super::*;

const PAUSE: Duration = Duration::from_millis(50);

pub async fn run(name: &str, address: &str, record: &Record) {
    let etcd = Etcd(Channel::from_shared(format!("http://{address}")).unwrap().connect_lazy());
    let client = client_of(address);
    let native = async |is_stale| {
        let found = client.list(APP, if is_stale { Stale } else { Linearizable }).await.ok()?;
        let keys = found.entries.into_iter().map(|entry| (entry.key, label(&entry.value)));
        Some((At::Point(found.position), keys.collect()))
    };
    let over_http = async |is_stale| {
        let found = http(address, &format!("keys?prefix={APP}&stale={is_stale}"), &[]).await?;
        let text = |value: &Value| value.as_str().unwrap_or_default().to_owned();
        let entries = found["entries"].as_array().into_iter().flatten();
        let keys = entries.map(|entry| (text(&entry["key"]), label(text(&entry["value"]).as_bytes())));
        let at = At::Point(found["position"].as_u64().unwrap());
        text(&found["next_page"]).is_empty().then(|| (at, keys.collect()))
    };
    let ranged = async |is_stale| {
        etcd_list(&etcd, is_stale).await.map(|(revision, keys)| (At::Revision(revision), keys))
    };
    tokio::join!(
        list(format!("a listing at {name}"), record, native),
        list(format!("an HTTP listing at {name}"), record, over_http),
        list(format!("a Range at {name}"), record, ranged),
        subscribe(format!("a subscriber at {name}"), record, client_of(address)),
        list_and_watch(format!("a watcher at {name}"), record, &etcd),
    );
}

/// Stale and linearizable listings go side by side, since the second kind waits out a cut.
async fn list(who: String, record: &Record, fetch: impl AsyncFn(bool) -> Option<(At, Keys)>) {
    let repeat = async |is_stale| {
        loop {
            let acknowledged = if is_stale { 0 } else { record.requests() };
            if let Some((at, keys)) = fetch(is_stale).await {
                record.note(&who, at, &keys, acknowledged);
                if keys.contains_key(END) {
                    return;
                }
            }
            sleep(4 * PAUSE).await;
        }
    };
    tokio::join!(repeat(true), repeat(false));
}

async fn subscribe(who: String, record: &Record, client: Client) {
    use quorumline_client::Event::*;
    let (mut subscription, mut keys) = (client.subscribe(Start::Snapshot, APP).with_progress(), Keys::new());
    let apply = |keys: &mut Keys, entries: Vec<Entry>| {
        for Entry { key, value, deleted, .. } in entries {
            if deleted {
                keys.remove(&key)
            } else {
                keys.insert(key, label(&value))
            };
        }
    };
    while !keys.contains_key(END) {
        match subscription.next().await.unwrap() {
            SnapshotBegin => keys.clear(),
            Snapshot { entries, .. } => apply(&mut keys, entries),
            SnapshotEnd { position } => record.note(&who, At::Position(position), &keys, 0),
            Entries(entries) => {
                apply(&mut keys, entries);
                record.note(&who, At::Position(subscription.position()), &keys, 0);
            }
        }
    }
}

async fn etcd_list(etcd: &Etcd, serializable: bool) -> Option<(u64, Keys)> {
    let found = etcd.kv().range(RangeRequest { serializable, ..range(APP) }).await.ok()?.into_inner();
    let labels = found.kvs.iter().map(|kv| label(&kv.value));
    Some((
        revision(found.header) as u64,
        keys(&found.kvs).into_iter().map(String::from).zip(labels).collect(),
    ))
}

/// As Kubernetes does it. The keys are noted before and after each revision's events, so a missed event shows.
async fn list_and_watch(who: String, record: &Record, etcd: &Etcd) {
    let attempt = async || {
        let (listed, mut keys) = etcd_list(etcd, true).await?;
        let (requests, sent) = mpsc::unbounded();
        let create = RequestUnion::CreateRequest(WatchCreateRequest {
            prev_kv: true,
            ..watch(APP, listed as i64 + 1)
        });
        requests.unbounded_send(WatchRequest { request_union: Some(create) }).unwrap();
        let mut responses = WatchClient::new(etcd.0.clone()).watch(sent).await.ok()?.into_inner();
        while !keys.contains_key(END) {
            let response = responses.message().await.ok()?.filter(|response| !response.canceled)?;
            let revision = |event: &Event| event.kv.as_ref().unwrap().mod_revision as u64;
            for events in response.events.chunk_by(|one, next| revision(one) == revision(next)) {
                record.note(&who, At::Revision(revision(&events[0]) - 1), &keys, 0);
                let before = keys.clone();
                for event in events {
                    let KeyValue { key, value, .. } = event.kv.as_ref().unwrap();
                    let key = str::from_utf8(key).unwrap();
                    let previous = event.prev_kv.as_ref().map(|previous| label(&previous.value));
                    record.require(previous.as_ref() == before.get(key), &who, || {
                        format!("{key} was not {previous:?}")
                    });
                    match event.r#type() {
                        EventType::Put => keys.insert(key.into(), label(value)),
                        EventType::Delete => keys.remove(key),
                    };
                }
                record.note(&who, At::Revision(revision(&events[0])), &keys, 0);
            }
        }
        Some(())
    };
    while attempt().await.is_none() {
        sleep(PAUSE).await;
    }
}
