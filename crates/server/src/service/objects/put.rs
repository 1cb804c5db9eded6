//! An upload: claim the key, append the chunks at low priority, and publish them with one transaction.
//!
//! Every step is conditional on the claim. So the latest upload ends all earlier ones, and can delete whatever they left.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::{Stream, TryStreamExt, stream};
use quorumline_api::append_request::Operation;
use quorumline_api::compare::{Operand, Relation};
use quorumline_api::object::{INFIX, OBJECT_BYTES_MAX};
use quorumline_api::*;
use quorumline_replica::Urgency;
use tokio::sync::oneshot;
use xxhash_rust::xxh3::Xxh3;

use super::{Manifest, check_key, chunks_of, chunks_prefix};
use crate::errors::{self, invalid};
use crate::limits::{OBJECT_CHUNK_BYTES, OBJECT_CHUNKS_IN_FLIGHT, OBJECT_ID_BYTES_MAX, RETRY_AFTER_MIN};
use crate::port::Caller;
use crate::service::Service;

/// The right to publish a key's next version. Dropping it deletes the chunks, unless they have been published.
struct Claim {
    service: Arc<Service>,
    caller: Caller,
    key: String,
    upload: u64,
    /// The chunks of later uploads than this are no published version's.
    published: u64,
    is_spent: bool,
}

/// `data` must end with an error unless it is whole.
pub async fn put(
    service: &Arc<Service>,
    caller: &Caller,
    upload: Upload,
    data: impl Stream<Item = Result<Bytes, Error>> + Send,
) -> Result<ObjectInfo, Error> {
    let Upload { key, if_at, holding, id } = upload;
    check_key(&key)?;
    if id.len() > OBJECT_ID_BYTES_MAX {
        return Err(invalid(format!("an upload's ID may have up to {OBJECT_ID_BYTES_MAX} bytes")));
    }
    let _held = caller.charge(2 * (OBJECT_CHUNKS_IN_FLIGHT + 1) * OBJECT_CHUNK_BYTES);
    let guard = Vec::from_iter(if_at.map(|position| is_at(&key, position)));
    let begin = Txn { compares: guard.clone(), ..Txn::new() }
        .then(ReadOp::new(&*key))
        .then(PutOp::new(marker(&key), ""));
    let begin = transaction(begin.otherwise(ReadOp::new(&*key)), holding);
    let began = submit(service, caller, begin, Urgency::Fresh).await.map_err(unpublished)?;
    let TxnResult { succeeded, results } = *began.txn.unwrap_or_default();
    let read = results
        .first()
        .filter(|read| !read.expired)
        .ok_or_else(|| errors::unavailable("behind its peers"))?;
    let (entry, manifest) =
        (read.entries.first(), read.entries.first().and_then(Manifest::of).unwrap_or_default());
    let claim = succeeded.then(|| {
        let (service, caller, upload) = (service.clone(), caller.clone(), read.position + 1);
        Claim {
            service,
            caller,
            key: key.clone(),
            upload,
            published: manifest.upload.min(upload - 1),
            is_spent: false,
        }
    });
    let position = entry.map_or(0, |entry| entry.position);
    if !id.is_empty() && manifest.id == id {
        return Ok(ObjectInfo { position, size: manifest.size, as_of: began.as_of, meta: None });
    }
    let Some(mut claim) = claim else { return Err(conflict(&key, position, began.as_of)) };
    if !results_of(claim.submit(transaction(claim.sweep(), 0)).await.map_err(unpublished)?).succeeded {
        return Err(conflict(&key, position, began.as_of));
    }
    let (size, xxh3) = claim.send_chunks(data).await.map_err(|error| match error.code() {
        Code::ConditionFailed => conflict(&key, position, began.as_of),
        _ => unpublished(error),
    })?;

    let manifest = Manifest { upload: claim.upload, size, xxh3: format!("{xxh3:016x}"), id };
    let publish = Txn { compares: guard, ..Txn::new() }
        .when(is_at(&marker(&key), claim.upload))
        .then(PutOp::new(&key, serde_json::to_vec(&manifest).expect("it is plain data")))
        .then(DeleteOp::new(chunks_of(&key, 0..claim.upload)))
        .then(DeleteOp::new(&*marker(&key)))
        .otherwise(ReadOp { keys_only: true, ..ReadOp::new(&*key) });
    let response = claim.submit(transaction(publish, holding)).await?;
    let (as_of, TxnResult { succeeded, mut results }) = (response.as_of, results_of(response));
    let first = results.drain(..).next().unwrap_or_default();
    claim.is_spent = succeeded;
    match succeeded {
        true => Ok(ObjectInfo { position: first.position + 1, size, as_of, meta: None }),
        false => Err(conflict(&key, first.entries.first().map_or(0, |entry| entry.position), as_of)),
    }
}

impl Claim {
    async fn submit(&self, append: AppendRequest) -> Result<AppendResponse, Error> {
        submit(&self.service, &self.caller, append, Urgency::Fresh).await
    }

    /// Deletes the chunks of this upload and of those that were abandoned, if the claim still holds.
    fn sweep(&self) -> Txn {
        let unpublished = chunks_of(&self.key, self.published + 1..self.upload + 1);
        Txn::new().when(is_at(&marker(&self.key), self.upload)).then(DeleteOp::new(unpublished))
    }

    /// Returns the data's size and hash.
    async fn send_chunks(
        &self,
        data: impl Stream<Item = Result<Bytes, Error>> + Send,
    ) -> Result<(u64, u64), Error> {
        let (mut size, mut hash, prefix) = (0, Box::new(Xxh3::new()), chunks_prefix(&self.key, self.upload));
        let appends = in_chunks(data).map_ok(|value| {
            let key = format!("{prefix}{:06}", size / OBJECT_CHUNK_BYTES as u64);
            size += value.len() as u64;
            hash.update(&value);
            let append = AppendRequest {
                writes: vec![Write { key, value, ..Write::default() }],
                conditions: vec![Condition { key: marker(&self.key), position: self.upload }],
                ..AppendRequest::default()
            };
            let is_too_large = size > OBJECT_BYTES_MAX;
            async move {
                if is_too_large {
                    return Err(invalid(format!(
                        "not written: an object may have up to {OBJECT_BYTES_MAX} bytes"
                    )));
                }
                submit(&self.service, &self.caller, append, Urgency::Backlog).await.map(drop)
            }
        });
        appends.try_buffer_unordered(OBJECT_CHUNKS_IN_FLIGHT).try_collect::<()>().await?;
        Ok((size, hash.digest()))
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if !self.is_spent {
            let (service, caller) = (self.service.clone(), self.caller.clone());
            let sweep = transaction(self.sweep().then(DeleteOp::new(&*marker(&self.key))), 0);
            // The caller's connection may be gone. If this fails, the next upload deletes them.
            tokio::spawn(async move { service.appends.append(&caller, sweep).await });
        }
    }
}

/// The same bytes, in pieces of which only the last is short.
fn in_chunks(
    data: impl Stream<Item = Result<Bytes, Error>> + Send,
) -> impl Stream<Item = Result<Bytes, Error>> + Send {
    let next = |(mut data, mut rest): (std::pin::Pin<Box<stream::Fuse<_>>>, Bytes)| async move {
        let mut chunk = BytesMut::with_capacity(OBJECT_CHUNK_BYTES);
        while chunk.len() < OBJECT_CHUNK_BYTES {
            if rest.is_empty() {
                let Some(more) = data.try_next().await? else { break };
                rest = more;
            }
            chunk.extend_from_slice(&rest.split_to(rest.len().min(OBJECT_CHUNK_BYTES - chunk.len())));
        }
        Ok::<_, Error>((!chunk.is_empty()).then(|| (chunk.freeze(), (data, rest))))
    };
    stream::try_unfold((Box::pin(futures::StreamExt::fuse(data)), Bytes::new()), next)
}

/// An overload slows an upload down, and does not end it.
async fn submit(
    service: &Service,
    caller: &Caller,
    append: AppendRequest,
    urgency: Urgency,
) -> Result<AppendResponse, Error> {
    loop {
        let (sender, answer) = oneshot::channel();
        service.appends.start(caller, append.clone(), urgency, Box::new(|result| drop(sender.send(result))));
        match answer.await.unwrap_or_else(|_| Err(errors::outcome_unknown("shutting down"))) {
            Err(error) if error.code() == Code::Busy => {
                tokio::time::sleep(Duration::from_millis(error.retry_after_ms.into()).max(RETRY_AFTER_MIN))
                    .await
            }
            result => return result,
        }
    }
}

fn marker(key: &str) -> String {
    format!("{key}{INFIX}upload")
}

fn is_at(key: &str, position: u64) -> Compare {
    Compare::new(key, Relation::Equal, Operand::Position(position.cast_signed()))
}

fn transaction(txn: Txn, holding: u64) -> AppendRequest {
    AppendRequest { operation: Some(Operation::Txn(Box::new(txn))), holding, ..AppendRequest::default() }
}

fn results_of(response: AppendResponse) -> TxnResult {
    *response.txn.unwrap_or_default()
}

fn conflict(key: &str, position: u64, as_of: u64) -> Error {
    let message = "not published: the key is not where it was required to be, or it was deleted or uploaded again meanwhile";
    let current = vec![Condition { key: key.into(), position }];
    Error { current, as_of, ..Error::new(Code::ConditionFailed, message) }
}

/// Whatever became of a step before the last, nothing is published.
fn unpublished(error: Error) -> Error {
    match error.code() {
        Code::OutcomeUnknown | Code::IdTooOld => errors::unavailable("unable to finish the upload"),
        _ => error,
    }
}
