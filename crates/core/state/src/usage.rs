//! What each service holds, counted exactly.
//!
//! A key is charged to the service that wrote its latest value. There are too many keys to keep in
//! memory, so the ledger stores the [`Charge`] with the entry, and hands it back when the key is
//! overwritten or deleted. The charge is then refunded, whoever made that later write.
//!
//! Invariant: a service's usage is the sum over the keys whose latest entry names it as payer, and over the
//! granted and the revoked leases that do, and the streams that it owns.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use bytes::Bytes;

use crate::Write;
use crate::payer::Payer;
use crate::rights::ByService;
use crate::rows::{self, Dirty, Row};
use crate::{Amounts, ServiceName, rights};

/// Roughly what a key takes on disk beyond its name and value, so that empty values are not free.
const KEY_OVERHEAD_BYTES: usize = quorumline_version::same_at_every_version!(constants.key_overhead_bytes);

/// Who pays for a key's latest entry, and for how many bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Charge {
    pub payer: Payer,
    pub bytes: u32,
}

impl Charge {
    /// The live bytes that a key with this value counts for: both their lengths, plus 64.
    #[inline]
    pub fn bytes_of(key: &[u8], value: &[u8]) -> u32 {
        (key.len() + value.len() + KEY_OVERHEAD_BYTES) as u32
    }
}

/// What a granted lease takes, and a revoked one while it reserves its key.
pub(crate) const RESERVATION: Amounts = Amounts([0, 1, 0, 0]);

/// What one key takes of each resource.
#[inline]
pub(crate) fn cost(key: &[u8], bytes: u32, is_leased: bool) -> Amounts {
    Amounts([bytes.into(), is_leased.into(), rights::is_rights_key(key).into(), 0])
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Usage {
    /// Only the services that hold something.
    payers: ByService<Payer>,
    held: BTreeMap<Payer, (ServiceName, Amounts)>,
    total: Amounts,
}

impl Usage {
    pub fn total(&self) -> Amounts {
        self.total
    }

    pub fn payer(&self, service: &ServiceName) -> Option<Payer> {
        self.payers.get(service).copied()
    }

    pub fn service(&self, payer: Payer) -> Option<&ServiceName> {
        self.held.get(&payer).map(|(service, _)| service)
    }

    pub fn of(&self, service: &ServiceName) -> Amounts {
        self.payer(service).map_or_else(Amounts::default, |payer| self.held[&payer].1)
    }

    pub fn services(&self) -> impl ExactSizeIterator<Item = &ServiceName> {
        self.payers.keys()
    }

    pub fn charge(&mut self, service: &ServiceName, cost: Amounts, dirty: &mut Dirty) -> Payer {
        let payer = self.payer(service).unwrap_or_else(|| self.enrol(service));
        self.held.get_mut(&payer).expect("a payer has a row").1.add(cost);
        self.total.add(cost);
        dirty.insert(Row::Usage(payer));
        payer
    }

    pub fn refund(&mut self, payer: Payer, cost: Amounts, dirty: &mut Dirty) {
        let (service, held) = self.held.get_mut(&payer).expect("a live key's payer has a row");
        held.subtract(cost);
        self.total.subtract(cost);
        if *held == Amounts::default() {
            self.payers.shift_remove(service);
            self.held.remove(&payer);
        }
        dirty.insert(Row::Usage(payer));
    }

    /// Gives the service the lowest number that is free.
    fn enrol(&mut self, service: &ServiceName) -> Payer {
        let taken = self.held.keys().zip(1..).take_while(|(payer, number)| payer.0.get() == *number).count();
        let payer = Payer(NonZeroU32::MIN.saturating_add(taken as u32));
        self.load(payer, (service.clone(), Amounts::default()));
        payer
    }

    pub fn rows(&self) -> impl Iterator<Item = Row> {
        self.held.keys().copied().map(Row::Usage)
    }

    pub fn row(&self, payer: Payer) -> Option<Bytes> {
        self.held.get(&payer).map(rows::encode)
    }

    pub fn load(&mut self, payer: Payer, (service, held): (ServiceName, Amounts)) {
        self.total.add(held);
        self.payers.insert_sorted(service.clone(), payer);
        self.held.insert(payer, (service, held));
    }
}

/// Deletes and entries without a key leave nothing live, and cost nothing.
pub(crate) fn cost_of(write: &Write) -> Amounts {
    match (&write.key, &write.value) {
        (Some(key), Some(value)) => cost(key, Charge::bytes_of(key, value), write.lease.is_some()),
        _ => Amounts::default(),
    }
}
