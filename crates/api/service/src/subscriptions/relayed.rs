//! Where one subscriber's pages come from at a proxy, which has no log.
//!
//! Every wait for the source ends at a deadline, and loses nothing by that. So the subscriber has its heartbeats meanwhile.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use quorumline_api::limits::HEARTBEAT_INTERVAL;
use quorumline_api::{Code, Entry, Error, SubscribeRequest};
use quorumline_follower::Prefixes;
use quorumline_port::{Caller, errors};
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use super::catch_up::CatchUp;
use super::common::{Borrowing, Common};
use super::delivery::entries_of;
use super::feeds::{Feed, Next};
use super::page::Page;
use super::page_cache::{Loan, Wanted};
use super::selection::{Budget, Selection};
use super::source::Stride;
use super::watch::{Watch, may_have_previous, previous_trimmed};
use crate::limits::RESPONSE_BYTES_MAX;
use crate::proxy::{Wish, limits::LINGER_TIME};

pub enum Found {
    Tail(Vec<Arc<Page>>),
    /// See [`Next::NothingUntil`].
    NothingUntil(u64, Option<u64>),
    Own(Arc<Page>),
    /// The source has yet to answer.
    Late,
}

/// Who asks, and for what.
pub type Asker<'a> = (&'a Arc<Common>, &'a Caller, &'a Prefixes, Watch);
type Completed = Result<(Loan, Stride), Error>;

pub struct Relayed {
    /// Without `with_previous`, since one small delete can have gigabytes of those.
    request: SubscribeRequest,
    wish: Wish,
    catch_up: Option<CatchUp>,
    /// The page that is being given its previous values, and then until it has been sent.
    completing: Option<AbortOnDropHandle<Option<Completed>>>,
    completed: Option<Loan>,
    stride: Stride,
    /// The page of a snapshot that is being fetched.
    listing: Option<Borrowing>,
}

impl Relayed {
    pub fn new(request: SubscribeRequest, prefixes: Prefixes) -> Self {
        let with_meta = request.with_meta || request.with_previous;
        Self {
            request: SubscribeRequest {
                with_meta,
                with_previous: false,
                snapshot: false,
                from_time_ms: 0,
                ..request
            },
            wish: Wish::new(prefixes),
            catch_up: None,
            completing: None,
            completed: None,
            stride: Stride::default(),
            listing: None,
        }
    }

    /// A page of the snapshot, or `None` if a heartbeat is due first. Only the first page tells the position for those.
    pub async fn list(
        &mut self,
        (all, caller, prefixes, watch): Asker<'_>,
        wanted: Wanted,
        position: u64,
        has_begun: bool,
    ) -> Result<Option<Loan>, Error> {
        let listing = self
            .listing
            .get_or_insert_with(|| all.borrow_apart(caller, (prefixes.clone(), watch), wanted, position));
        let listed = tokio::select! {
            listed = listing => listed,
            () = sleep(HEARTBEAT_INTERVAL), if has_begun => return Ok(None),
        };
        self.listing = None;
        match listed.map_err(|_| errors::unavailable("shutting down"))?.0 {
            Err(error) if error.code() == Code::Unavailable && has_begun => Ok(None),
            loan => loan.map(Some),
        }
    }

    /// What follows `position`, as the subscriber is to have it. It waits for the feed until the first deadline, and for the
    /// source until the second.
    pub async fn next(
        &mut self,
        (all, caller, prefixes, watch): Asker<'_>,
        feed: &mut Feed,
        (position, request_bytes_max): (u64, usize),
        [deadline, patience]: [Instant; 2],
    ) -> Result<Found, Error> {
        loop {
            if let Some(completing) = &mut self.completing {
                let Ok(completed) = timeout_at(patience, completing).await else { return Ok(Found::Late) };
                self.completing = None;
                match completed.ok().flatten().ok_or_else(|| errors::unavailable("shutting down"))? {
                    Ok((loan, stride)) => (self.completed, self.stride) = (Some(loan), stride),
                    Err(error) if error.code() == Code::Unavailable => {}
                    Err(error) => return Err(error),
                }
            }
            self.completed.take_if(|loan| loan.page.position <= position || loan.has_expired());
            if let Some(loan) = &self.completed {
                return Ok(Found::Own(loan.page.clone()));
            }
            let watched = all.role.as_proxy().expect("only a proxy relays").watched();
            let until =
                if self.catch_up.is_some() { deadline.min(Instant::now() + LINGER_TIME) } else { deadline };
            let next =
                feed.next_carried(position, until, (watched, &mut self.wish), prefixes.as_slice()).await;
            let pages = match next {
                // The feed's entries may lack the revisions by which to leave out the early ones.
                Next::Pages(pages) if watch.with_previous || !watch.needs_store() => {
                    self.catch_up = None;
                    pages
                }
                Next::Pages(pages) if !has_wanted(&pages, position, prefixes) => {
                    return Ok(Found::Tail(pages));
                }
                Next::Pages(_) | Next::Behind => {
                    let catch_up =
                        self.catch_up.get_or_insert_with(|| CatchUp::new(all, caller, self.request.clone()));
                    let Ok(page) = timeout_at(patience, catch_up.log_after(Some(position))).await else {
                        return Ok(Found::Late);
                    };
                    vec![page?]
                }
                Next::NothingUntil(position, revision) => {
                    self.catch_up = None;
                    return Ok(Found::NothingUntil(position, revision));
                }
            };
            if !watch.with_previous || !has_wanted(&pages, position, prefixes) {
                return Ok(if self.catch_up.is_some() {
                    Found::Own(pages[0].clone())
                } else {
                    Found::Tail(pages)
                });
            }
            let budget = Budget { bytes: RESPONSE_BYTES_MAX, request_bytes: usize::MAX };
            let selection = Selection::of_log(&pages, position, prefixes, budget);
            let runs = selection.pin().expect("its pages are held");
            let entries = runs.iter().flat_map(entries_of).filter(|entry| watch.has_begun_at(entry));
            // A copy, so that no page of the tail is kept alive while the source is asked.
            let mut page = Page::new(entries.collect(), selection.position, Bytes::new());
            page.revision = selection.revision;
            let (all, owner, with_meta, mut stride) =
                (all.clone(), caller.clone(), watch.with_meta, self.stride);
            self.completing = Some(AbortOnDropHandle::new(caller.spawn(async move {
                let page =
                    with_previous(&all, &owner, page, (with_meta, request_bytes_max), &mut stride).await?;
                Ok((Loan::of_own(Arc::new(page)), stride))
            })));
        }
    }
}

fn has_wanted(pages: &[Arc<Page>], after: u64, prefixes: &Prefixes) -> bool {
    let mut entries = pages.iter().flat_map(|page| &page.entries);
    entries.any(|entry| entry.position > after && prefixes.cover(entry.key_bytes()))
}

/// As much of the page as makes a response once it has its previous values. It ends within a request only at
/// `request_bytes_max`.
///
/// The page has every entry of its keys. So each key's previous entry is either in it, or the one from before all of them.
async fn with_previous(
    all: &Common,
    caller: &Caller,
    page: Page,
    (with_meta, request_bytes_max): (bool, usize),
    stride: &mut Stride,
) -> Result<Page, Error> {
    let (held, mut latest) = (caller.charge(page.bytes()), HashMap::new());
    let earlier = Vec::from_iter(page.entries.iter().map(|entry| latest.insert(entry.key_bytes(), entry)));
    let lacking =
        page.entries.iter().zip(&earlier).filter(|(entry, it)| it.is_none() && may_have_previous(entry));
    let lacking = Vec::from_iter(lacking.map(|(entry, _)| entry));
    let (mut asked, mut found) = (0, VecDeque::new());
    let (mut entries, mut bytes, mut request_bytes) = (Vec::<Entry>::new(), 0, 0);
    for (entry, earlier) in page.entries.iter().zip(earlier) {
        let is_lacking = earlier.is_none() && may_have_previous(entry);
        if is_lacking && found.is_empty() {
            if asked > 0 && request_bytes == 0 {
                break;
            }
            let keys = lacking[asked..].iter().map(|entry| entry.key_bytes());
            found = all
                .source
                .entries_at(caller, keys, lacking[0].position - 1, stride)
                .await
                .map_err(|error| {
                    if error.code() == Code::Trimmed {
                        previous_trimmed(error.first_position + 1)
                    } else {
                        error
                    }
                })?
                .into();
            asked += found.len();
        }
        let is_live = |it: &&Entry| may_have_previous(entry) && (!it.deleted || it.purged_by > it.position);
        let previous = match is_lacking {
            true => found.pop_front().flatten(),
            false => earlier.filter(is_live).map(|it| Entry { continued: false, ..it.clone() }),
        };
        let entry = Entry { previous: previous.map(Box::new), ..entry.clone() };
        bytes += entry.encoded_len();
        request_bytes = if entry.continued { request_bytes + entry.encoded_len() } else { 0 };
        held.raise_to(2 * bytes);
        entries.push(entry);
        if request_bytes >= request_bytes_max.max(RESPONSE_BYTES_MAX) {
            break;
        }
    }
    let (position, revision) = match entries.last().filter(|_| entries.len() < page.entries.len()) {
        Some(last) => (last.position, last.meta.as_ref().map(|meta| meta.revision)),
        None => (page.position, page.revision),
    };
    entries.iter_mut().filter(|_| !with_meta).for_each(|entry| entry.meta = None);
    let mut page = Page::new(entries, position, Bytes::new());
    page.revision = revision;
    page.payment = Some(Box::new(caller.charge(page.bytes())));
    Ok(page)
}
