//! A download: the manifest, and then its chunks as of the same position, a few at a time as the connection takes them.

use std::sync::Arc;

use futures::future::ready;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use quorumline_api::*;
use quorumline_port::Caller;
use quorumline_port::errors::invalid;
use xxhash_rust::xxh3::Xxh3;

use super::{Manifest, check_key, chunks_prefix};
use crate::Service;
use crate::objects::limits::OBJECT_CHUNKS_PER_READ;
use crate::subscriptions::Format;

type Responses = BoxStream<'static, Result<GetObjectResponse, Error>>;
/// With whether each response of a watch has entries.
type Waiting = (BoxStream<'static, Result<bool, Error>>, Arc<Service>, Caller, GetObjectRequest);

struct Download {
    service: Arc<Service>,
    caller: Caller,
    manifest: Manifest,
    as_of: u64,
    /// The chunks that have yet to be read.
    rest: Option<Keys>,
    size: u64,
    hash: Box<Xxh3>,
}

pub async fn get(
    service: Arc<Service>,
    caller: Caller,
    request: GetObjectRequest,
) -> Result<Responses, Error> {
    check_key(&request.key)?;
    if request.unless_at.is_some() && (request.at_position.is_some() || request.at_time_ms != 0) {
        return Err(invalid("`unless_at` cannot go with a position or a time in the past"));
    }
    let (entry, as_of) = look_up(&service, &caller, &request).await?;
    if request.unless_at != Some(entry.position) {
        return download(service, caller, &request.key, entry, as_of);
    }
    let watch =
        SubscribeRequest { from: as_of + 1, keys: Some(Keys::one(&request.key)), ..Default::default() };
    let changes = Box::pin(service.subscriptions.subscribe(caller.clone(), watch, Format::Grpc)).await?;
    // Each heartbeat of the watch becomes an empty response, and its first entry the download.
    let step = |state: Option<Waiting>| async move {
        let Some((mut changes, service, caller, request)) = state else { return Ok(None) };
        if changes.try_next().await? == Some(true) {
            let consistency = Some(Consistency { stale: true, min_position: 0 });
            let (entry, as_of) =
                look_up(&service, &caller, &GetObjectRequest { consistency, ..request.clone() }).await?;
            if request.unless_at != Some(entry.position) {
                return Ok(Some((download(service, caller, &request.key, entry, as_of)?, None)));
            }
        }
        let heartbeat = stream::once(ready(Ok(GetObjectResponse::default()))).boxed();
        Ok::<_, Error>(Some((heartbeat, Some((changes, service, caller, request)))))
    };
    let changes = changes.map_ok(|delivery| delivery.has_entries()).boxed();
    Ok(stream::try_unfold(Some((changes, service, caller, request)), step).try_flatten().boxed())
}

/// The key's entry, which is at position 0 if it is absent, and as of which position.
async fn look_up(
    service: &Service,
    caller: &Caller,
    request: &GetObjectRequest,
) -> Result<(Entry, u64), Error> {
    let GetObjectRequest { ref key, mut consistency, unless_at, at_position, at_time_ms } = *request;
    // A node that is behind must not give a watcher an older version than it has.
    let demanded = consistency.get_or_insert_default();
    demanded.min_position = demanded.min_position.max(unless_at.unwrap_or(0));
    let txn = Some(Txn::new().then(ReadOp::new(&**key)));
    let query = QueryRequest {
        txn,
        consistency,
        at_position,
        at_time_ms,
        is_next_page: Some(false),
        ..QueryRequest::default()
    };
    let response = service.reads.query(caller, query).await?;
    let mut entries = response.txn.unwrap_or_default().results.into_iter().flat_map(|read| read.entries);
    // A manifest that has been purged reads as deleted.
    Ok((entries.find(|entry| !entry.deleted).unwrap_or_default(), response.position))
}

fn download(
    service: Arc<Service>,
    caller: Caller,
    key: &str,
    entry: Entry,
    as_of: u64,
) -> Result<Responses, Error> {
    let first = |size| {
        let info = ObjectInfo { position: entry.position, size, as_of, meta: entry.meta.as_deref().cloned() };
        stream::once(ready(Ok(GetObjectResponse { info: Some(info), ..Default::default() })))
    };
    if entry.position == 0 {
        return Ok(first(0).boxed());
    }
    let manifest =
        Manifest::of(&entry).ok_or_else(|| invalid(format!("{key:?} is an ordinary key, and no object")))?;
    let (first, rest) = (first(manifest.size), Some(Keys::prefix(chunks_prefix(key, manifest.upload))));
    let download = Download { service, caller, manifest, as_of, rest, size: 0, hash: Box::default() };
    let pages = stream::try_unfold(download, |mut download| async move {
        Ok::<_, Error>(download.next().await?.map(|chunks| (stream::iter(chunks).map(Ok), download)))
    });
    Ok(first.chain(pages.try_flatten()).boxed())
}

impl Download {
    /// The last page is given only if the whole is right, so a reader that counts bytes cannot take a wrong one.
    async fn next(&mut self) -> Result<Option<Vec<GetObjectResponse>>, Error> {
        let Some(keys) = self.rest.take() else { return Ok(None) };
        let query = QueryRequest {
            txn: Some(Txn::new().then(ReadOp { limit: OBJECT_CHUNKS_PER_READ, ..ReadOp::new(keys.clone()) })),
            consistency: Some(Consistency { stale: true, min_position: self.as_of }),
            at_position: Some(self.as_of),
            is_next_page: Some(true),
            ..QueryRequest::default()
        };
        let page = self.service.reads.query(&self.caller, query).await?.txn.unwrap_or_default().results.pop();
        let OpResult { entries, next_key, .. } = page.unwrap_or_default();
        for chunk in &entries {
            self.size += chunk.value.len() as u64;
            self.hash.update(&chunk.value);
        }
        self.rest = (!next_key.is_empty()).then(|| keys.from_next(&next_key));
        let is_sound = match self.rest {
            Some(_) => self.size < self.manifest.size,
            None => {
                self.size == self.manifest.size
                    && format!("{:016x}", self.hash.digest()) == self.manifest.xxh3
            }
        };
        if !is_sound {
            return Err(invalid(
                "the object's chunks do not match its manifest: someone has changed those keys; upload it again",
            ));
        }
        Ok(Some(
            entries.into_iter().map(|chunk| GetObjectResponse { info: None, data: chunk.value }).collect(),
        ))
    }
}
