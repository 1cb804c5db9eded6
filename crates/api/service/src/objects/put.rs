//! An upload: claim the key, append the chunks at low priority, seal them, and publish them with one transaction.
//!
//! Every step is conditional on the claim. So the latest upload or delete ends all earlier uploads, and can delete whatever
//! they left.
//!
//! With a request ID, the claim and the publication are the same two requests in every attempt, so the log applies each
//! once and remembers its outcome. The steps between are each attempt's own. The marker's value says whose the claim is and
//! what has been sealed, and its position says which attempt may write chunks.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use quorumline_api::append_request::Operation;
use quorumline_api::compare::{Operand, Relation};
use quorumline_api::object::INFIX;
use quorumline_api::*;
use quorumline_flow::limits::RETRY_AFTER_MIN;
use quorumline_port::Caller;
use quorumline_port::errors::{self, invalid};
use quorumline_replica::Urgency;
use tokio::sync::oneshot;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use super::data::Data;
use super::{Manifest, check_key, chunks_of, chunks_prefix};
use crate::Service;
use crate::id_text::{format_id, parse_id};
use crate::objects::limits::{
    OBJECT_CHUNK_BYTES, OBJECT_CHUNKS_IN_FLIGHT, OBJECT_CLAIM_PROMPT, OBJECT_ID_BYTES_MAX,
};

const OVER_QUOTA: &str = "not published: this upload was refused because it would have passed a quota";
const OTHER_CONTENT: &str = "not published: this ID was used for another upload; take a new one";

/// One attempt of an upload. Dropping it deletes what it has left.
struct Attempt {
    service: Arc<Service>,
    caller: Caller,
    upload: Upload,
    request_id: Option<RequestId>,
    /// What the marker's value begins with while the claim holds. It is the same in every attempt.
    tag: u64,
    /// The position of the claim.
    number: u64,
    leftovers: Leftovers,
}

enum Leftovers {
    None,
    /// The chunks, if the marker is still at this position. The claim stays, for a retry.
    Chunks(u64),
    /// The chunks and the claim, since no attempt can publish any more.
    All,
}

/// `data` must end with an error unless it is whole.
pub async fn put(
    service: &Arc<Service>,
    caller: &Caller,
    upload: Upload,
    data: impl Stream<Item = Result<Bytes, Error>> + Send,
) -> Result<ObjectInfo, Error> {
    check_key(&upload.key)?;
    if upload.id.len() > OBJECT_ID_BYTES_MAX {
        return Err(invalid(format!("an upload's ID may have up to {OBJECT_ID_BYTES_MAX} bytes")));
    }
    let request_id = parse_id(&upload.id).ok().filter(|id| format_id(*id) == upload.id);
    if upload.claim_only && request_id.is_none() {
        return Err(invalid("`claim_only` needs a request ID"));
    }
    if !upload.claim_only && caller.is_near_eviction() {
        // HTTP/2 closes a connection that goes on sending to many streams that were reset.
        Data::new(data).finish().await?;
        return Err(errors::busy(RETRY_AFTER_MIN));
    }
    let _held = caller.charge(OBJECT_CHUNK_BYTES);
    let tag = request_id
        .map_or_else(rand::random, |_| xxh3_64(format!("{} {}", caller.service, upload.id).as_bytes()));
    let (service, caller, mut data) = (service.clone(), caller.clone(), Data::new(data));
    let mut attempt =
        Attempt { service, caller, upload, request_id, tag, number: 0, leftovers: Leftovers::None };
    // The log knows only request IDs.
    if request_id.is_none()
        && let Some(first) = attempt.published_before().await?
    {
        return attempt.repeat(first, &mut data).await;
    }
    match Box::pin(attempt.run(&mut data)).await {
        Err(error) if may_follow_a_publication(&error) && !attempt.upload.claim_only => {
            match attempt.published_before().await? {
                Some(first) => attempt.repeat(first, &mut data).await,
                None => Err(error),
            }
        }
        result => result,
    }
}

/// The log may have forgotten the ID.
fn may_follow_a_publication(error: &Error) -> bool {
    matches!(error.code(), Code::ConditionFailed | Code::IdTooOld | Code::LeaseGone | Code::QuotaExceeded)
}

impl Attempt {
    async fn run(&mut self, data: &mut Data<'_>) -> Result<ObjectInfo, Error> {
        if self.upload.claim_only {
            // A node that is cut off stops here. A claim would be committed however late, and end the upload that is then under way.
            self.step(Txn::new()).await?;
        }
        let (published, as_of) = self.claim().await?;
        if self.upload.claim_only {
            return Ok(ObjectInfo { as_of, ..ObjectInfo::default() });
        }
        match self.store(published, data).await {
            Err(error) if error.code() == Code::QuotaExceeded => match self.conclude(self.end(), 0).await {
                Err(other) if other.code() == Code::IdReused => {}
                result => return result.and(Err(error)),
            },
            result => result?,
        }
        self.publish(data.finish().await?).await
    }

    /// Returns the number of an upload after which none was published, and a position that includes the claim.
    async fn claim(&mut self) -> Result<(u64, u64), Error> {
        let (began, arrival) =
            (Instant::now(), (self.service.role.store().head().position, SystemTime::now()));
        let read = || ReadOp::new(&*self.upload.key);
        let claim = self.guarded().then(read()).then(self.mark("open")).otherwise(read());
        let claim = AppendRequest { id: self.request_id, ..transaction(claim, self.upload.holding) };
        let response = self.submit(claim, Urgency::Fresh).await.map_err(|error| match error.code() {
            Code::IdTooOld if self.request_id.is_some() => error,
            _ => unpublished(error),
        })?;
        let (as_of, succeeded, read) = first_result(response);
        if !succeeded {
            return Err(self.conflict(&read, as_of));
        }
        self.number = read.position + 1;
        if self.request_id.is_none() {
            self.leftovers = Leftovers::All;
        }
        if read.entries.iter().any(|entry| self.manifest_of_ours(entry).is_some()) {
            self.leftovers = Leftovers::All;
            return Err(self.conflict(&read, as_of));
        }
        // The caller may have given up long ago, and gone on to write the key elsewhere. If not, it tries again.
        if began.elapsed() > OBJECT_CLAIM_PROMPT && self.was_written_since(arrival).await? {
            return Err(errors::unavailable(
                "so late with this upload that the key has been written meanwhile",
            ));
        }
        let published = read.entries.first().and_then(Manifest::of).map_or(0, |manifest| manifest.upload);
        Ok((if read.expired { read.position } else { published.min(read.position) }, as_of))
    }

    /// Whether the key was put or deleted before the claim, and after this position and this time.
    async fn was_written_since(&self, (position, time): (u64, SystemTime)) -> Result<bool, Error> {
        if self.number <= position + 1 || self.upload.claim_only {
            return Ok(false);
        }
        let request = HistoryRequest {
            key: self.upload.key.clone().into(),
            at_position: Some(self.number - 1),
            limit: 1,
            consistency: Some(Consistency { stale: true, min_position: self.number }),
            forwards: 0,
        };
        let is_later = |entry: &Entry| {
            let time_ms = entry.meta.as_ref().map_or(0, |meta| meta.time_ms);
            entry.position > position && SystemTime::UNIX_EPOCH + Duration::from_millis(time_ms) > time
        };
        match self.service.reads.history(&self.caller, request).await {
            Ok(page) => Ok(page.entries.iter().any(is_later)),
            Err(error) if error.not_kept => Ok(false),
            Err(_) => Err(errors::unavailable("behind its peers")),
        }
    }

    /// Writes the chunks and seals them, unless the claim has ended or another attempt has done so.
    async fn store(&mut self, published: u64, data: &mut Data<'_>) -> Result<(), Error> {
        let unpublished_chunks = chunks_of(&self.upload.key, published + 1..self.number + 1);
        let take_over = Txn::new().when(self.is_marked("open")).then(self.mark("open"));
        let take_over = take_over.then(DeleteOp::new(unpublished_chunks));
        let (true, turn) = self.step(take_over).await? else { return Ok(()) };
        self.note_turn(turn);
        match self.send_chunks(turn, data).await {
            Err(error) if error.code() == Code::ConditionFailed => {}
            result => result.map_err(unpublished)?,
        }
        let seal =
            Txn::new().when(is_at(&self.marker(), turn)).then(self.mark(&sealed(&data.finish().await?)));
        if let (true, turn) = self.step(seal).await? {
            self.note_turn(turn);
            return Ok(());
        }
        match self.step(Txn::new().when(self.is_marked("open"))).await? {
            (true, _) => Err(errors::outcome_unknown("leaving this upload to another attempt of it")),
            _ => Ok(()),
        }
    }

    fn note_turn(&mut self, turn: u64) {
        if self.request_id.is_some() {
            self.leftovers = Leftovers::Chunks(turn);
        }
    }

    async fn send_chunks(&self, turn: u64, data: &mut Data<'_>) -> Result<(), Error> {
        let prefix = chunks_prefix(&self.upload.key, self.number);
        let admitted = data.and_then(|chunk| async move {
            let place = self.caller.account.chunk_turn(self.caller.scarcity()).await;
            Ok((chunk, (place, self.caller.charge(2 * OBJECT_CHUNK_BYTES))))
        });
        let appends = admitted.map_ok(|((number, value), held)| {
            let append = AppendRequest {
                writes: vec![Write { key: format!("{prefix}{number:06}"), value, ..Write::default() }],
                conditions: vec![Condition { key: self.marker(), position: turn }],
                ..AppendRequest::default()
            };
            async move {
                let _held = held;
                self.submit(append, Urgency::Backlog).await.map(drop)
            }
        });
        // The first chunk is written alone. A range delete that takes any chunk then takes this one, which the publication checks.
        let mut appends = appends.boxed();
        if let Some(first) = appends.try_next().await? {
            first.await?;
        }
        appends.try_buffer_unordered(OBJECT_CHUNKS_IN_FLIGHT).try_collect::<()>().boxed().await
    }

    async fn publish(&mut self, content: (u64, String)) -> Result<ObjectInfo, Error> {
        let is_sealed = self.is_marked(&sealed(&content));
        let (Upload { key, id, if_at, holding, .. }, (size, xxh3)) = (self.upload.clone(), content);
        let manifest = Manifest { upload: self.number, size, xxh3, id, guards: Some((if_at, holding)) };
        let publish = self
            .guarded()
            .when(is_sealed)
            .then(PutOp::new(&key, serde_json::to_vec(&manifest).expect("it is plain data")))
            .then(DeleteOp::new(chunks_of(&key, 0..self.number)))
            .then(DeleteOp::new(&*self.marker()))
            .otherwise(ReadOp { keys_only: true, ..ReadOp::new(&*key) });
        match self.conclude_if_whole(publish, size, holding).await.map(first_result) {
            Ok((as_of, true, first)) => {
                self.leftovers = Leftovers::None;
                Ok(ObjectInfo { position: first.position + 1, size, as_of, meta: None })
            }
            Ok((as_of, false, read)) => Err(self.conflict(&read, as_of)),
            // An earlier attempt had other data, or it was ended for a quota.
            Err(error) if error.code() == Code::IdReused => {
                let as_of = self.conclude(self.end(), 0).await?.as_of;
                Err(Error { as_of, ..Error::new(Code::QuotaExceeded, OVER_QUOTA) })
            }
            Err(error) => Err(error),
        }
    }

    /// A range delete with a limit can take an upload's chunks and leave its marker. It begins with the first chunk.
    ///
    /// Release 0.3.0 did not compare that chunk. So an attempt whose ID is taken asks for the outcome of that form.
    async fn conclude_if_whole(
        &mut self,
        publish: Txn,
        size: u64,
        holding: u64,
    ) -> Result<AppendResponse, Error> {
        if size == 0 {
            return self.conclude(publish, holding).await;
        }
        let first_chunk = format!("{}{:06}", chunks_prefix(&self.upload.key, self.number), 0);
        let checked =
            publish.clone().when(Compare::new(&*first_chunk, Relation::Greater, Operand::Position(0)));
        match self.conclude(checked, holding).await {
            Err(error) if error.code() == Code::IdReused => self.conclude(publish, holding).await,
            result => result,
        }
    }

    /// Submits the request that decides the upload. Its identity is born with the claim, so it is never too old at first.
    async fn conclude(&mut self, txn: Txn, holding: u64) -> Result<AppendResponse, Error> {
        let id = self.request_id.map(|_| RequestId { client: self.tag, born: self.number, sequence: 1 });
        // If the caller leaves now, deleting the chunks could make the request fail that a retry will ask about.
        let before = id.map(|_| std::mem::replace(&mut self.leftovers, Leftovers::None));
        let result = self.submit(AppendRequest { id, ..transaction(txn, holding) }, Urgency::Fresh).await;
        match (before, result.as_ref().map_err(Error::code)) {
            (None, _) | (_, Err(Code::OutcomeUnknown)) => {}
            (Some(before), Err(Code::Unavailable | Code::Denied | Code::DiskFull)) => self.leftovers = before,
            _ => self.leftovers = Leftovers::All,
        }
        result
    }

    /// The key's present version, if it was uploaded under our ID.
    async fn published_before(&self) -> Result<Option<(Manifest, ObjectInfo)>, Error> {
        if self.upload.id.is_empty() {
            return Ok(None);
        }
        let read = transaction(Txn::new().then(ReadOp::new(&*self.upload.key)), 0);
        let (as_of, _, read) = first_result(self.submit(read, Urgency::Fresh).await.map_err(unpublished)?);
        if read.expired {
            return Err(errors::unavailable("behind its peers"));
        }
        Ok(read.entries.first().and_then(|entry| {
            let manifest = self.manifest_of_ours(entry)?;
            let info = ObjectInfo { position: entry.position, size: manifest.size, as_of, meta: None };
            Some((manifest, info))
        }))
    }

    fn manifest_of_ours(&self, entry: &Entry) -> Option<Manifest> {
        let is_callers = entry.meta.as_ref().is_some_and(|meta| meta.author == self.caller.service.as_str());
        Manifest::of(entry).filter(|it| is_callers && !it.id.is_empty() && it.id == self.upload.id)
    }

    async fn repeat(
        &self,
        (first, info): (Manifest, ObjectInfo),
        data: &mut Data<'_>,
    ) -> Result<ObjectInfo, Error> {
        let guards = (self.upload.if_at, self.upload.holding);
        match first.guards.is_none_or(|it| it == guards) && data.finish().await? == (first.size, first.xxh3) {
            true => Ok(info),
            false => Err(Error { as_of: info.as_of, ..Error::new(Code::IdReused, OTHER_CONTENT) }),
        }
    }

    /// Commits a step of this attempt. Returns whether its comparisons held, and the position of its first entry.
    async fn step(&self, txn: Txn) -> Result<(bool, u64), Error> {
        let response = self.submit(transaction(txn, 0), Urgency::Fresh).await.map_err(unpublished)?;
        let (_, succeeded, first) = first_result(response);
        Ok((succeeded, first.position + 1))
    }

    /// An overload slows an upload down, and does not end it.
    async fn submit(&self, append: AppendRequest, urgency: Urgency) -> Result<AppendResponse, Error> {
        loop {
            let (sender, answer) = oneshot::channel();
            let reply = Box::new(|result| drop(sender.send(result)));
            self.service.appends.start(&self.caller, append.clone(), urgency, reply);
            match answer.await.unwrap_or_else(|_| Err(errors::outcome_unknown("shutting down"))) {
                Err(error) if error.code() == Code::Busy => {
                    tokio::time::sleep(
                        Duration::from_millis(error.retry_after_ms.into()).max(RETRY_AFTER_MIN),
                    )
                    .await
                }
                result => return result,
            }
        }
    }

    fn guarded(&self) -> Txn {
        let guard = self.upload.if_at.map(|position| is_at(&self.upload.key, position));
        guard.into_iter().fold(Txn::new(), Txn::when)
    }

    /// Deletes the chunks and the claim, if that still holds.
    fn end(&self) -> Txn {
        let compare = |relation, bound: char| {
            Compare::new(
                &*self.marker(),
                relation,
                Operand::Value(format!("{:016x}{bound}", self.tag).into()),
            )
        };
        let is_ours = Txn::new().when(compare(Relation::Greater, ' ')).when(compare(Relation::Less, '!'));
        is_ours.then(self.delete_chunks()).then(DeleteOp::new(&*self.marker()))
    }

    fn delete_chunks(&self) -> DeleteOp {
        DeleteOp::new(chunks_of(&self.upload.key, self.number..self.number + 1))
    }

    fn marker(&self) -> String {
        format!("{}{INFIX}upload", self.upload.key)
    }

    fn mark(&self, stage: &str) -> PutOp {
        PutOp::new(self.marker(), format!("{:016x} {stage}", self.tag))
    }

    fn is_marked(&self, stage: &str) -> Compare {
        Compare::value_is(&*self.marker(), self.mark(stage).value)
    }

    fn conflict(&self, read: &OpResult, as_of: u64) -> Error {
        let message = "not published: the key is not where it was required to be, or it was deleted or uploaded again meanwhile";
        let position = read.entries.first().map_or(0, |entry| entry.position);
        let current = (!read.expired).then(|| Condition { key: self.upload.key.clone(), position });
        Error { current: Vec::from_iter(current), as_of, ..Error::new(Code::ConditionFailed, message) }
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        let sweep = match self.leftovers {
            Leftovers::None => return,
            Leftovers::Chunks(turn) => Txn::new()
                .when(is_at(&self.marker(), turn))
                .then(self.delete_chunks())
                .then(self.mark("open")),
            Leftovers::All => self.end(),
        };
        let (service, caller) = (self.service.clone(), self.caller.for_clean_up());
        // The caller's connection may be gone. If this fails, the next upload deletes them.
        tokio::spawn(async move { service.appends.append(&caller, transaction(sweep, 0)).await });
    }
}

/// The marker's stage once all the chunks of this content are written.
fn sealed((size, xxh3): &(u64, String)) -> String {
    format!("{size} {xxh3}")
}

fn is_at(key: &str, position: u64) -> Compare {
    Compare::new(key, Relation::Equal, Operand::Position(position.cast_signed()))
}

fn transaction(txn: Txn, holding: u64) -> AppendRequest {
    AppendRequest { operation: Some(Operation::Txn(Box::new(txn))), holding, ..AppendRequest::default() }
}

/// With `as_of`, and whether the comparisons held.
fn first_result(response: AppendResponse) -> (u64, bool, OpResult) {
    let TxnResult { succeeded, results } = *response.txn.unwrap_or_default();
    (response.as_of, succeeded, results.into_iter().next().unwrap_or_default())
}

/// Whatever became of a step before the last, this attempt has published nothing.
fn unpublished(error: Error) -> Error {
    match error.code() {
        Code::OutcomeUnknown | Code::IdTooOld => errors::unavailable("unable to finish the upload"),
        _ => error,
    }
}
