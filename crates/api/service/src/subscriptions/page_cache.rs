//! The pages that subscribers read from the store: those of snapshots, and of the log before the tail.
//!
//! A page is read in its owner's turn for memory. Subscribers of that owner who want the same page meanwhile, or while
//! any of them still has it, share it. So thousands that start at once read it once.
//!
//! A page is used only for a short time, since a purge may have erased one of its values from the store meanwhile.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use quorumline_api::{Code, Error, ReadRequest};
use quorumline_feed::limits::SUBSCRIPTION_BYTES_MAX;
use quorumline_follower::Prefixes;
use quorumline_port::{Caller, Owner, errors};
use quorumline_store::{ReadError, Scan, Store};
use tokio::sync::OnceCell;
use tokio::time::Instant;

use super::memory_pool::MemoryPool;
use super::page::Page;
use super::source::Source;
use super::watch::Watch;
use crate::lacking::{Asked, read_at_source};
use crate::limits::{RESPONSE_BYTES_MAX, RESPONSE_ENTRIES_MAX};
use crate::pages::{NextPage, list_keys, to_api_with_meta};
use crate::proxy::limits::TURN_BYTES;
use crate::role::Role;
use crate::store_reader::StoreReader;
use crate::subscriptions::limits::{CURRENT_STALENESS_MAX, PAGE_AGE_MAX, PAGE_OVERHEAD_BYTES};

#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Wanted {
    /// The log from a position on. A request is kept in one page up to this size.
    Log { from: u64, request_bytes_max: usize },
    /// An encoded [`NextPage`], which is empty for the first.
    Snapshot(Bytes),
    /// A snapshot in order of position.
    SnapshotByPosition(Scan),
}

impl Wanted {
    /// What is left of a snapshot once so many entries of its `page` have been sent.
    pub fn rest_of_snapshot(page: &Page, sent: usize) -> Option<Wanted> {
        let last = (sent < page.entries.len()).then(|| &page.entries[sent - 1]);
        if let Some((mut scan, more)) = page.scan {
            scan.after = last.map_or(scan.after, |last| last.position);
            return (more || last.is_some()).then_some(Self::SnapshotByPosition(scan));
        }
        let token = Some(page.next_page.clone()).filter(|token| !token.is_empty());
        last.map(|last| NextPage::after(page.position, last.key_bytes())).or(token).map(Self::Snapshot)
    }
}

type Key = (Owner, Prefixes, Watch, Wanted);
type Places = Mutex<HashMap<Key, Weak<Place>>>;

pub struct PageCache {
    role: Arc<dyn Role>,
    source: Source,
    reader: StoreReader,
    memory_pool: Arc<MemoryPool>,
    places: Arc<Places>,
}

struct Place {
    /// With the time at which it was read.
    page: OnceCell<(Arc<Page>, Instant)>,
    key: Key,
    places: Arc<Places>,
}

/// Others can find the page for as long as this is kept.
pub struct Loan {
    pub page: Arc<Page>,
    read_at: Instant,
    _place: Option<Arc<Place>>,
}

impl Loan {
    /// A page that nobody else can find.
    pub fn of_own(page: Arc<Page>) -> Self {
        Self { page, read_at: Instant::now(), _place: None }
    }

    pub fn has_expired(&self) -> bool {
        self.read_at.elapsed() > PAGE_AGE_MAX
    }
}

impl PageCache {
    pub fn new(source: Source, reader: StoreReader, memory_pool: Arc<MemoryPool>) -> PageCache {
        PageCache { role: source.role.clone(), source, reader, memory_pool, places: Arc::default() }
    }

    /// `position_min` keeps a new snapshot from sharing a page that is older than its subscription.
    pub async fn borrow(
        &self,
        caller: &Caller,
        prefixes: &Prefixes,
        watch: Watch,
        wanted: Wanted,
        position_min: u64,
    ) -> Result<Loan, Error> {
        let key = (caller.account.owner.clone(), prefixes.clone(), watch, wanted);
        let mut stale = None;
        loop {
            let place = self.find(&key, stale.as_ref());
            let read = async || Ok::<_, Error>((self.read(caller, &key).await?, Instant::now()));
            let (page, read_at) = place.page.get_or_try_init(read).await?.clone();
            let loan = Loan { page, read_at, _place: Some(place.clone()) };
            // On the second try the cache entry was made after this call began, so its page is recent enough.
            if loan.page.position >= position_min && !loan.has_expired() || stale.is_some() {
                return Ok(loan);
            }
            stale = Some(Arc::downgrade(&place));
        }
    }

    fn find(&self, key: &Key, stale: Option<&Weak<Place>>) -> Arc<Place> {
        let mut places = self.places.lock();
        let known = places.get(key).filter(|known| stale.is_none_or(|stale| !stale.ptr_eq(known)));
        known.and_then(Weak::upgrade).unwrap_or_else(|| {
            let place =
                Arc::new(Place { page: OnceCell::new(), key: key.clone(), places: self.places.clone() });
            places.insert(key.clone(), Arc::downgrade(&place));
            place
        })
    }

    async fn read(&self, caller: &Caller, (_, prefixes, watch, wanted): &Key) -> Result<Arc<Page>, Error> {
        let watch = *watch;
        let (from, request_bytes_max) = match wanted {
            Wanted::Log { from, request_bytes_max } => (*from, *request_bytes_max),
            &Wanted::SnapshotByPosition(scan) => {
                let prefixes = prefixes.clone();
                let list = move |store: &Store| {
                    let (page, scan) = store.list_by_position(
                        |key| prefixes.cover(key),
                        scan,
                        RESPONSE_ENTRIES_MAX,
                        SUBSCRIPTION_BYTES_MAX,
                    )?;
                    let (more, entries) = (page.more, page.entries.iter().map(to_api_with_meta));
                    let mut page = Page::new(entries.collect(), page.position, Bytes::new());
                    page.scan = Some((scan, more));
                    page.with_revision(store, watch)
                };
                return self.read_paid(caller, SUBSCRIPTION_BYTES_MAX, list).await;
            }
            Wanted::Snapshot(token) => {
                let (prefixes, token) = (prefixes.clone(), NextPage::decode(token.clone())?);
                if self.role.as_proxy().is_some() {
                    return Box::pin(self.list_at_source(caller, &prefixes, watch, token)).await;
                }
                let list = move |store: &Store| {
                    let listed = list_keys(
                        store,
                        &prefixes,
                        token,
                        RESPONSE_ENTRIES_MAX,
                        SUBSCRIPTION_BYTES_MAX,
                        watch.with_meta,
                    )?;
                    Page::new(listed.entries, listed.position, listed.next_page).with_revision(store, watch)
                };
                return self.read_paid(caller, SUBSCRIPTION_BYTES_MAX, list).await;
            }
        };
        // Few requests are larger than a page. For one that is, we give back our memory and wait for more.
        let mut bytes = SUBSCRIPTION_BYTES_MAX;
        loop {
            let (wanted, limit) = (prefixes.clone(), bytes.min(request_bytes_max));
            let read = move |store: &Store| {
                store.check_can_stream(from)?;
                Page::of_log(store, from, &wanted, watch, limit)
            };
            let page = match self.read_paid(caller, bytes, read).await {
                Err(error) if error.code() == Code::Trimmed => {
                    return self.read_source(caller, prefixes, watch, from).await?.ok_or(error);
                }
                page => page?,
            };
            if !page.ends_within_request() || limit == request_bytes_max || page.encoded_len() < limit {
                return Ok(page);
            }
            bytes = request_bytes_max.min(4 * page.encoded_len());
        }
    }

    /// At a follower whose mirror no longer has this part of the log, fetches whole requests of it from the source. The
    /// page has all keys with the prefixes' common beginning.
    async fn read_source(
        &self,
        caller: &Caller,
        prefixes: &Prefixes,
        watch: Watch,
        from: u64,
    ) -> Result<Option<Arc<Page>>, Error> {
        let prefix = prefixes.common();
        if !self.role.forwards() || !watch.takes_pages_of_source() || self.role.check_keeps(prefix).is_err() {
            return Ok(None);
        }
        let mut grant = self.memory_pool.for_page(caller, RESPONSE_BYTES_MAX + PAGE_OVERHEAD_BYTES).await;
        let mut request =
            ReadRequest { from, prefix: prefix.into(), with_meta: watch.with_meta, ..Default::default() };
        let mut entries = Vec::new();
        loop {
            let more = match read_at_source(&*self.role, caller, &request).await? {
                Asked::Answer(more) => more,
                // One late heartbeat is no reason for the subscriber to start afresh.
                Asked::Silence if self.role.staleness().is_some_and(|it| it <= CURRENT_STALENESS_MAX) => {
                    return Err(errors::unavailable(
                        "a follower that lacks the older log, and whose source is late",
                    ));
                }
                Asked::Silence | Asked::NoMore => return Ok(None),
            };
            entries.extend(more.entries);
            request.from = more.next;
            if entries.last().is_none_or(|last| !last.continued) {
                break;
            }
        }
        let last = entries.last().filter(|last| last.position + 1 == request.from);
        let revision = last.and_then(|last| Some(last.meta.as_ref()?.revision));
        let mut page = Page::new(entries, request.from - 1, Bytes::new());
        grant.settle(caller, page.bytes());
        page.revision = revision;
        page.payment = Some(Box::new(grant));
        Ok(Some(Arc::new(page)))
    }

    async fn list_at_source(
        &self,
        caller: &Caller,
        prefixes: &Prefixes,
        watch: Watch,
        token: Option<NextPage>,
    ) -> Result<Arc<Page>, Error> {
        let mut grant = self.memory_pool.for_page(caller, TURN_BYTES).await;
        let (mut entries, (position, revision), next_page) =
            self.source.list(caller, prefixes, token).await?;
        entries.iter_mut().filter(|_| !watch.with_meta).for_each(|entry| entry.meta = None);
        let mut page = Page::new(entries, position, next_page);
        grant.settle(caller, page.bytes());
        page.revision = (revision != 0).then_some(revision);
        page.payment = Some(Box::new(grant));
        Ok(Arc::new(page))
    }

    async fn read_paid(
        &self,
        caller: &Caller,
        bytes: usize,
        read: impl FnOnce(&Store) -> Result<Page, ReadError> + Send + 'static,
    ) -> Result<Arc<Page>, Error> {
        let (mut grant, payer) =
            (self.memory_pool.for_page(caller, bytes + PAGE_OVERHEAD_BYTES).await, caller.clone());
        let read = move |store: &Store| {
            let mut page = read(store)?;
            grant.settle(&payer, page.bytes());
            page.payment = Some(Box::new(grant));
            Ok(Arc::new(page))
        };
        self.reader.read_in_turn(caller, read).await
    }
}

/// To a subscriber, a snapshot that has expired is the same thing as falling behind in the tail.
pub fn expired_as_trimmed(store: &Store, error: Error) -> Error {
    match error.code() {
        Code::PageExpired => Error {
            first_position: store.status().first,
            ..Error::new(Code::Trimmed, "the snapshot was read too slowly; take another")
        },
        _ => error,
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut places = self.places.lock();
        if places.get(&self.key).is_some_and(|known| known.strong_count() == 0) {
            places.remove(&self.key);
        }
    }
}
