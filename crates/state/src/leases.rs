//! The table of leases, and of the keys that go with them.
//!
//! A lease is a key that nobody else can acquire. Its token is the position of the entry that acquired the key, so a
//! later holder always has a higher one. A lease in this table is in one of two states:
//!
//! - *Held.* It can be renewed, and named in appends.
//! - *Revoked.* It was ended behind its holder's back, so the holder may still be acting. It can no longer be renewed or
//!   named, but its key stays reserved until it runs out, or until the holder is known to have stopped.
//!
//! No clock appears here: replicas propose expiry, and the log puts that proposal before or after each renewal and
//! each fenced write. `machine/leasing.rs` has the rules that move a lease between the states.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::limits::LEASE_TTL_MS_MAX;
use crate::rows::{self, Dirty, Row};
use crate::{Malformed, Payer, ServiceName};

/// After a restore, the holders that the backup knows nothing of are represented by one revoked lease with this token.
/// It reserves every key, and runs out like any other. No entry has this position.
pub const HOLD_BACK_TOKEN: u64 = 0;
/// A hold-back is named by a position. Its stages count above all positions, so that no two stages share a name.
const STAGE_STEP: u64 = 1 << 56;

/// The order of the fields is part of the format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub key: Bytes,
    pub ttl_ms: u64,
    pub renewals: u64,
    /// The count of [`crate::Command::Tick`]s when it was acquired or last renewed.
    pub(crate) renewed_at_tick: u64,
    /// Who acquired it. Release 0.1.0 did not record that.
    pub(crate) service: Option<ServiceName>,
    /// See [`crate::Operation::Acquire`].
    pub(crate) guarded: bool,
    pub(crate) state: State,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum State {
    #[default]
    Held,
    /// `payer` is still charged for one leased key. Otherwise a service could fill the table with leases that it revokes.
    Revoked { payer: Option<Payer> },
}

impl Lease {
    /// False if it has been revoked, and only reserves its key.
    pub fn is_held(&self) -> bool {
        self.state == State::Held
    }

    /// A row of release 0.1.0 ends after `renewals`. The default of each later field is encoded as one zero byte.
    pub(crate) fn decode(row: &[u8]) -> Result<Self, Malformed> {
        rows::decode(row).or_else(|_| rows::decode(&[row, &[0; 4]].concat()))
    }
}

/// What the log knows of time. It is one row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LeaseClock {
    /// How many [`crate::Command::Tick`]s have taken effect.
    pub ticks: u64,
    /// That count when this history began. The previous history may have renewed any lease since, unknown to us.
    history_began_at_tick: u64,
    /// The longest time to live that was ever granted.
    longest_ttl_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Leases {
    pub clock: LeaseClock,
    /// The time for which the hold-back has lasted before its present stage. `None` if it has only one stage, or is over.
    pub hold_back_served_ms: Option<u64>,
    by_token: BTreeMap<u64, Lease>,
    /// The keys of the revoked leases. A key has one lease at most, held or revoked.
    reserved: BTreeSet<Bytes>,
    /// The lease of each leased key, a held lease's own key included.
    tokens: BTreeMap<Bytes, u64>,
    /// The same pairs, by lease.
    keys: BTreeSet<(u64, Bytes)>,
    key_bytes: usize,
}

impl Leases {
    /// Held or revoked.
    pub fn get(&self, token: u64) -> Option<&Lease> {
        self.by_token.get(&token)
    }

    pub fn held(&self, token: u64) -> Option<&Lease> {
        self.get(token).filter(|lease| lease.is_held())
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &Lease)> {
        self.by_token.iter().map(|(token, lease)| (*token, lease))
    }

    /// How many keys will be deleted when their leases end.
    pub fn key_count(&self) -> usize {
        self.tokens.len()
    }

    pub fn key_bytes(&self) -> usize {
        self.key_bytes
    }

    /// What counts against [`crate::Limits::leased_keys_max`].
    pub fn size(&self) -> usize {
        self.tokens.len() + self.reserved.len()
    }

    /// The lease whose end deletes this key.
    pub fn token_of(&self, key: &[u8]) -> Option<u64> {
        self.tokens.get(key).copied()
    }

    /// Whether this lease is held, and was acquired on this key.
    pub fn is_held_on(&self, token: u64, key: &[u8]) -> bool {
        self.held(token).is_some_and(|lease| lease.key == key)
    }

    pub fn is_reserved(&self, key: &[u8]) -> bool {
        self.reserved.contains(key)
    }

    /// Leases of release 0.1.0 have left no mark on the clock's row, so those that remain are looked at too.
    pub fn longest_ttl_ms(&self) -> u64 {
        self.by_token.values().map(|lease| lease.ttl_ms).fold(self.clock.longest_ttl_ms, u64::max)
    }

    /// The whole ticks since the lease's last renewal. The first tick after it does not count, since it began earlier.
    pub fn age_in_ticks(&self, lease: &Lease) -> u64 {
        let since = lease.renewed_at_tick.max(self.clock.history_began_at_tick);
        self.clock.ticks.saturating_sub(since).saturating_sub(1)
    }

    pub fn tick(&mut self, dirty: &mut Dirty) {
        self.clock.ticks += 1;
        dirty.insert(Row::LeaseClock);
    }

    pub fn remember_ttl(&mut self, ttl_ms: u64, dirty: &mut Dirty) {
        if ttl_ms > self.clock.longest_ttl_ms {
            self.clock.longest_ttl_ms = ttl_ms;
            dirty.insert(Row::LeaseClock);
        }
    }

    /// Reserves every key for this long, and starts the time of every lease again. `name` must differ from that of
    /// each earlier hold-back, so that a late expiry of one of those is void.
    pub fn hold_back(&mut self, ttl_ms: u64, has_stages: bool, name: u64, dirty: &mut Dirty) {
        if std::mem::replace(&mut self.clock.history_began_at_tick, self.clock.ticks) != self.clock.ticks {
            dirty.insert(Row::LeaseClock);
        }
        self.remove(HOLD_BACK_TOKEN, dirty);
        if ttl_ms > 0 {
            self.begin_stage(ttl_ms, name, has_stages.then_some(0), dirty);
        }
    }

    /// Each later stage of a hold-back lasts a quarter of the time so far, until the longest possible lease has run out.
    pub fn end_stage(&mut self, dirty: &mut Dirty) {
        let Some(Lease { ttl_ms, renewals, .. }) = self.get(HOLD_BACK_TOKEN).cloned() else { return };
        let served_ms = self.hold_back_served_ms.map(|ms| ms + ttl_ms).filter(|ms| *ms < LEASE_TTL_MS_MAX);
        self.remove(HOLD_BACK_TOKEN, dirty);
        if let Some(ms) = served_ms {
            self.begin_stage(ms / 4, renewals.wrapping_add(STAGE_STEP), served_ms, dirty);
        }
    }

    fn begin_stage(&mut self, ttl_ms: u64, name: u64, served_ms: Option<u64>, dirty: &mut Dirty) {
        let state = State::Revoked { payer: None };
        self.start(HOLD_BACK_TOKEN, Lease { ttl_ms, renewals: name, state, ..Lease::default() }, dirty);
        self.hold_back_served_ms = served_ms;
        dirty.insert(Row::HoldBackServed);
    }

    /// For how long after the history began a lease with this time to live is refused, unless it may be granted now.
    /// The first stage refuses all. The later ones refuse a lease until an old one of the same length must have run out.
    pub fn held_back_ms(&self, ttl_ms: u64) -> Option<u64> {
        let stage_ms = self.get(HOLD_BACK_TOKEN)?.ttl_ms;
        match self.hold_back_served_ms {
            None => Some(stage_ms),
            Some(served_ms) => (ttl_ms > served_ms).then_some(ttl_ms.max(served_ms + stage_ms)),
        }
    }

    /// The caller then writes the lease's own key, tied to it.
    pub fn start(&mut self, token: u64, lease: Lease, dirty: &mut Dirty) {
        let key = Bytes::copy_from_slice(&lease.key);
        self.load_lease(token, Lease { key, renewed_at_tick: self.clock.ticks, ..lease });
        dirty.insert(Row::Lease(token));
    }

    pub fn renew(&mut self, token: u64, dirty: &mut Dirty) {
        if let Some(lease) = self.by_token.get_mut(&token) {
            lease.renewals += 1;
            lease.renewed_at_tick = self.clock.ticks;
            dirty.insert(Row::Lease(token));
        }
    }

    /// Its count of renewals stays, so the replicas' timers for it run on.
    pub fn revoke(&mut self, token: u64, payer: Option<Payer>, dirty: &mut Dirty) {
        if let Some(lease) = self.by_token.get_mut(&token) {
            lease.state = State::Revoked { payer };
            self.reserved.insert(lease.key.clone());
            dirty.insert(Row::Lease(token));
        }
    }

    pub fn remove(&mut self, token: u64, dirty: &mut Dirty) {
        if let Some(lease) = self.by_token.remove(&token) {
            self.reserved.remove(&lease.key);
            dirty.insert(Row::Lease(token));
        }
        if token == HOLD_BACK_TOKEN && self.hold_back_served_ms.take().is_some() {
            dirty.insert(Row::HoldBackServed);
        }
    }

    pub fn tie(&mut self, key: &[u8], token: u64, dirty: &mut Dirty) {
        // A copy, because a slice would keep its whole batch in memory for as long as the lease.
        let key = Bytes::copy_from_slice(key);
        dirty.insert(Row::LeasedKey(key.clone()));
        self.load_key(key, token);
    }

    pub fn untie(&mut self, key: &[u8], dirty: &mut Dirty) {
        if let Some((key, token)) = self.tokens.remove_entry(key) {
            self.keys.remove(&(token, key.clone()));
            self.key_bytes -= key.len();
            dirty.insert(Row::LeasedKey(key));
        }
    }

    pub fn keys_of(&self, token: u64) -> Vec<Bytes> {
        let from = self.keys.range((token, Bytes::new())..);
        from.take_while(|(owner, _)| *owner == token).map(|(_, key)| key.clone()).collect()
    }

    pub fn rows(&self) -> impl Iterator<Item = Row> {
        let leases = self.by_token.keys().copied().map(Row::Lease);
        let keys = self.tokens.keys().cloned().map(Row::LeasedKey);
        let served = self.hold_back_served_ms.map(|_| Row::HoldBackServed);
        leases.chain(keys).chain(self.clock_row().map(|_| Row::LeaseClock)).chain(served)
    }

    pub fn key_row(&self, key: &[u8]) -> Option<Bytes> {
        self.tokens.get(key).map(rows::encode)
    }

    pub fn clock_row(&self) -> Option<Bytes> {
        (self.clock != LeaseClock::default()).then(|| rows::encode(&self.clock))
    }

    /// A lease and its key share their bytes, whichever comes first.
    pub fn load_lease(&mut self, token: u64, mut lease: Lease) {
        if let Some((key, _)) = self.tokens.get_key_value(&lease.key) {
            lease.key = key.clone();
        }
        if !lease.is_held() && token != HOLD_BACK_TOKEN {
            self.reserved.insert(lease.key.clone());
        }
        self.by_token.insert(token, lease);
    }

    pub fn load_key(&mut self, key: Bytes, token: u64) {
        let key = self.get(token).filter(|lease| lease.key == key).map_or(key, |lease| lease.key.clone());
        self.key_bytes += key.len();
        self.keys.insert((token, key.clone()));
        self.tokens.insert(key, token);
    }
}
