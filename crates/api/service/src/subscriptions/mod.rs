//! Subscriptions: who may have one, and the parts that they share.
//!
//! | module | holds |
//! |---|---|
//! | `subscription` | one subscriber's cursor, and the steps to its next response |
//! | `cursor` | the same for a stream of etcd's watches, which makes its own responses |
//! | `feeds` | the newest pages of the log, which are read once for everyone |
//! | `page_cache` | the pages that are read from the store, for snapshots and for subscribers that are behind |
//! | `relayed`, `catch_up`, `source` | what takes the place of both at a proxy |
//! | `page`, `selection`, `delivery` | encoded entries, those of them that go into a response, and its bytes |
//! | `packs` | the same entries compressed, for followers |
//! | `stops` | where a follower may stand |
//! | `memory_pool` | the memory of all those, for which subscribers wait their turn |
//! | `watch` | what a subscriber may ask for beside the plain entries |
//! | `freshness` | whether a subscriber may be told that its lag is 0 |
//! | `pacing` | how much a subscriber that sends acknowledgements may be sent |
//!
//! Nothing is produced until the connection can take it. If the log is trimmed past a slow subscriber, it is told so.
//!
//! A replica that is cut off still sends a snapshot and the entries that it has, and then ends the stream in place of a heartbeat.
//!
//! A follower is a subscriber to several prefixes that also needs to hear at once how far the log has
//! come, since its own readers wait for positions. So it filters the whole log's feed, and gets a message
//! every `FOLLOWER_SPACING` while the log moves. While it is idle, it gets those without entries less often.

mod catch_up;
mod common;
mod cursor;
mod delivery;
mod feeds;
mod freshness;
pub mod limits;
mod memory_pool;
mod pacing;
mod packs;
mod page;
mod page_cache;
mod places;
mod relayed;
mod selection;
mod source;
mod stops;
mod subscription;
mod watch;

use std::sync::Arc;

use futures::Stream;
use quorumline_api::limits::HEARTBEAT_INTERVAL;
use quorumline_api::{Code, Entry, Error, Mark, ReadRequest, SubscribePacedRequest, SubscribeRequest};
use quorumline_follower::Prefixes;
use quorumline_follower::limits::PREFIXES_MAX;
use quorumline_port::limits::SUBSCRIPTIONS_MAX;
use quorumline_port::traffic::{KeyStart, Kind};
use quorumline_port::{Caller, errors};
use quorumline_state::{Level, RIGHTS_PREFIX};
use quorumline_store::{ReadError, Store};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tonic::Streaming;

use self::catch_up::CatchUp;
use self::common::Common;
pub use self::cursor::{Cursor, gone_as_compacted};
pub use self::delivery::{Delivery, Format};
use self::feeds::Feeds;
use self::freshness::Freshness;
use self::memory_pool::MemoryPool;
use self::pacing::Pacing;
use self::page_cache::PageCache;
use self::places::Places;
use self::relayed::Relayed;
pub use self::source::{Source, Stride};
use self::subscription::{Subscription, Terms};
use self::watch::Watch;
use super::access::Access;
use super::barrier::Barriers;
use super::log_reader::read_page;
use super::marks::{ancestry, check_marks, settle_marks};
use super::pages::check_length;
use super::position::Position;
use super::role::{Role, with_summary};
use super::store_reader::StoreReader;
use crate::limits::READ_PATIENCE_MIN;
use crate::settling::is_in_future;
use crate::subscriptions::limits::{OWNER_SUBSCRIPTIONS_MAX, SUBSCRIPTION_OVERHEAD_BYTES};

pub struct Subscriptions {
    all: Arc<Common>,
    barriers: Arc<Barriers>,
    places: Places,
    /// The tail without metadata, and with it. Each is read only while it has subscribers.
    feeds: [Feeds; 2],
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
        let (places, memory_pool) = (Places::new(), MemoryPool::new());
        let feeds = [false, true]
            .map(|with_meta| Feeds::new(position.clone(), reader.clone(), memory_pool.clone(), with_meta));
        let source = Source { role: role.clone(), mirror: position.clone(), barriers: barriers.clone() };
        let page_cache = PageCache::new(source.clone(), reader.clone(), memory_pool.clone());
        let freshness = Freshness::new(role.clone(), barriers.clone());
        Self {
            all: Arc::new(Common {
                role,
                position,
                freshness,
                access,
                reader,
                memory_pool,
                page_cache,
                source,
                packs: Default::default(),
                shutdown,
            }),
            barriers,
            places,
            feeds,
        }
    }

    /// Never returns.
    pub async fn run(self: Arc<Self>) {
        // Open streams outlast a slow lookup, but must end if it hangs.
        let timing_lookups = async {
            loop {
                tokio::time::sleep(HEARTBEAT_INTERVAL).await;
                self.all.role.store().handle_time_passed(HEARTBEAT_INTERVAL);
            }
        };
        let reading_store = async {
            if self.all.role.as_proxy().is_none() {
                tokio::join!(self.feeds[0].run(), self.feeds[1].run());
            }
        };
        tokio::join!(timing_lookups, reading_store, self.all.memory_pool.run(), self.all.freshness.run());
    }

    /// `None` unless the node is a proxy.
    pub fn source(&self) -> Option<&Source> {
        self.all.role.as_proxy().map(|_| &self.all.source)
    }

    /// At a proxy: hands subscribers what its feed has brought from after one position up to the other. `None` is a gap.
    pub async fn relay(&self, (after, position): (u64, u64), entries: Option<&[Entry]>, revision: u64) {
        for feeds in &self.feeds {
            feeds.relay((after, position), entries, revision).await;
        }
    }

    /// The stream's first response is ready at once, and only an error ends it.
    pub async fn subscribe(
        &self,
        caller: Caller,
        request: SubscribeRequest,
        format: Format,
    ) -> Result<impl Stream<Item = Result<Delivery, Error>> + use<>, Error> {
        self.subscribe_having_seen(caller, request, 0, format).await
    }

    /// A snapshot is taken no earlier than the position `seen`, or than any of the request's marks.
    pub async fn subscribe_having_seen(
        &self,
        caller: Caller,
        request: SubscribeRequest,
        seen: u64,
        format: Format,
    ) -> Result<impl Stream<Item = Result<Delivery, Error>> + use<>, Error> {
        caller
            .counted(Kind::Subscribe, key_of(&request), || self.open(caller.clone(), request, seen, format))
            .await?
            .start()
            .await
    }

    pub async fn subscribe_paced(
        &self,
        caller: Caller,
        mut requests: Streaming<SubscribePacedRequest>,
    ) -> Result<impl Stream<Item = Result<Delivery, Error>> + use<>, Error> {
        let first = self.all.unless_shutting_down(async { Ok(requests.message().await?) }).await?;
        let request = first.and_then(|first| first.subscribe);
        let request = request.ok_or_else(|| errors::invalid("the first message must have `subscribe`"))?;
        let mut subscription = caller
            .counted(Kind::Subscribe, key_of(&request), || {
                self.open(caller.clone(), request, 0, Format::Grpc)
            })
            .await?;
        subscription.pacing = Some(Pacing::start(&caller, requests));
        subscription.start().await
    }

    /// The log after this revision, with metadata. The reader must check the caller's rights.
    pub async fn cursor(&self, caller: Caller, revision: u64) -> Result<Cursor, Error> {
        let place = self.places.take(&caller.account.owner)?;
        caller.meter.handle_subscription(quorumline_port::limits::REQUEST_OVERHEAD_BYTES, &caller.tally);
        Cursor::open(self.all.clone(), caller, self.feeds[1].join(&[""]), place, revision).await
    }

    fn check_cluster(&self, cluster: u64) -> Result<(), Error> {
        match cluster == 0 || cluster == self.all.role.cluster() {
            true => Ok(()),
            false => {
                Err(Error::new(Code::WrongCluster, "this position belongs to another cluster; start afresh"))
            }
        }
    }

    async fn open(
        &self,
        caller: Caller,
        request: SubscribeRequest,
        seen: u64,
        format: Format,
    ) -> Result<Box<Subscription>, Error> {
        let asked_at = quorumline_host::clock::since_boot();
        validate(&request)?;
        let (watch, watched) = Watch::of(&request)?;
        let at_source = self.all.role.as_proxy().map(|_| Box::new(request.clone()));
        let SubscribeRequest { from, from_time_ms, prefix, snapshot, cluster, prefixes, marks, .. } = request;
        let is_follower = !prefixes.is_empty();
        let snapshot_by_position = is_follower && request.snapshot_by_position;
        let prefixes = if is_follower {
            of_follower(Prefixes::new(prefixes))
        } else {
            watched.unwrap_or_else(|| Prefixes::new([&prefix]))
        };
        for prefix in prefixes.as_slice() {
            check_length(prefix)?;
            self.all.role.check_keeps(prefix)?;
        }
        if is_follower {
            self.all.role.check_feeds_followers()?;
        }
        self.check_cluster(cluster)?;
        let _place = self.places.take(&caller.account.owner).map_err(|_| too_many())?;
        caller.meter.handle_subscription(SUBSCRIPTION_OVERHEAD_BYTES, &caller.tally);
        check_marks(self.all.role.store(), &marks)?;
        self.all.check_can_feed()?;
        self.authorize(&caller, &prefixes, is_follower && !request.with_meta && !snapshot_by_position)
            .await?;
        let whole_log = Prefixes::new([""]);
        let followed = if is_follower { &whole_log } else { &prefixes };
        let mut position = match from.checked_sub(1) {
            Some(before) => before,
            None => self.start_of(&caller, (followed, watch), from_time_ms, at_source.as_deref()).await?,
        };
        self.until_reached_or_current(position).await?;
        if position > self.all.position.get() {
            return Err(errors::future_position(from, self.all.position.get()));
        }
        // The session may be ahead of the subscription, and of a clone's whole log.
        settle_marks(&*self.all.role, &self.all.position, &self.barriers, &marks).await?;
        if snapshot && !is_follower {
            position = self.until_seen(position.max(seen), &marks).await?;
        }
        let gap_end = with_summary(self.all.role.store(), |summary| summary.histories.end_of_gap(position))?;
        if let Some(first) = gap_end.filter(|_| !snapshot) {
            return Err(errors::unreadable(ReadError::Trimmed { first }));
        }

        // A follower measures its own staleness, by barriers.
        let head = self.all.position.get();
        let _interest = if is_follower { None } else { self.all.freshness.join(head).await };
        let with_meta = watch.with_meta || watch.with_previous && at_source.is_some();
        let feed = self.feeds[usize::from(with_meta)].join(followed.as_slice());
        let relayed = at_source.map(|request| Box::new(Relayed::new(*request, prefixes.clone())));
        let terms = Terms {
            asked_at,
            ancestry: request.with_ancestry.then(|| ancestry(self.all.role.store())).transpose()?,
            caller,
            is_idle: request.is_idle,
            prefixes,
            is_follower,
            snapshot_by_position,
            takes_packs: is_follower && request.takes_packs,
            watch,
            marks,
            format,
            _place,
            _interest,
        };
        Ok(Box::new(Subscription::new(self.all.clone(), terms, (feed, relayed), position, snapshot)))
    }

    /// A follower of release 0.1.0 `drops_fields`. It is told from other callers by asking for the rights, as every follower does.
    async fn authorize(&self, caller: &Caller, prefixes: &Prefixes, drops_fields: bool) -> Result<(), Error> {
        // A replica that is merely behind must not deny a new right, or a position that exists.
        for prefix in prefixes.as_slice() {
            if self.all.access.check(caller, Level::Read, prefix).is_err() {
                self.all.access.check_after_barrier(caller, Level::Read, prefix).await?;
            }
        }
        if drops_fields && prefixes.cover(RIGHTS_PREFIX.as_bytes()) {
            return Err(errors::invalid(
                "this follower would drop the entries' metadata, binary keys and purges: upgrade it, or set `with_meta`",
            ));
        }
        Ok(())
    }

    /// A snapshot is a stale read, so it waits a little for all that its session has seen, and returns how far that is.
    async fn until_seen(&self, position: u64, marks: &[Mark]) -> Result<u64, Error> {
        let seen = marks.iter().map(|mark| mark.position).fold(position, u64::max);
        let reached = timeout(self.barriers.read_timeout(), self.all.position.reached(seen)).await;
        reached.map(|()| seen).map_err(|_| errors::unavailable("behind this session"))
    }

    /// The position after which a subscription without a `from` begins. A proxy gives the request, to ask its source.
    async fn start_of(
        &self,
        caller: &Caller,
        (prefixes, watch): (&Prefixes, Watch),
        from_time_ms: u64,
        at_source: Option<&SubscribeRequest>,
    ) -> Result<u64, Error> {
        let head = self.all.position.get();
        match (watch.past_revision(self.all.role.store())?, at_source) {
            (None, _) if from_time_ms == 0 => Ok(head),
            (_, Some(request)) => Box::pin(self.start_at_source(caller, request)).await,
            (None, None) => self.position_before_all(caller, prefixes, from_time_ms).await,
            (Some(before), None) => {
                let prefix = prefixes.sole().to_owned();
                let find = move |store: &Store| store.position_at_revision(prefix.as_bytes(), before);
                Ok(self.all.reader.read_for(caller, find).await?.min(head))
            }
        }
    }

    /// A proxy knows neither the revisions nor the times of past positions. So it sees where its source begins.
    async fn start_at_source(&self, caller: &Caller, request: &SubscribeRequest) -> Result<u64, Error> {
        let mut catch_up = CatchUp::new(&self.all, caller, request.clone());
        loop {
            match timeout(READ_PATIENCE_MIN, catch_up.log_after(None)).await {
                Ok(page) => {
                    return page.map(|it| it.entries.first().map_or(it.position, |first| first.position - 1));
                }
                Err(_) => self.all.check_hears_source()?,
            }
        }
    }

    async fn position_before_all(
        &self,
        caller: &Caller,
        prefixes: &Prefixes,
        time_ms: u64,
    ) -> Result<u64, Error> {
        let mut earliest = u64::MAX;
        for prefix in prefixes.as_slice() {
            earliest = earliest.min(self.position_before(caller, prefix, time_ms).await?);
        }
        Ok(earliest)
    }

    async fn position_before(&self, caller: &Caller, prefix: &str, from_time_ms: u64) -> Result<u64, Error> {
        // The API says that a subscription from a time in the future begins with whatever comes next.
        if is_in_future(self.all.role.store(), from_time_ms)? {
            self.until_reached_or_current(u64::MAX).await?;
            // The entries that have come meanwhile may have reached that time, as when this node's clock is behind.
            let head = self.all.position.get();
            if is_in_future(self.all.role.store(), from_time_ms)? {
                return Ok(head);
            }
        }
        let request = ReadRequest { from_time_ms, prefix: prefix.into(), limit: 1, ..Default::default() };
        let Common { role, reader, .. } = &*self.all;
        let page = Box::pin(read_page(&**role, &self.barriers, reader, caller, &request)).await?;
        Ok(page.entries.first().map_or(page.next, |entry| entry.position) - 1)
    }

    async fn until_reached_or_current(&self, position: u64) -> Result<(), Error> {
        tokio::select! {
            biased;
            () = self.all.position.reached(position) => Ok(()),
            // Use an error that the client retries elsewhere, since another replica may have the position.
            passed = self.barriers.pass() => passed.map_err(|error| match error.code() {
                Code::DiskFull => errors::out_of_space(),
                _ => error,
            }),
            error = self.until_unable_to_feed() => Err(error),
        }
    }

    async fn until_unable_to_feed(&self) -> Error {
        loop {
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
            if let Err(error) = self.all.check_can_feed() {
                return error;
            }
        }
    }
}

/// Only a node with a store asks for the rights among its prefixes.
fn of_follower(prefixes: Prefixes) -> Prefixes {
    let stores_some = prefixes.cover(RIGHTS_PREFIX.as_bytes()) && !prefixes.cover(b"");
    if stores_some { prefixes.with_purges_of_parts() } else { prefixes }
}

fn key_of(request: &SubscribeRequest) -> KeyStart {
    KeyStart::of(request.keys.as_ref().map_or(request.prefix.as_bytes(), |keys| keys.first()))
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

fn too_many() -> Error {
    let message = format!(
        "not done: too many subscriptions. One node serves {SUBSCRIPTIONS_MAX}, and at most {OWNER_SUBSCRIPTIONS_MAX} of one caller's; use a follower"
    );
    Error::new(Code::QuotaExceeded, message)
}
