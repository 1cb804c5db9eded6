//! A subscriber: a cursor into the log, optionally after a listing at one position.
//!
//! Nothing is produced until the connection can take it, so a slow subscriber holds one message and
//! pins nothing. If the log is trimmed past it, it is told so.

use futures::{Stream, StreamExt, stream};
use prost::Message;
use quorumline_api::limits::HEARTBEAT_INTERVAL;
use quorumline_api::subscribe_response::Part;
use quorumline_api::{Code, Entry, Error, SubscribeRequest, SubscribeResponse};
use quorumline_state::Level;
use tokio::time::{Instant, timeout_at};

use super::feeds::Feed;
use super::{NextPage, check_length, list_keys, read_log};
use crate::limits::{RESPONSE_ENTRIES_MAX, SUBSCRIPTION_BYTES_MAX};
use crate::service::{Caller, Service, errors};

struct Subscription {
    service: Service,
    caller: Caller,
    prefix: String,
    feed: Feed,
    /// The page to list next, while the snapshot lasts.
    snapshot: Option<Option<NextPage>>,
    /// Everything wanted up to here has been sent.
    position: u64,
    heartbeat_due: Instant,
}

impl Service {
    /// The stream's first response is ready at once, and only an error ends it.
    pub(in crate::service) async fn subscribe(
        &self,
        caller: Caller,
        request: SubscribeRequest,
    ) -> Result<impl Stream<Item = Result<SubscribeResponse, Error>> + use<>, Error> {
        let SubscribeRequest { from, prefix, snapshot, cluster } = request;
        check_length(&prefix)?;
        if cluster != 0 && cluster != self.engine.cluster() {
            return Err(Error::new(
                Code::WrongCluster,
                "this position belongs to another cluster; start afresh",
            ));
        }
        // A replica that is merely behind must not deny a new right, or a position that exists.
        if self.authorize(&caller, Level::Read, &prefix).is_err() {
            self.barrier().await?;
            self.authorize(&caller, Level::Read, &prefix)?;
        }
        let position = from.checked_sub(1).unwrap_or_else(|| self.waiters.position());
        tokio::select! {
            biased;
            () = self.waiters.reached(position) => {}
            passed = self.barrier() => passed?,
        }
        if position > self.waiters.position() {
            return Err(errors::future_position(from, self.waiters.position()));
        }

        let feed = self.feeds.join(&prefix, self.waiters.position());
        let (service, snapshot) = (self.clone(), snapshot.then_some(None));
        let mut subscription =
            Subscription { service, caller, prefix, feed, snapshot, position, heartbeat_due: Instant::now() };
        let first = subscription.next().await?;
        let rest = stream::try_unfold(subscription, async |mut subscription| {
            Ok(Some((subscription.next().await?, subscription)))
        });
        Ok(stream::iter([Ok(first)]).chain(rest))
    }
}

impl Subscription {
    async fn next(&mut self) -> Result<SubscribeResponse, Error> {
        if self.service.shutdown.is_cancelled() {
            return Err(errors::unavailable("shutting down"));
        }
        let (part, entries) = match self.snapshot.take() {
            Some(page) => (Part::Snapshot, self.next_of_snapshot(page).await?),
            None => (Part::Tail, self.next_of_tail().await?),
        };
        self.service.authorize(&self.caller, Level::Read, &self.prefix)?;
        let response = SubscribeResponse { part: part.into(), entries, position: self.position };
        self.caller.meter.handle_outbound(response.encoded_len());
        Ok(response)
    }

    async fn next_of_snapshot(&mut self, page: Option<NextPage>) -> Result<Vec<Entry>, Error> {
        let prefix = self.prefix.clone();
        let list =
            move |store: &_| list_keys(store, &prefix, page, RESPONSE_ENTRIES_MAX, SUBSCRIPTION_BYTES_MAX);
        let listed = self.service.ask_store(list).await.map_err(|error| match error.code() {
            // To a subscriber this is the same thing as falling behind in the tail.
            Code::PageExpired => {
                let first_position = self.service.engine.store().status().first;
                Error {
                    first_position,
                    ..Error::new(Code::Trimmed, "the snapshot was read too slowly; take another")
                }
            }
            _ => error,
        })?;
        self.position = listed.position;
        self.snapshot = NextPage::decode(listed.next_page)?.map(Some);
        Ok(listed.entries)
    }

    /// The next entries, or none if a heartbeat falls due first.
    async fn next_of_tail(&mut self) -> Result<Vec<Entry>, Error> {
        loop {
            let entries = self.advance().await?;
            if !entries.is_empty() || Instant::now() >= self.heartbeat_due {
                self.heartbeat_due = Instant::now() + HEARTBEAT_INTERVAL;
                return Ok(entries);
            }
        }
    }

    async fn advance(&mut self) -> Result<Vec<Entry>, Error> {
        let step = self.feed.borrow_and_update().clone();
        if self.position < step.after {
            let (from, prefix) = (self.position + 1, self.prefix.clone());
            let read =
                move |store: &_| read_log(store, from, &prefix, RESPONSE_ENTRIES_MAX, SUBSCRIPTION_BYTES_MAX);
            let read = self.service.ask_store(read).await?;
            self.position = read.next - 1;
            Ok(read.entries)
        } else if self.position < step.position {
            let unsent = step.entries.partition_point(|entry| entry.position <= self.position);
            self.position = step.position;
            Ok(step.entries[unsent..].to_vec())
        } else {
            drop(step);
            let _ = timeout_at(self.heartbeat_due, self.feed.changed()).await;
            Ok(Vec::new())
        }
    }
}
