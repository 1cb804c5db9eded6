//! The request-ID table: each request takes effect at most once, in bounded memory.
//!
//! An attempt of a request can be decided any time later, so no window of time is long enough, and there are too many
//! requests to remember them all. The table therefore forgets, but always knows what it *may* have forgotten, and
//! refuses that:
//!
//! - Forgetting outcomes raises their client's *floor* to their highest sequence number.
//! - Forgetting a client raises its service's *watermark* past the position in its identity.
//!
//! An ID that is not in the table is new only if it is above both. What is forgotten first is the
//! least recently written of the service that holds the most, so a flood costs only its own service:
//! one that holds no more than its *share*, the limit divided by the number of accounts, loses nothing.
//! Within that service, a smaller share is reserved for each *source*: the service itself, or one of the
//! followers that forward in its name. So a follower that floods in another's name leaves it the latest IDs that came another way.
//!
//! A client that was born at the log's last position cannot be forgotten: the watermark would pass the log's end, and nobody could
//! make a valid identity. So if requests that write nothing bring many such clients, the machine moves the log itself.
//!
//! A fair share is large enough only while accounts are few. So a denied request opens none, and the accounts of
//! services that have lost their rights are [closed](closing) once there are many of them.

mod account;
mod by_source;
mod closing;
mod page;

use bytes::Bytes;

use self::account::Account;
use self::by_source::Source;
use self::page::Scale;
use crate::format::Rules;
use crate::request_id::{RequestId, RequestKey};
use crate::rights::ByService;
use crate::rows::{Dirty, Row};
use crate::{ClusterVersion, Limits, Malformed, Outcome, ServiceName};

#[derive(Clone, Debug, Default)]
pub(crate) struct Requests {
    accounts: ByService<Account>,
    /// The watermark of every service without an account: the highest that a closed account needed.
    pub shared_watermark: u64,
    /// Counts recorded outcomes, to tell which was written last.
    pub clock: u64,
    /// How many of them were recorded since the last checkpoint.
    unsealed_count: u64,
    scale: Scale,
    /// The sums over all accounts.
    weight: usize,
    client_count: usize,
    /// The same for each account, in their order. These are searched for each eviction, and accounts are too large for that.
    weights: Vec<u32>,
    client_counts: Vec<u32>,
    /// Where the account that was last changed is, or was. Requests tend to come in runs.
    hint: usize,
    /// The latest position that a client was born at, and how many were. That is exact while the log ends there.
    newest: (u64, usize),
}

impl Requests {
    #[inline]
    fn index_of(&self, service: &ServiceName) -> Option<usize> {
        let is_hinted = self.accounts.get_index(self.hint).is_some_and(|(name, _)| name == service);
        if is_hinted { Some(self.hint) } else { self.accounts.get_index_of(service) }
    }

    #[inline]
    fn account(&self, service: &ServiceName) -> Option<&Account> {
        self.index_of(service).map(|index| &self.accounts[index])
    }

    /// Whether the request's service has an account, and the request is new and has no [obstacle](Self::obstacle).
    #[inline]
    pub fn is_next(&self, request: &RequestKey, after: Option<u64>, position: u64) -> bool {
        self.account(&request.service).is_some_and(|account| account.is_new(request.id))
            && self.obstacle(request, after, position).is_none()
    }

    /// The outcome for any further attempt of this request, or `None` if it is new.
    pub fn recall(&self, request: &RequestKey) -> Option<Outcome> {
        match self.account(&request.service) {
            Some(account) => account.recall(request),
            None => (request.id.client.issued_at < self.shared_watermark).then_some(Outcome::TooOld),
        }
    }

    /// Brings into the processor's cache what recording this request reads. In a short loop over many, the misses overlap.
    pub fn prefetch(&self, service: &ServiceName, id: RequestId) {
        self.account(service).inspect(|account| account.prefetch(id));
    }

    /// The outcome under this request's ID, whatever the content that had it.
    pub fn outcome_of_id(&self, request: &RequestKey) -> Option<Outcome> {
        Some(self.accounts.get(&request.service)?.find(request.id)?.outcome)
    }

    pub fn knows_client(&self, request: &RequestKey) -> bool {
        self.accounts.get(&request.service).is_some_and(|account| account.knows(request.id.client))
    }

    /// The first position from `floor` on that a later request of this ID's client may have written.
    pub fn first_written_by_later(&self, service: &ServiceName, id: RequestId, floor: u64) -> Option<u64> {
        self.accounts.get(service)?.first_written_by_later(id, floor)
    }

    /// The services that have an account.
    pub fn services(&self) -> impl ExactSizeIterator<Item = &ServiceName> {
        self.accounts.keys()
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    /// All that are remembered, in no order.
    pub fn outcomes(&self) -> impl Iterator<Item = Outcome> {
        self.accounts.values().flat_map(Account::outcomes)
    }

    /// Why a new request cannot be applied, if it cannot. `position` is the log's last.
    #[inline]
    pub fn obstacle(&self, request: &RequestKey, after: Option<u64>, position: u64) -> Option<Outcome> {
        // Forgetting an identity from the future would put the watermark beyond all honest ones.
        if request.id.client.issued_at > position {
            return Some(Outcome::Early);
        }
        let predecessor = RequestId { sequence: after?, ..request.id };
        self.account(&request.service).map_or(Some(Outcome::Early), |account| account.awaits(predecessor))
    }

    pub fn record(&mut self, request: &RequestKey, source: &Source, outcome: Outcome, dirty: &mut Dirty) {
        self.clock += 1;
        let unsealed = self.clock - self.unsealed_count..=self.clock;
        self.unsealed_count += 1;
        let (known, scale) = (self.client_count, self.scale);
        self.update(&request.service, |account| {
            account.record(request, source, outcome, scale, unsealed, dirty)
        });
        if self.client_count > known {
            self.count_birth(request.id.client.issued_at);
        }
    }

    /// Call it once all rows are loaded, and after each raise.
    pub fn handle_cluster_version(&mut self, version: ClusterVersion) {
        if version >= ClusterVersion::V3
            && std::mem::replace(&mut self.scale, Scale::Encoded) != Scale::Encoded
        {
            self.accounts.values_mut().for_each(Account::reweigh);
            self.recount();
        }
    }

    fn count_birth(&mut self, position: u64) {
        self.newest = self.newest.max((position, 0));
        self.newest.1 += usize::from(self.newest.0 == position);
    }

    /// Whether the log must move on from `position`, so that the clients born there can be forgotten. Call it after [`Self::trim`].
    /// Moving at half of the table lets the identities that were just given out be used before the watermark passes them.
    #[inline]
    pub fn needs_later_position(&self, limits: &Limits, position: u64) -> bool {
        self.client_count > limits.clients_max
            || self.newest.0 == position && self.newest.1 > limits.clients_max / 2
    }

    /// Whether there is room for a request that will write nothing, under the rules that never move the log for it.
    ///
    /// While a client that cannot be forgotten blocks the table, a service that holds its share may add a client only with a
    /// request that moves the log. The others' shares can take the table to about twice its limit, or three
    /// times with followers, whose clients do not count against a service that calls directly.
    pub fn has_room(&self, request: &RequestKey, source: &Source, limits: &Limits, rules: Rules) -> bool {
        let account = self.accounts.get(&request.service);
        let share = || limits.clients_max / self.accounts.len();
        let held = if source.is_some() { Account::client_count } else { Account::direct_client_count };
        rules >= Rules::V0_3
            || self.client_count <= limits.clients_max
            || account.is_some_and(|account| account.knows(request.id.client))
            || rules >= Rules::Quotas && account.map_or(0, held) < share()
    }

    /// Forgets until the table is within its limits.
    pub fn trim(&mut self, limits: &Limits, position: u64, rules: Rules, dirty: &mut Dirty) {
        while self.client_count > limits.clients_max {
            let service = self.largest(&self.client_counts);
            if !self.update(&service, |account| account.forget_client(&service, position, rules, dirty)) {
                break;
            }
        }
        while self.weight > limits.outcomes_max {
            let service = self.largest(&self.weights);
            self.update(&service, |account| account.forget_page(&service, rules, dirty));
        }
    }

    /// Of equals, the last.
    fn largest(&self, sizes: &[u32]) -> ServiceName {
        let most = sizes.iter().copied().fold(0, u32::max);
        let index =
            sizes.iter().rposition(|size| *size == most).expect("a table over its limit has an account");
        self.accounts.keys()[index].clone()
    }

    /// Changes one account, and keeps the sums right.
    fn update<T>(&mut self, service: &ServiceName, change: impl FnOnce(&mut Account) -> T) -> T {
        let index = self.index_of(service).unwrap_or_else(|| {
            let index = self.accounts.insert_sorted(service.clone(), Account::new(self.shared_watermark)).0;
            self.weights.insert(index, 0);
            self.client_counts.insert(index, 0);
            index
        });
        self.hint = index;
        let account = &mut self.accounts[index];
        self.weight -= account.weight();
        self.client_count -= account.client_count();
        let result = change(account);
        self.weight += account.weight();
        self.client_count += account.client_count();
        (self.weights[index], self.client_counts[index]) =
            (account.weight() as u32, account.client_count() as u32);
        result
    }

    /// Call it after any change of the accounts that is not an [update](Self::update).
    fn recount(&mut self) {
        (self.weights, self.client_counts) = self
            .accounts
            .values()
            .map(|account| (account.weight() as u32, account.client_count() as u32))
            .unzip();
        self.weight = self.accounts.values().map(Account::weight).sum();
        self.client_count = self.accounts.values().map(Account::client_count).sum();
    }

    /// Call it before these rows are stored.
    pub fn seal_pages(&mut self, dirty: &Dirty) {
        self.unsealed_count = 0;
        for row in dirty.iter() {
            if let Row::Page(service, client, page) = row
                && let Some(account) = self.accounts.get_mut(service)
            {
                account.seal((*client, *page));
            }
        }
    }

    pub fn rows(&self) -> impl Iterator<Item = Row> {
        let shared_watermark = (self.shared_watermark > 0).then_some(Row::SharedWatermark);
        self.accounts.iter().flat_map(|(service, account)| account.rows(service)).chain(shared_watermark)
    }

    pub fn row(&self, service: &ServiceName, row: &Row) -> Option<Bytes> {
        self.accounts.get(service)?.row(row)
    }

    pub fn load(&mut self, service: &ServiceName, row: &Row, value: &[u8]) -> Result<(), Malformed> {
        if let Row::Client(_, client) = row {
            self.count_birth(client.issued_at);
        }
        self.update(service, |account| account.load(row, value))
    }
}
