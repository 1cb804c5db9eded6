//! One service's share of the request-ID table.
//!
//! Outcomes are kept in pages of neighbouring sequence numbers. A page is the unit of eviction and
//! of checkpointing, so both cost a fraction of a row for each request of a busy client.

use std::collections::BTreeSet;
use std::mem;
use std::ops::RangeInclusive;

use bytes::Bytes;
use indexmap::IndexMap;
use serde::{Deserialize, Serialize};

use super::by_source::{Age, BySource, Source, decode_row, encode_row};
use super::page::{PAGE_WEIGHT, Page, Record, Scale};
use crate::format::Rules;
use crate::request_id::{ClientId, RequestId, RequestKey};
use crate::rows::{self, Dirty, Row};
use crate::{Malformed, Outcome, ServiceName};

const PAGE_SEQUENCES: u64 = quorumline_version::same_at_every_version!(constants.page_sequences);
const _: () = assert!(PAGE_SEQUENCES <= u64::BITS as u64, "a page has one bit for each");

/// How many pages of a client's later requests are searched for their positions. It is part of the rules.
const LATER_PAGES_MAX: usize = 16;

type PageId = (ClientId, u64);
type Pages = IndexMap<PageId, Page, foldhash::fast::RandomState>;

#[derive(Clone, Debug, Default)]
pub(super) struct Account {
    /// Unknown identities issued before this position may have been forgotten.
    watermark: u64,
    /// One more than the latest position that any of its clients, past or present, was issued at.
    issued_before: u64,
    /// The hashes are keyed at random, so that no client can cause collisions.
    clients: IndexMap<ClientId, Client, foldhash::fast::RandomState>,
    pages: Pages,
    /// The same pages in order, to find all those of one client.
    page_ids: BTreeSet<PageId>,
    clients_by_age: BySource<ClientId>,
    pages_by_age: BySource<PageId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Client {
    /// The highest sequence number whose outcome has been forgotten.
    floor: Option<u64>,
    age: Age,
    /// The source of the client's first request.
    #[serde(skip)]
    source: Source,
    /// Where its last request's page was in `pages`. The next is nearly always there too, and that table is too large for the cache.
    #[serde(skip)]
    page_hint: usize,
}

fn page_of(id: RequestId) -> PageId {
    (id.client, id.sequence / PAGE_SEQUENCES)
}

#[inline]
fn index_of(pages: &Pages, id: PageId, hint: usize) -> Option<usize> {
    if pages.get_index(hint).is_some_and(|(hinted, _)| *hinted == id) {
        Some(hint)
    } else {
        pages.get_index_of(&id)
    }
}

impl Account {
    pub fn new(watermark: u64) -> Self {
        Self { watermark, ..Self::default() }
    }

    /// The watermark that would cover all of its clients, if they were forgotten.
    pub fn watermark_if_closed(&self) -> u64 {
        self.issued_before.max(self.watermark)
    }

    /// By the table's clock. It looks at every client.
    pub fn last_written_at(&self) -> u64 {
        self.clients.values().map(|client| client.age.written_at).max().unwrap_or(0)
    }

    pub fn weight(&self) -> usize {
        self.pages_by_age.weight()
    }

    pub fn reweigh(&mut self) {
        for page in self.pages.values_mut() {
            let saved = page.reweigh();
            self.pages_by_age.subtract_weight(&page.source, saved);
        }
    }

    pub fn client_count(&self) -> usize {
        self.clients.len()
    }

    pub fn direct_client_count(&self) -> usize {
        self.clients_by_age.weight_of(&None)
    }

    pub fn outcomes(&self) -> impl Iterator<Item = Outcome> {
        self.pages.values().flat_map(Page::records).map(|record| record.outcome)
    }

    pub fn knows(&self, client: ClientId) -> bool {
        self.clients.contains_key(&client)
    }

    pub fn prefetch(&self, id: RequestId) {
        let hinted = self.clients.get(&id.client).and_then(|client| self.pages.get_index(client.page_hint));
        hinted.inspect(|(_, page)| page.prefetch());
    }

    pub fn recall(&self, request: &RequestKey) -> Option<Outcome> {
        match self.find(request.id) {
            Some(record) if record.fingerprint == request.fingerprint => Some(record.outcome),
            Some(_) => Some(Outcome::IdReused),
            None => self.may_have_forgotten(request.id).then_some(Outcome::TooOld),
        }
    }

    /// Whether [`Self::recall`] has nothing to say of this ID.
    #[inline]
    pub fn is_new(&self, id: RequestId) -> bool {
        let Some(client) = self.clients.get(&id.client) else { return id.client.issued_at >= self.watermark };
        let page = index_of(&self.pages, page_of(id), client.page_hint);
        Some(id.sequence) > client.floor && page.is_none_or(|index| !self.pages[index].has(id.sequence))
    }

    /// What stops a request that must follow `predecessor`, if anything does.
    pub fn awaits(&self, predecessor: RequestId) -> Option<Outcome> {
        // The floor itself had an outcome. It is the usual predecessor after a stream has been idle.
        let floor = self.clients.get(&predecessor.client).and_then(|client| client.floor);
        if self.page_with(predecessor).is_some() || floor == Some(predecessor.sequence) {
            return None;
        }
        Some(if self.may_have_forgotten(predecessor) { Outcome::TooOld } else { Outcome::Early })
    }

    fn page_with(&self, id: RequestId) -> Option<&Page> {
        // A page has a client.
        let index = index_of(&self.pages, page_of(id), self.clients.get(&id.client)?.page_hint)?;
        Some(&self.pages[index]).filter(|page| page.has(id.sequence))
    }

    pub fn find(&self, id: RequestId) -> Option<Record> {
        self.page_with(id)?.records().find(|record| record.sequence == id.sequence)
    }

    pub fn first_written_by_later(&self, id: RequestId, floor: u64) -> Option<u64> {
        let pages = self.page_ids.range(page_of(id)..=(id.client, u64::MAX));
        if pages.clone().nth(LATER_PAGES_MAX).is_some() {
            return Some(floor);
        }
        let later = pages.flat_map(|page| self.pages[page].records()).filter(|it| it.sequence > id.sequence);
        let firsts = later.filter_map(|record| match record.outcome {
            Outcome::Written { first } => Some(first),
            Outcome::Held { fence } => Some(fence.token),
            Outcome::Transacted(trace) => Some(trace.first),
            _ => None,
        });
        firsts.filter(|first| *first >= floor).min()
    }

    pub fn seal(&mut self, page: PageId) {
        self.pages.get_mut(&page).into_iter().for_each(Page::seal);
    }

    fn may_have_forgotten(&self, id: RequestId) -> bool {
        match self.clients.get(&id.client) {
            Some(client) => Some(id.sequence) <= client.floor,
            None => id.client.issued_at < self.watermark,
        }
    }

    /// `unsealed` has the clock values of the requests since the last checkpoint, and ends with this one's.
    pub fn record(
        &mut self,
        request: &RequestKey,
        source: &Source,
        outcome: Outcome,
        scale: Scale,
        unsealed: RangeInclusive<u64>,
        dirty: &mut Dirty,
    ) {
        let RequestKey { ref service, id, fingerprint } = *request;
        if self.clients.is_empty() {
            dirty.insert(Row::Watermark(service.clone()));
        }
        let now = *unsealed.end();
        // Returns whether the row needs marking. One that an earlier unsealed request wrote is dirty already.
        let touch =
            |age: &mut Age| !(*unsealed.start()..now).contains(&mem::replace(&mut age.written_at, now));

        let client = self.clients.entry(id.client).or_insert_with(|| {
            self.clients_by_age.insert(source, now.into(), id.client, 1);
            self.issued_before = self.issued_before.max(id.client.issued_at + 1);
            Client { floor: None, age: now.into(), source: source.clone(), page_hint: 0 }
        });
        if touch(&mut client.age) {
            dirty.insert(Row::Client(service.clone(), id.client));
        }

        let page_id = page_of(id);
        client.page_hint = index_of(&self.pages, page_id, client.page_hint).unwrap_or_else(|| {
            self.page_ids.insert(page_id);
            self.pages_by_age.insert(source, now.into(), page_id, PAGE_WEIGHT);
            self.pages.insert_full(page_id, Page::new(now, source.clone())).0
        });
        let page = &mut self.pages[client.page_hint];
        let record = Record { sequence: id.sequence, fingerprint, outcome };
        let added = page.push(&record, scale);
        self.pages_by_age.add_weight(&page.source, added);
        if touch(&mut page.age) {
            dirty.insert(Row::Page(service.clone(), page_id.0, page_id.1));
        }
    }

    /// Forgets the page that is [next](BySource::next_to_evict).
    pub fn forget_page(&mut self, service: &ServiceName, rules: Rules, dirty: &mut Dirty) {
        let oldest = self.pages_by_age.next_to_evict(rules, |page| self.pages[page].age.relist());
        let page_id = oldest.expect("an account with weight has a page");
        let page = self.remove_page(service, page_id, dirty);
        let client = self.clients.get_mut(&page_id.0).expect("a page has a client");
        let first = page_id.1 * PAGE_SEQUENCES;
        let mut sequences = first..=first.saturating_add(PAGE_SEQUENCES - 1);
        client.floor = client.floor.max(sequences.rfind(|sequence| page.has(*sequence)));
        dirty.insert(Row::Client(service.clone(), page_id.0));
    }

    /// Forgets the client that is [next](BySource::next_to_evict), unless the watermark would then pass `position`.
    pub fn forget_client(
        &mut self,
        service: &ServiceName,
        position: u64,
        rules: Rules,
        dirty: &mut Dirty,
    ) -> bool {
        let oldest =
            self.clients_by_age.next_to_evict(rules, |client| self.clients.get_mut(client)?.age.relist());
        let Some(client) = oldest.filter(|client| client.issued_at < position) else { return false };
        let Client { age, source, .. } = self.clients.swap_remove(&client).expect("an indexed client exists");
        self.clients_by_age.remove(&source, age, client, 1);
        while let Some(&page_id) = self.page_ids.range((client, 0)..=(client, u64::MAX)).next() {
            self.remove_page(service, page_id, dirty);
        }
        self.watermark = self.watermark.max(client.issued_at + 1);
        dirty.extend([Row::Client(service.clone(), client), Row::Watermark(service.clone())]);
        true
    }

    fn remove_page(&mut self, service: &ServiceName, page_id: PageId, dirty: &mut Dirty) -> Page {
        self.page_ids.remove(&page_id);
        let page = self.pages.swap_remove(&page_id).expect("an indexed page exists");
        self.pages_by_age.remove(&page.source, page.age, page_id, page.weight());
        dirty.insert(Row::Page(service.clone(), page_id.0, page_id.1));
        page
    }

    pub fn rows(&self, service: &ServiceName) -> impl Iterator<Item = Row> {
        let clients = BTreeSet::from_iter(self.clients.keys());
        let clients = clients.into_iter().map(|client| Row::Client(service.clone(), *client));
        let pages = self.page_ids.iter().map(|(client, page)| Row::Page(service.clone(), *client, *page));
        [Row::Watermark(service.clone())].into_iter().chain(clients).chain(pages)
    }

    pub fn row(&self, row: &Row) -> Option<Bytes> {
        match *row {
            Row::Client(_, client) => {
                self.clients.get(&client).map(|client| encode_row(client, &client.source))
            }
            Row::Page(_, client, page) => self.pages.get(&(client, page)).map(Page::row),
            _ => Some(rows::encode(&self.watermark)),
        }
    }

    pub fn load(&mut self, row: &Row, value: &[u8]) -> Result<(), Malformed> {
        match *row {
            Row::Client(_, id) => {
                let (client, source) = decode_row::<Client>(value)?;
                self.clients_by_age.insert(&source, client.age, id, 1);
                self.issued_before = self.issued_before.max(id.issued_at.saturating_add(1));
                self.clients.insert(id, Client { source, ..client });
            }
            Row::Page(_, client, number) => {
                let page = Page::load(value)?;
                self.pages_by_age.insert(&page.source, page.age, (client, number), page.weight());
                self.page_ids.insert((client, number));
                self.pages.insert((client, number), page);
            }
            _ => self.watermark = rows::decode(value)?,
        }
        Ok(())
    }
}
