//! The request-ID table: each request takes effect at most once, in bounded memory.
//!
//! A copy of a request can be decided any time later, so no window of time is long enough, and
//! there are too many requests to remember them all. The table therefore forgets, but always knows
//! what it *may* have forgotten, and refuses that:
//!
//! - Forgetting outcomes raises their client's *floor* to their highest sequence number.
//! - Forgetting a client raises its service's *horizon* past the position in its identity.
//!
//! An ID that is not in the table is new only if it is above both. What is forgotten first is the
//! least recently written of the service that holds the most, so a flood costs only its own service.

mod account;

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use self::account::Account;
use crate::rows::{Dirty, Row};
use crate::{Limits, Malformed, Outcome, ServiceName};

/// A client makes up its own identity, without a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClientId {
    /// A position that the log had reached: the more recent, the longer the identity can wait
    /// before its first request.
    pub issued_at: u64,
    pub nonce: u64,
}

/// A client's requests may be applied in any order, and need not use every sequence number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId {
    pub client: ClientId,
    pub sequence: u64,
}

/// Equal for two commands just when they are copies of one request.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestKey {
    pub service: ServiceName,
    pub id: RequestId,
    /// A hash of the content.
    pub fingerprint: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Requests {
    accounts: BTreeMap<ServiceName, Account>,
    /// Counts recorded outcomes, to tell which was written last.
    pub clock: u64,
    /// The sums over all accounts.
    weight: usize,
    client_count: usize,
}

impl Requests {
    /// The outcome of any further copy of this request, or `None` if it is new.
    pub fn recall(&self, request: &RequestKey) -> Option<Outcome> {
        self.accounts.get(&request.service)?.recall(request)
    }

    /// Why a new request cannot be applied, if it cannot. `position` is the log's last.
    pub fn obstacle(&self, request: &RequestKey, after: Option<u64>, position: u64) -> Option<Outcome> {
        // Forgetting an identity from the future would put the horizon beyond all honest ones.
        if request.id.client.issued_at > position {
            return Some(Outcome::Early);
        }
        let predecessor = RequestId { sequence: after?, ..request.id };
        self.accounts
            .get(&request.service)
            .map_or(Some(Outcome::Early), |account| account.awaits(predecessor))
    }

    pub fn record(&mut self, request: &RequestKey, outcome: Outcome, dirty: &mut Dirty) {
        self.clock += 1;
        let clock = self.clock;
        self.update(&request.service, |account| account.record(request, outcome, clock, dirty));
    }

    /// Whether there is room for a request that will write nothing.
    ///
    /// A client whose identity carries the log's last position cannot be forgotten: the horizon
    /// would pass the log's end, nobody could make a valid identity, and so the log would never move
    /// again. While that blocks the table, only requests that move the log may add a client.
    pub fn has_room(&self, request: &RequestKey, limits: &Limits) -> bool {
        self.client_count <= limits.clients_max
            || self.accounts.get(&request.service).is_some_and(|account| account.knows(request.id.client))
    }

    /// Forgets until the table is within its limits.
    pub fn trim(&mut self, limits: &Limits, position: u64, dirty: &mut Dirty) {
        while self.client_count > limits.clients_max {
            let service = self.largest(Account::client_count);
            if !self.update(&service, |account| account.forget_client(&service, position, dirty)) {
                break;
            }
        }
        while self.weight > limits.outcomes_max {
            let service = self.largest(Account::weight);
            self.update(&service, |account| account.forget_page(&service, dirty));
        }
    }

    fn largest(&self, size: fn(&Account) -> usize) -> ServiceName {
        let largest = self.accounts.iter().max_by_key(|(_, account)| size(account));
        largest.expect("a table over its limit has an account").0.clone()
    }

    /// Changes one account, and keeps the sums right.
    fn update<T>(&mut self, service: &ServiceName, change: impl FnOnce(&mut Account) -> T) -> T {
        let account = self.accounts.entry(service.clone()).or_default();
        self.weight -= account.weight();
        self.client_count -= account.client_count();
        let result = change(account);
        self.weight += account.weight();
        self.client_count += account.client_count();
        result
    }

    pub fn rows(&self) -> impl Iterator<Item = Row> {
        self.accounts.iter().flat_map(|(service, account)| account.rows(service))
    }

    pub fn row(&self, service: &ServiceName, row: &Row) -> Option<Bytes> {
        self.accounts.get(service)?.row(row)
    }

    pub fn load(&mut self, service: &ServiceName, row: &Row, value: &[u8]) -> Result<(), Malformed> {
        self.update(service, |account| account.load(row, value))
    }
}
