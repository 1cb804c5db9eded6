//! A subscriber: a cursor into the log, optionally after a listing at one position.
//!
//! Nothing is produced until the connection can take it, so a slow subscriber holds one message and
//! pins nothing. If the log is trimmed past it, it is told so. A subscriber that sends acknowledgements
//! gets each message in pieces, as fast as its link has room for them: see [`pacing`].
//!
//! A response without entries tells the subscriber that it is up to date. A replica that is cut off cannot know that.
//! It still sends a snapshot and the entries that it has, and then ends the stream in place of such a heartbeat.
//!
//! A follower is a subscriber to several prefixes that also needs to hear at once how far the log has
//! come, since its own readers wait for positions. So it filters the whole log's feed, and gets a message
//! every `FOLLOWER_SPACING` while the log moves.

mod feeds;
mod pacing;
mod watch;

use std::sync::Arc;

use futures::{Stream, StreamExt, stream};
use prost::Message;
use quorumline_api::limits::HEARTBEAT_INTERVAL;
use quorumline_api::subscribe_response::Part;
use quorumline_api::{Code, Entry, Error, Mark, SubscribePacedRequest, SubscribeRequest, SubscribeResponse};
use quorumline_feed::limits::SUBSCRIPTION_BYTES_MAX;
use quorumline_follower::Prefixes;
use quorumline_follower::limits::PREFIXES_MAX;
use quorumline_replica::Lag;
use quorumline_state::Level;
use quorumline_storage::store::{ReadError, Store};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tonic::Streaming;

use self::feeds::{Feed, Feeds, Next};
use self::pacing::Pacing;
use self::watch::Watch;
use super::access::Access;
use super::barrier::Barriers;
use super::marks::{check_marks, mark_at, settle_marks};
use super::pages::{NextPage, check_length, list_keys, read_log, sendable};
use super::position::Position;
use super::role::{Role, epochs, epochs_of_tail, gaps, staleness_ms, with_machine};
use super::store_reader::StoreReader;
use crate::errors;
use crate::limits::{FOLLOWER_SPACING, PART_OVERHEAD_BYTES, RESPONSE_ENTRIES_MAX};
use crate::port::Caller;

pub struct Subscriptions {
    role: Arc<dyn Role>,
    position: Position,
    barriers: Arc<Barriers>,
    access: Access,
    reader: StoreReader,
    feeds: Feeds,
    shutdown: CancellationToken,
}

struct Subscription {
    all: Arc<Subscriptions>,
    caller: Caller,
    prefixes: Prefixes,
    is_follower: bool,
    watch: Watch,
    marks: Vec<Mark>,
    feed: Feed,
    /// The page to list next, while the snapshot lasts.
    snapshot: Option<Option<NextPage>>,
    /// The last response was part of a snapshot. The next must be sent even if it is empty, since it ends the snapshot.
    is_after_snapshot: bool,
    /// Everything wanted up to here has been sent.
    position: u64,
    /// The position of the last response. It trails `position` while a page leaves in pieces.
    sent: u64,
    /// The last entry that was taken from the log is `continued`, so another is certain to follow.
    is_within_request: bool,
    /// A request that is larger than a page is gathered up to this size, and leaves in pieces if it is larger still.
    gathered_bytes_max: usize,
    heartbeat_due: Instant,
    pacing: Option<Pacing>,
}

impl Subscriptions {
    pub fn new(
        role: Arc<dyn Role>,
        position: Position,
        barriers: Arc<Barriers>,
        access: Access,
        reader: StoreReader,
        shutdown: CancellationToken,
    ) -> Self {
        let feeds = Feeds::new(position.clone(), reader.clone());
        Self { role, position, barriers, access, reader, feeds, shutdown }
    }

    /// Never returns.
    pub async fn run(self: Arc<Self>) {
        self.feeds.run().await;
    }

    /// The stream's first response is ready at once, and only an error ends it. A request is kept in one response up to
    /// `request_bytes_max`, but not for a follower, which puts pieces together.
    pub async fn subscribe(
        self: &Arc<Self>,
        caller: Caller,
        request: SubscribeRequest,
        request_bytes_max: usize,
    ) -> Result<impl Stream<Item = Result<SubscribeResponse, Error>> + use<>, Error> {
        let mut subscription = self.open(caller, request).await?;
        if !subscription.is_follower {
            subscription.gathered_bytes_max = request_bytes_max;
        }
        subscription.start().await
    }

    pub async fn subscribe_paced(
        self: &Arc<Self>,
        caller: Caller,
        mut requests: Streaming<SubscribePacedRequest>,
    ) -> Result<impl Stream<Item = Result<SubscribeResponse, Error>> + use<>, Error> {
        let first = self.unless_shutting_down(async { Ok(requests.message().await?) }).await?;
        let request = first.and_then(|first| first.subscribe);
        let request = request.ok_or_else(|| errors::invalid("the first message must have `subscribe`"))?;
        let mut subscription = self.open(caller, request).await?;
        subscription.pacing = Some(Pacing::start(&subscription.caller, requests));
        subscription.start().await
    }

    async fn open(
        self: &Arc<Self>,
        caller: Caller,
        request: SubscribeRequest,
    ) -> Result<Subscription, Error> {
        validate(&request)?;
        let (watch, watched) = Watch::of(&request)?;
        let SubscribeRequest { from, prefix, snapshot, cluster, prefixes, marks, .. } = request;
        let prefix = watched.as_ref().map_or(prefix, |watched| watched.as_slice()[0].clone());
        let is_follower = !prefixes.is_empty();
        let prefixes = if is_follower {
            Prefixes::new(prefixes)
        } else {
            watched.unwrap_or_else(|| Prefixes::new([&prefix]))
        };
        for prefix in prefixes.as_slice() {
            check_length(prefix)?;
            self.role.check_keeps(prefix)?;
        }
        if is_follower {
            self.role.check_feeds_followers()?;
        }
        if cluster != 0 && cluster != self.role.cluster() {
            let message = "this position belongs to another cluster; start afresh";
            return Err(Error::new(Code::WrongCluster, message));
        }
        check_marks(self.role.store(), &marks)?;
        self.check_can_feed()?;
        // A replica that is merely behind must not deny a new right, or a position that exists.
        for prefix in prefixes.as_slice() {
            if self.access.check(&caller, Level::Read, prefix).is_err() {
                self.access.check_after_barrier(&caller, Level::Read, prefix).await?;
            }
        }
        let position = match from {
            0 => watch.start(&self.reader, self.role.store(), &caller, self.position.get()).await?,
            _ => from - 1,
        };
        tokio::select! {
            biased;
            () = self.position.reached(position) => {}
            // The client must not give its subscription up for that: another replica may have the position.
            passed = self.barriers.pass() => passed.map_err(|error| match error.code() {
                Code::DiskFull => errors::out_of_room(),
                _ => error,
            })?,
            error = self.until_unable_to_feed() => return Err(error),
        }
        if position > self.position.get() {
            return Err(errors::future_position(from, self.position.get()));
        }
        // The session may be further on than the subscription, and than the whole log of a copy.
        settle_marks(&*self.role, &self.position, &self.barriers, &marks).await?;
        let gap_end = with_machine(self.role.store(), |machine| machine.histories().end_of_gap(position))?;
        if let Some(first) = gap_end.filter(|_| !snapshot) {
            return Err(errors::unreadable(ReadError::Trimmed { first }));
        }

        let (all, feed, snapshot) = (self.clone(), self.feeds.join(&prefix), snapshot.then_some(None));
        Ok(Subscription {
            all,
            caller,
            prefixes,
            is_follower,
            watch,
            marks,
            feed,
            snapshot,
            position,
            is_after_snapshot: false,
            sent: position,
            is_within_request: false,
            gathered_bytes_max: 0,
            heartbeat_due: Instant::now(),
            pacing: None,
        })
    }

    fn check_can_feed(&self) -> Result<(), Error> {
        match self.role.pulse().lag.refuses_subscriptions() {
            true => Err(errors::unavailable(Lag::REASON)),
            false => Ok(()),
        }
    }

    async fn until_unable_to_feed(&self) -> Error {
        loop {
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
            if let Err(error) = self.check_can_feed() {
                return error;
            }
        }
    }

    /// For waits that only the subscriber can end.
    async fn unless_shutting_down<T>(
        &self,
        wait: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        self.shutdown
            .run_until_cancelled(wait)
            .await
            .unwrap_or_else(|| Err(errors::unavailable("shutting down")))
    }

    fn authorize_all(&self, caller: &Caller, prefixes: &Prefixes) -> Result<(), Error> {
        prefixes.as_slice().iter().try_for_each(|prefix| self.access.check(caller, Level::Read, prefix))
    }
}

fn validate(SubscribeRequest { marks, prefix, prefixes, .. }: &SubscribeRequest) -> Result<(), Error> {
    if marks.len() > 2 {
        return Err(errors::invalid("give at most two `marks`"));
    }
    if prefixes.len() > PREFIXES_MAX || !(prefixes.is_empty() || prefix.is_empty()) {
        return Err(errors::invalid(format!("give either `prefix`, or up to {PREFIXES_MAX} `prefixes`")));
    }
    Ok(())
}

impl Subscription {
    async fn start(mut self) -> Result<impl Stream<Item = Result<SubscribeResponse, Error>> + use<>, Error> {
        let first = self.next().await?;
        let rest = stream::try_unfold(self, async |mut subscription| {
            Ok(Some((subscription.next().await?, subscription)))
        });
        Ok(stream::iter([Ok(first)]).chain(rest))
    }

    async fn next(&mut self) -> Result<SubscribeResponse, Error> {
        if self.all.shutdown.is_cancelled() {
            return Err(errors::unavailable("shutting down"));
        }
        self.all.check_can_feed()?;
        let mut response = match self.pacing.take() {
            None => self.read().await?,
            Some(mut pacing) => {
                if pacing.is_drained() {
                    pacing.fill(self.read().await?, &self.caller);
                }
                self.all.unless_shutting_down(pacing.wait_for_room()).await?;
                self.pacing.insert(pacing).take_piece()
            }
        };
        self.watch
            .add_revisions(&self.all.reader, self.all.role.store(), &self.caller, &mut response)
            .await?;
        self.all.authorize_all(&self.caller, &self.prefixes)?;
        if self.is_follower {
            self.add_epochs(&mut response)?;
        } else {
            check_marks(self.all.role.store(), &self.marks)?;
            response.mark = mark_at(self.all.role.store(), response.position)?;
        }
        response.staleness_ms = staleness_ms(&*self.all.role)();
        response.head = self.all.position.get().max(self.position);
        response.peers_head =
            Some(self.all.role.peers_position()).filter(|it| *it > response.head).unwrap_or(0);
        self.caller.meter.handle_outbound(response.encoded_len());
        Ok(response)
    }

    /// Lets a follower check that this response goes on from its own history.
    fn add_epochs(&mut self, response: &mut SubscribeResponse) -> Result<(), Error> {
        let after = std::mem::replace(&mut self.sent, response.position);
        let epochs = if response.part() == Part::Tail { epochs_of_tail } else { epochs };
        response.epochs = epochs(self.all.role.store(), after, response.position)?;
        let first = if response.part() == Part::Tail { after + 1 } else { 0 };
        response.gaps = gaps(self.all.role.store(), first..=response.position)?;
        response.moves = self.all.role.history()?;
        response.cluster_version = self.all.role.store().versions().cluster.0;
        Ok(())
    }

    async fn read(&mut self) -> Result<SubscribeResponse, Error> {
        let (part, entries) = match self.snapshot.take() {
            Some(page) => (Part::Snapshot, self.next_of_snapshot(page).await?),
            None => (Part::Tail, self.next_of_tail().await?),
        };
        let is_heartbeat = part == Part::Tail && entries.is_empty() && !self.is_after_snapshot;
        // A follower measures its own staleness, by barriers.
        if is_heartbeat && !self.is_follower && self.position >= self.all.position.get() {
            self.all.role.check_hears_the_log()?;
        }
        self.is_after_snapshot = part == Part::Snapshot;
        Ok(SubscribeResponse { part: part.into(), entries, position: self.position, ..Default::default() })
    }

    async fn next_of_snapshot(&mut self, page: Option<NextPage>) -> Result<Vec<Entry>, Error> {
        let (prefix, with_meta) = (self.prefixes.clone(), self.watch.with_meta);
        let list = move |store: &_| {
            list_keys(store, &prefix, page, RESPONSE_ENTRIES_MAX, SUBSCRIPTION_BYTES_MAX, with_meta)
        };
        let listed =
            self.all.reader.read_for(&self.caller, list).await.map_err(|error| match error.code() {
                // To a subscriber this is the same thing as falling behind in the tail.
                Code::PageExpired => {
                    let first_position = self.all.role.store().status().first;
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
        let (began, before) = (Instant::now(), self.position);
        let (mut entries, mut bytes, gathered) = (Vec::new(), 0, self.caller.charge(0));
        loop {
            let mut more = self.advance().await?;
            let cut_at =
                self.watch.complete(&self.all.reader, self.all.role.store(), &self.caller, &mut more).await?;
            self.position = cut_at.unwrap_or(self.position);
            self.is_within_request = more.last().map_or(self.is_within_request, |last| last.continued);
            bytes += more.iter().map(Entry::encoded_len).sum::<usize>();
            entries.extend(more);
            gathered.raise_to(bytes + entries.len() * PART_OVERHEAD_BYTES);
            if self.is_follower && self.position > before {
                self.heartbeat_due = self.heartbeat_due.min(began + FOLLOWER_SPACING);
            }
            let is_full = if self.is_follower { bytes >= SUBSCRIPTION_BYTES_MAX / 2 } else { bytes > 0 };
            let is_ready = match self.is_within_request {
                false => is_full || Instant::now() >= self.heartbeat_due,
                true => {
                    if let Some(unsent) = entries.drain(sendable(entries.iter())..).next() {
                        (self.position, self.is_within_request) = (unsent.position - 1, false);
                    }
                    !self.is_within_request || bytes > self.gathered_bytes_max
                }
            };
            if is_ready {
                self.heartbeat_due = Instant::now() + HEARTBEAT_INTERVAL;
                return Ok(entries);
            }
        }
    }

    async fn advance(&mut self) -> Result<Vec<Entry>, Error> {
        // A heartbeat would say that the request has ended.
        let deadline =
            if self.is_within_request { Instant::now() + HEARTBEAT_INTERVAL } else { self.heartbeat_due };
        match self.feed.next(self.position, deadline).await {
            Next::Behind => self.read_store().await,
            Next::Page(page) => {
                let unsent = page.entries.partition_point(|entry| entry.position <= self.position);
                let mut wanted = Vec::<Entry>::new();
                for entry in &page.entries[unsent..] {
                    if self.prefixes.cover(entry.key_bytes()) {
                        wanted.push(entry.clone());
                    } else if let Some(last) = wanted.last_mut() {
                        last.continued &= entry.continued;
                    }
                }
                // Only the store knows whether the rest of the request has anything under the prefixes.
                if wanted.last().is_some_and(|last| last.continued) && !self.prefixes.cover(b"") {
                    return self.read_store().await;
                }
                self.position = page.position;
                Ok(wanted)
            }
            Next::NothingUntil(position) => {
                self.position = position;
                Ok(Vec::new())
            }
        }
    }

    async fn read_store(&mut self) -> Result<Vec<Entry>, Error> {
        let (from, prefix) = (self.position + 1, self.prefixes.clone());
        let read = move |store: &Store| {
            store.check_can_stream(from)?;
            read_log(store, from, &prefix, RESPONSE_ENTRIES_MAX, SUBSCRIPTION_BYTES_MAX, true)
        };
        let read = self.all.reader.read_for(&self.caller, read).await?;
        self.position = read.next - 1;
        Ok(read.entries)
    }
}
