//! Pages for a watch that a proxy's feed cannot serve, from a subscription of its own at the source.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, future::try_join_all};
use quorumline_api::subscribe_response::Part;
use quorumline_api::{Code, Entry, Error, Keys, SubscribeRequest, SubscribeResponse};
use quorumline_follower::Prefixes;
use quorumline_port::Caller;
use tokio::time::timeout;

use super::page::Page;
use crate::limits::READ_PATIENCE_MIN;
use crate::pages::NextPage;
use crate::pass_on::behind;
use crate::position::Position;
use crate::proxy::limits::{CATCH_UP_OVERHEAD_BYTES, MERGED_MAX};
use crate::proxy::{Proxy, widen};

pub struct CatchUp {
    /// In a mutex only so that a subscriber may be shared between threads.
    responses: parking_lot::Mutex<BoxStream<'static, Result<SubscribeResponse, Error>>>,
    caller: Caller,
    mirror: Position,
    /// A subscriber may drop a page that it has not sent whole, and ask for the rest.
    last: Option<Arc<Page>>,
}

impl CatchUp {
    pub fn open(proxy: &dyn Proxy, caller: &Caller, mirror: &Position, request: SubscribeRequest) -> Self {
        let responses = proxy.subscribe(request).into();
        Self { responses, caller: caller.clone(), mirror: mirror.clone(), last: None }
    }

    /// The page in which the log goes on after `position`. That must not fall from one call to the next.
    pub async fn log_after(&mut self, position: u64) -> Result<Arc<Page>, Error> {
        loop {
            if let Some(page) = self.last.as_ref().filter(|page| page.position > position) {
                return Ok(page.clone());
            }
            let SubscribeResponse { part, entries, position, revision, .. } = self.receive().await?;
            if part != i32::from(Part::Tail) {
                return Err(Error::new(Code::Trimmed, "this subscriber has fallen behind the log"));
            }
            self.last = Some(self.page(entries, position, revision, Bytes::new()));
        }
    }

    /// The position before the first entry, if the request named none to begin at.
    pub async fn start(mut self) -> Result<u64, Error> {
        let first = self.receive().await?;
        Ok(first.entries.first().map_or(first.position, |entry| entry.position - 1))
    }

    /// The snapshot's keys from this token on. The last page is empty, and has no token.
    pub async fn snapshot_from(&mut self, token: Bytes) -> Result<Arc<Page>, Error> {
        if let Some((last, sent)) = self.last.as_ref().zip(NextPage::decode(token)?) {
            let rest =
                Vec::from_iter(last.entries.iter().filter(|it| it.key_bytes() > sent.last_key()).cloned());
            if !rest.is_empty() {
                return Ok(self.page(
                    rest,
                    last.position,
                    last.revision.unwrap_or(0),
                    last.next_page.clone(),
                ));
            }
        }
        let SubscribeResponse { entries, position, revision, .. } = self.receive().await?;
        let token = entries.last().map(|last| NextPage::after(position, last.key_bytes()));
        let page = self.page(entries, position, revision, token.unwrap_or_default());
        Ok(self.last.insert(page).clone())
    }

    async fn receive(&mut self) -> Result<SubscribeResponse, Error> {
        let response = self.responses.get_mut().next().await.ok_or_else(behind)??;
        timeout(READ_PATIENCE_MIN, self.mirror.reached(response.position)).await.map_err(|_| behind())?;
        Ok(response)
    }

    fn page(&self, entries: Vec<Entry>, position: u64, revision: u64, next_page: Bytes) -> Arc<Page> {
        let mut page = Page::new(entries, position, next_page);
        page.revision = (revision != 0).then_some(revision);
        page.payment = Some(Box::new(self.caller.charge(page.bytes() + CATCH_UP_OVERHEAD_BYTES)));
        Arc::new(page)
    }
}

/// The log of several prefixes in one order, for a stream of etcd's watches.
pub struct Merged {
    pub prefixes: Prefixes,
    each: Vec<CatchUp>,
}

impl Merged {
    /// `start` says where to begin.
    pub fn open(
        proxy: &dyn Proxy,
        caller: &Caller,
        mirror: &Position,
        prefixes: &Prefixes,
        start: &SubscribeRequest,
    ) -> Self {
        let prefixes = widen(prefixes, MERGED_MAX, proxy.readable());
        let open = |prefix: &String| {
            let request = SubscribeRequest { keys: Some(Keys::prefix(prefix.clone())), ..start.clone() };
            CatchUp::open(proxy, caller, mirror, request)
        };
        Self { each: prefixes.as_slice().iter().map(open).collect(), prefixes }
    }

    /// Whole revisions. The page's position may lie within its last one, so the next page may repeat entries of that.
    pub async fn log_after(&mut self, after: u64) -> Result<Page, Error> {
        let pages = try_join_all(self.each.iter_mut().map(|one| one.log_after(after))).await?;
        let shortest = pages.iter().min_by_key(|page| page.position).ok_or_else(behind)?;
        let all = || pages.iter().flat_map(|page| &page.entries);
        let revision_of = |entry: &Entry| entry.meta.as_ref().map(|meta| meta.revision);
        let reached = all().filter(|entry| entry.position <= shortest.position).filter_map(revision_of).max();
        let revision = reached.max(shortest.revision);
        let is_due = |entry: &&Entry| entry.position > after && revision_of(entry) <= revision;
        let mut entries = Vec::from_iter(all().filter(is_due).cloned());
        entries.sort_by_key(|entry| entry.position);
        let mut page = Page::new(entries, shortest.position, Bytes::new());
        page.revision = revision;
        Ok(page)
    }
}
