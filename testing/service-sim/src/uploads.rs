//! Large objects. An upload is published whole, at most once, under its condition, and as its client was told, however many
//! attempts run at once. A download gives the version that was current, and whole.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, join, stream};
use parking_lot::Mutex;
use quorumline_api::append_request::Operation;
use quorumline_api::{AppendRequest, Code, Error, GetObjectRequest, ObjectInfo, Txn, Upload};
use quorumline_service::id_text::format_id;
use quorumline_service::objects;
use quorumline_state::{Entry, ObjectPart};
use tokio::time::sleep;

use crate::chance::Chance;
use crate::log::Log;
use crate::world::{World, is_passing};

/// Rollbacks reach the second.
const KEYS: [&str; 2] = ["object", "rolled/object"];
const PIECE_BYTES: usize = 100_000;

struct Sent {
    upload: Upload,
    content: Bytes,
    /// The position, or a final refusal. `None` if the client gave up.
    told: Option<Result<u64, Error>>,
}

/// By ID.
type Uploads = Mutex<BTreeMap<String, Sent>>;

fn id_of(manifest: &Entry) -> Option<String> {
    let manifest: serde_json::Value = serde_json::from_slice(manifest.value.as_ref()?).expect("it is JSON");
    Some(manifest["id"].as_str().expect("it has an ID").into())
}

fn version_at<'a>(log: &'a Log, key: &str, position: u64) -> Option<&'a Entry> {
    log.keys_at(key, position).into_iter().find(|(found, _)| *found == key).map(|(_, entry)| entry)
}

async fn attempt(
    world: &World,
    chance: &Chance,
    upload: Upload,
    content: Bytes,
) -> Result<ObjectInfo, Error> {
    let pieces = content.chunks(PIECE_BYTES).map(|it| (chance.up_to(&[1, 1, 500]), content.slice_ref(it)));
    let data = stream::iter(Vec::from_iter(pieces)).then(async |(pause, piece)| {
        sleep(pause).await;
        Ok(piece)
    });
    world
        .call(chance, true, async |node, caller| objects::put(&node.service, &caller, upload, data).await)
        .await
}

async fn upload(world: &World, chance: &Chance, uploads: &Uploads, key: &str) -> bool {
    let id = format_id(world.new_id(chance));
    let size = chance.pick(&[0, 1, 100, 100, 17_000, 34_000]);
    let content = Bytes::from(chance.number().to_le_bytes().repeat(size));
    let present = || version_at(&world.log(), key, u64::MAX - 1).map_or(0, |entry| entry.position);
    let upload = Upload {
        key: key.into(),
        id: id.clone(),
        if_at: chance.one_in(3).then(present),
        ..Upload::default()
    };
    uploads.lock().insert(id.clone(), Sent { upload: upload.clone(), content: content.clone(), told: None });
    if chance.one_in(2) {
        _ = attempt(world, chance, Upload { claim_only: true, ..upload.clone() }, Bytes::new()).await;
    }
    for _ in 0..chance.pick(&[1, 3, 20]) {
        match attempt(world, chance, upload.clone(), content.clone()).await {
            Err(error) if is_passing(&error) => world.note("an attempt of an upload ends without an outcome"),
            told => {
                let is_published = told.is_ok();
                uploads.lock().get_mut(&id).expect("it was sent").told = Some(told.map(|info| info.position));
                return is_published;
            }
        }
    }
    false
}

/// Returns whether it was answered.
async fn download(world: &World, chance: &Chance, uploads: &Uploads, key: &str) -> bool {
    let (began_at, request) =
        (world.log().position(), GetObjectRequest { key: key.into(), ..Default::default() });
    let downloading = world.call(chance, false, async |node, caller| {
        objects::get(node.service.clone(), caller, request).await?.try_collect::<Vec<_>>().await
    });
    let pieces = match downloading.await {
        Err(error) if is_passing(&error) => return false,
        pieces => pieces.expect("a download works"),
    };
    let (info, log) = (pieces[0].info.as_ref().expect("it comes first"), world.log());
    let version = version_at(&log, key, info.as_of);
    assert!(info.as_of >= began_at, "a download is stale");
    assert_eq!(info.position, version.map_or(0, |entry| entry.position), "a download has another version");
    let content = version.and_then(id_of).map(|id| uploads.lock()[&id].content.clone());
    assert!(pieces.iter().flat_map(|it| &it.data).eq(&content.unwrap_or_default()), "a download is wrong");
    world.note("an object is downloaded");
    true
}

fn check_publications(world: &World, uploads: &Uploads) {
    let log = world.log();
    for (id, Sent { upload, told, .. }) in &*uploads.lock() {
        let versions =
            log.ledger.log.iter().filter(|entry| entry.key.as_ref().is_some_and(|it| *it == upload.key));
        let own = versions.filter(|entry| !log.is_of_rollback(entry) && id_of(entry).as_ref() == Some(id));
        let published = Vec::from_iter(own.map(|entry| entry.position));
        match (told, &published[..]) {
            (Some(Ok(position)), [at]) if position == at => world.note("an upload is published"),
            (Some(Err(error)), []) if error.code() == Code::ConditionFailed => {
                world.note("an upload is overtaken")
            }
            (None, [_]) => world.note("an upload is published after its client has left"),
            (None, []) => {}
            _ => panic!("upload {id} was told {told:?}, and is published at {published:?}"),
        }
        if let (Some(if_at), [at]) = (upload.if_at, &published[..]) {
            let before = version_at(&log, &upload.key, at - 1).map_or(0, |entry| entry.position);
            assert_eq!(before, if_at, "upload {id} got past its condition");
        }
    }
}

/// Nobody would delete a chunk that came after the end of its upload, until the key's next upload.
fn check_no_chunk_is_stray(log: &Log) {
    let mut claimed = BTreeSet::new();
    for entry in &log.ledger.log {
        let Some(ObjectPart { object, upload }) = entry.key.as_deref().and_then(ObjectPart::of) else {
            continue;
        };
        match (upload, &entry.value) {
            (None, Some(_)) => _ = claimed.insert(object),
            (None, None) => _ = claimed.remove(object),
            (Some(_), Some(_)) if !log.is_of_rollback(entry) => {
                assert!(claimed.contains(object), "the chunk at {} has no claim", entry.position)
            }
            _ => {}
        }
    }
}

pub async fn upload_and_download(world: &World, chance: Chance) {
    let uploads = &Uploads::default();
    let write = async |chance: Chance| {
        while world.has_faults() {
            let key = chance.pick(&KEYS);
            if chance.one_in(6) {
                let operation = Some(Operation::Txn(Box::new(Txn::delete_object(key))));
                _ = world.append(&chance, AppendRequest { operation, ..AppendRequest::default() }).await;
            } else {
                upload(world, &chance, uploads, key).await;
            }
            sleep(chance.up_to(&[10, 4000])).await;
        }
    };
    let read = async |chance: Chance| {
        while world.has_faults() {
            download(world, &chance, uploads, chance.pick(&KEYS)).await;
            sleep(chance.up_to(&[1000])).await;
        }
    };
    join!(join_all((0..=chance.below(3)).map(|_| write(chance.fork()))), read(chance.fork()));
    world.settled().await;
    for key in KEYS {
        while !download(world, &chance, uploads, key).await {}
        while !upload(world, &chance, uploads, key).await {}
    }
    check_publications(world, uploads);
    check_no_chunk_is_stray(&world.log());
}
