//! A place in the whole log, for a reader within this process that picks its own entries: one stream of etcd's watches.
//!
//! It shares the pages of the tail and of the page cache with the subscribers, and takes one subscriber's place.

use std::ops::RangeInclusive;
use std::sync::Arc;

use quorumline_api::limits::HEARTBEAT_INTERVAL;
use quorumline_api::{Code, Entry, Error};
use quorumline_etcd::{Batch, Entries};
use quorumline_follower::Prefixes;
use quorumline_follower::limits::PREFIXES_MAX;
use quorumline_port::{Caller, Portion, errors};
use quorumline_state::Summary;
use quorumline_store::{Keys, Store};
use tokio::time::{Instant, timeout_at};

use super::catch_up::Merged;
use super::common::Common;
use super::feeds::{Feed, Next};
use super::page::Page;
use super::page_cache::Wanted;
use super::watch::{Watch, compacted_by_jump};
use crate::proxy::{Wish, limits::LINGER_TIME, widen};
use crate::role::with_summary;
use crate::store_reader::StoreReader;

pub struct Cursor {
    all: Arc<Common>,
    caller: Caller,
    feed: Feed,
    /// The cursor's position, which is always at the end of a request.
    position: u64,
    /// The revision that the reader had seen when it began, perhaps at another node.
    began_after: u64,
    found: Option<Next>,
    relayed: Option<Box<Relayed>>,
    _place: Portion,
}

/// What a proxy's cursor has in place of the whole log.
struct Relayed {
    wish: Wish,
    catch_up: Option<Merged>,
    /// It begins at a past revision, whose position only the source knows.
    is_unplaced: bool,
    /// What the catch-up has brought.
    fetched: Option<Result<Arc<Page>, Error>>,
    /// While the source has not said which revision the cursor is at: the latest that it can be.
    revision_max: Option<u64>,
}

impl AsRef<[Entry]> for Page {
    fn as_ref(&self) -> &[Entry] {
        &self.entries
    }
}

impl Cursor {
    /// Begins after `revision`.
    pub(super) async fn open(
        all: Arc<Common>,
        caller: Caller,
        feed: Feed,
        _place: Portion,
        revision: u64,
    ) -> Result<Self, Error> {
        all.check_can_feed()?;
        let (head, current) = with_summary(all.role.store(), |it| (it.position, it.revisions.current))?;
        let mut cursor = Self {
            all,
            caller,
            feed,
            position: head,
            began_after: revision,
            found: None,
            relayed: None,
            _place,
        };
        if cursor.all.role.as_proxy().is_some() {
            let (wish, is_unplaced) = (Wish::new(Prefixes::new([""; 0])), revision < current);
            cursor.relayed = Some(Box::new(Relayed {
                wish,
                catch_up: None,
                is_unplaced,
                fetched: None,
                revision_max: None,
            }));
            cursor.position = if is_unplaced { 0 } else { head };
        } else if revision < current {
            let find = move |store: &Store| store.position_at_revision(b"", revision);
            let found = cursor.all.reader.read_short(&cursor.caller, find).await;
            cursor.position = gone_as_compacted(&cursor.all.reader, &cursor.caller, found).await?;
            cursor.check_no_jump(0..=cursor.position)?;
        }
        Ok(cursor)
    }

    /// A restore or a move compacts the log, and what a reader has seen before it may be lost, even if we never had that.
    fn check_no_jump(&self, positions: RangeInclusive<u64>) -> Result<(), Error> {
        match compacted_by_jump(self.all.role.store(), positions)? {
            Some((_, compacted)) if self.began_after + 1 < compacted => Err(errors::compacted(compacted)),
            _ => Ok(()),
        }
    }

    async fn wait_at_proxy(&mut self, prefix: &str, deadline: Instant) -> Option<Next> {
        let (proxy, Relayed { wish, catch_up, is_unplaced, fetched, .. }) =
            (self.all.role.as_proxy()?, self.relayed.as_deref_mut()?);
        if !*is_unplaced {
            let deadline = if catch_up.is_some() { Instant::now() + LINGER_TIME } else { deadline };
            let next =
                self.feed.next_carried(self.position, deadline, (proxy.watched(), wish), &[prefix]).await;
            if !matches!(next, Next::Behind) {
                *catch_up = None;
                return Some(next);
            }
        }
        let from_revision = if *is_unplaced { self.began_after + 1 } else { 0 };
        let catch_up = catch_up
            .get_or_insert_with(|| Merged::new(&self.all, &self.caller, &wish.prefixes, from_revision));
        *fetched = Some(
            timeout_at(deadline, catch_up.log_after((!*is_unplaced).then_some(self.position))).await.ok()?,
        );
        Some(Next::Behind)
    }

    /// `None` unless the node is a proxy.
    async fn take_fetched(&mut self) -> Option<Result<Arc<Page>, Error>> {
        let relayed = self.relayed.as_deref_mut()?;
        Some(match relayed.fetched.take()? {
            Ok(page) => {
                relayed.is_unplaced = false;
                Ok(page)
            }
            Err(error) if error.code() == Code::Trimmed => {
                Err(self.all.source.as_compacted(&self.caller, error.first_position).await)
            }
            // The proxy has lost a right, which may be only one to a widened prefix. Each watch is judged as it resumes.
            Err(error) if error.code() == Code::Denied => Err(Error::new(Code::Unavailable, error.message)),
            Err(error) => Err(error),
        })
    }

    /// A page of only some keys could end within a request, and the reader may come to want the others.
    async fn read_store(&self) -> Result<Arc<Page>, Error> {
        let (all, wanted) = (
            Prefixes::of_watch(quorumline_state::Keys::Range(Default::default())),
            Wanted::Log { from: self.position + 1, request_bytes_max: usize::MAX },
        );
        let reading = self.all.borrow_apart(&self.caller, (all, Watch::of_tail(true)), wanted, 0);
        let (loan, _) = reading.await.map_err(|_| errors::unavailable("shutting down"))?;
        Ok(gone_as_compacted(&self.all.reader, &self.caller, loan).await?.page)
    }
}

#[tonic::async_trait]
impl quorumline_etcd::Cursor for Cursor {
    fn set_prefixes(&mut self, prefixes: &mut dyn Iterator<Item = &str>, are_all: bool) {
        let Some((proxy, Relayed { wish, catch_up, .. })) =
            self.all.role.as_proxy().zip(self.relayed.as_deref_mut())
        else {
            return;
        };
        let old = wish.prefixes.clone();
        let new = Vec::from_iter(prefixes.filter(|prefix| are_all || !old.cover(prefix.as_bytes())));
        if !new.is_empty() {
            let kept = old.as_slice().iter().map(String::as_str).filter(|_| !are_all);
            // A few wide prefixes cover most of the watches that come later.
            let prefixes = widen(&Prefixes::new(kept.chain(new)), PREFIXES_MAX - 1, proxy.readable());
            catch_up.take_if(|_| !prefixes.as_slice().iter().all(|prefix| old.cover(prefix.as_bytes())));
            *wish = Wish::new(prefixes);
        }
    }

    async fn wait(&mut self, prefix: &str) {
        let deadline = Instant::now() + HEARTBEAT_INTERVAL;
        self.found = match self.relayed {
            Some(_) => self.wait_at_proxy(prefix, deadline).await,
            None => {
                self.feed.set_prefixes(&[prefix]);
                Some(self.feed.next(self.position, deadline).await)
            }
        };
    }

    async fn read(&mut self) -> Result<Batch, Error> {
        self.all.check_can_feed()?;
        self.all.role.check_is_member()?;
        let (pages, position, mut revision) = match self.found.take() {
            Some(Next::Pages(pages)) => {
                let (position, revision) =
                    pages.last().map_or((self.position, None), |last| (last.position, last.revision));
                (pages, position, revision)
            }
            // A page from the store can end between a request's rights and its keys, so its last revision may be
            // incomplete.
            Some(Next::Behind) => match Box::pin(self.take_fetched()).await.transpose()? {
                Some(page) => (vec![page.clone()], page.position, page.revision),
                None => {
                    let page = Box::pin(self.read_store()).await?;
                    (vec![page.clone()], page.position, None)
                }
            },
            Some(Next::NothingUntil(position, revision)) => (Vec::new(), position, revision),
            None => (Vec::new(), self.position, None),
        };
        self.check_no_jump(self.position + 1..=position)?;
        // The tail knows no revision until it has a page, and an import raises the revision without an entry.
        if pages.is_empty() || revision.is_none() {
            let at_head = |it: &Summary| (it.position == position).then_some(it.revisions.current);
            revision = revision.max(with_summary(self.all.role.store(), at_head)?);
        }
        // The reader must learn of every skipped revision, or it would accept a watch that begins there.
        if revision.is_some() || !pages.is_empty() {
            self.position = self.position.max(position);
            // A proxy's pages have only the watched keys, so their entries do not tell which revisions lie between.
            if let Some(relayed) = &mut self.relayed {
                let current = with_summary(self.all.role.store(), |it| it.revisions.current)?;
                relayed.revision_max = revision.is_none().then_some(current);
            }
        }
        let of_entries =
            pages.iter().rev().find_map(|page| Some(page.entries.last()?.meta.as_ref()?.revision));
        let revision = revision.max(of_entries).unwrap_or(0);
        let revision_max = self.relayed.as_ref().and_then(|it| it.revision_max).unwrap_or(revision);
        Ok(Batch { pages: pages.into_iter().map(|page| page as Entries).collect(), revision, revision_max })
    }
}

/// To etcd's clients, history that is gone has been compacted. They are told the first revision that can be watched.
pub async fn gone_as_compacted<T>(
    reader: &StoreReader,
    caller: &Caller,
    read: Result<T, Error>,
) -> Result<T, Error> {
    let first_position = match read {
        Err(error) if matches!(error.code(), Code::Trimmed | Code::PageExpired) => error.first_position,
        read => return read,
    };
    let first_revision = move |store: &Store| {
        let start = first_position
            .checked_sub(1)
            .unwrap_or_else(|| store.history_start(Keys { start: b"", end: None }));
        let compacted = store.with_machine(|machine| machine.compacted_revision())?;
        // The entry at `start` may be gone, and the next may be from the middle of a request.
        Ok(compacted.max(store.next_revision_kept(start + 1)? + 1))
    };
    Err(errors::compacted(reader.read_in_turn(caller, first_revision).await?))
}
