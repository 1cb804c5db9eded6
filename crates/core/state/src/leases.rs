//! The table of leases, and of the keys that go with them.
//!
//! | kind | begins | named by |
//! |---|---|---|
//! | A lock | By acquiring an absent key, which nobody else can then acquire | Its token: that entry's position, so a later holder's is higher |
//! | A key's time to live | With a put | Likewise |
//! | A granted lease | Without a key | An ID |
//! | A place in a lock's queue | With a claim | The waiter's ID, which no granted lease has |
//!
//! A lock can be *revoked*: it was ended behind its holder's back, so the holder may still be acting. It can no longer be
//! renewed or named, but its key stays reserved until it runs out, or until the holder is known to have stopped.
//!
//! No clock appears here: replicas propose expiry, and the log puts that proposal before or after each renewal and
//! each fenced write. `machine/leasing.rs` has the rules that move a lease between the states.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::LeaseId::{self, Granted, Token};
use crate::limits::{LEASE_OVERHEAD_BYTES, LEASE_TABLE_BYTES_MAX, LEASE_TICK_MS, LEASE_TTL_MS_MAX};
use crate::queues::{Place, Queues};
use crate::rows::{self, Dirty, Row};
use crate::{Limits, Malformed, Payer, Reading, ServiceName, Stopwatch};

/// The token of one revoked lease that, after a restore, stands for all the holders that the backup does not know of.
/// It reserves every key, and runs out like any other. No entry has this position.
pub const HOLD_BACK_TOKEN: u64 = 0;
/// The distance between the IDs of a hold-back's stages. The first ID is a position, and this exceeds every position,
/// so no two stages share an ID.
const STAGE_STEP: u64 = 1 << 56;

/// The order of the fields is part of the format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// Empty for a granted lease.
    pub key: Bytes,
    pub ttl_ms: u64,
    /// Changes with each renewal. A granted lease uses [`Renewal::serial`], because its ID may be granted again.
    pub renewals: u64,
    /// The count of [`crate::Command::Tick`]s when it was acquired or last renewed.
    pub(crate) renewed_at_tick: u64,
    /// Who acquired it. Release 0.1.0 did not record that.
    pub(crate) service: Option<ServiceName>,
    /// See [`crate::Operation::Acquire`].
    pub(crate) guarded: bool,
    pub(crate) state: State,
    pub(crate) renewal: Renewal,
    /// The stopwatch's first reading from after the renewal. It follows the other fields in the row, if there is one.
    #[serde(skip)]
    pub(crate) timed_from_ms: Option<NonZeroU64>,
}

/// When a lease began or was last renewed. It has zeros if that was before the log had revisions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Renewal {
    /// Rises from each request to the next.
    pub serial: u64,
    /// The log's time, or 0 if the lease may have passed on in another history.
    pub time_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum State {
    /// A lock that is held.
    #[default]
    Held,
    /// `payer` is still charged for one leased key. Otherwise a service could fill the table with leases that it revokes.
    Revoked { payer: Option<Payer> },
    /// A key's time to live.
    Expiring,
    /// `payer` is charged for one leased key, beyond those that are tied to it.
    Granted { payer: Payer },
    /// A place in the queue for the lease's key.
    Waiting(Box<Place>),
    /// A lock that a waiter holds. If a release handed it over, it has the `ticket` of the waiter's last claim until its first renewal.
    Claimed { waiter: u64, ticket: Option<u64> },
}

impl Lease {
    /// False for a waiter's place, and for a lock that has been revoked and only reserves its key.
    pub fn is_held(&self) -> bool {
        !self.is_revoked() && !self.is_waiter()
    }

    fn is_revoked(&self) -> bool {
        matches!(self.state, State::Revoked { .. })
    }

    pub fn is_waiter(&self) -> bool {
        matches!(self.state, State::Waiting(_))
    }

    pub fn is_lock(&self) -> bool {
        matches!(self.state, State::Held | State::Claimed { .. } | State::Revoked { .. })
    }

    /// The service that began it, unless release 0.1.0 did not record that.
    pub fn owner(&self) -> Option<&ServiceName> {
        self.service.as_ref()
    }

    /// Whether its time starts again with a new history, since a holder may have renewed it in the old one and still be acting.
    /// A key's time to live excludes nobody, and a lease that outlasts the longest lock is not taken for one.
    fn may_guard_a_lock(&self) -> bool {
        self.state != State::Expiring && self.ttl_ms <= LEASE_TTL_MS_MAX
    }

    pub(crate) fn encode(&self) -> Bytes {
        rows::encode_with(self, &self.timed_from_ms)
    }

    /// A row of release 0.1.0 ends after `renewals`, and a later one after `state`. Each number that they lack is one zero byte.
    pub(crate) fn decode(row: &[u8]) -> Result<Self, Malformed> {
        let padded = |zeros| rows::decode(&[row, &[0; 6][..zeros]].concat());
        let whole = rows::decode_with(row).map(|(lease, timed_from_ms)| Self { timed_from_ms, ..lease });
        whole.or_else(|_| padded(2)).or_else(|_| padded(6))
    }
}

/// What the log knows of time. It is one row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LeaseClock {
    /// How many [`crate::Command::Tick`]s have taken effect.
    pub ticks: u64,
    /// The value of `ticks` when this history began. The previous history may have renewed any lease since then.
    history_began_at_tick: u64,
    /// The longest time to live that was ever granted to a lock.
    pub longest_ttl_ms: u64,
    /// The same for a lease without a key. This and the next follow the other fields in the row, unless both are 0.
    #[serde(skip)]
    pub longest_granted_ttl_ms: u64,
    #[serde(skip)]
    pub stopwatch: Stopwatch,
}

impl LeaseClock {
    pub fn decode(row: &[u8]) -> Result<Self, Malformed> {
        let (clock, (longest_granted_ttl_ms, stopwatch)) = rows::decode_with(row)?;
        Ok(Self { longest_granted_ttl_ms, stopwatch, ..clock })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Leases {
    pub clock: LeaseClock,
    /// The time for which the hold-back has lasted before its present stage. `None` if it has only one stage, or is over.
    pub hold_back_served_ms: Option<u64>,
    by_id: BTreeMap<LeaseId, Lease>,
    /// The same leases, by [`Renewal::serial`].
    by_renewal: BTreeSet<(u64, LeaseId)>,
    granted_count: usize,
    /// The keys of the revoked locks. A key has one lock at most, held or revoked.
    reserved: BTreeSet<Bytes>,
    reserved_bytes: usize,
    /// The lease of each leased key, a lease's own key included.
    ties: BTreeMap<Bytes, LeaseId>,
    /// The same pairs, by lease.
    keys: BTreeSet<(LeaseId, Bytes)>,
    key_bytes: usize,
    queues: Queues,
    /// The places that are called, and the locks that still have a ticket, by their waiters' IDs.
    news: BTreeSet<(u64, LeaseId)>,
}

const HOLD_BACK: LeaseId = Token(HOLD_BACK_TOKEN);

fn row_of(id: LeaseId) -> Row {
    match id {
        Token(token) => Row::Lease(token),
        Granted(id) => Row::GrantedLease(id),
    }
}

impl Leases {
    /// Held or revoked.
    pub fn get(&self, id: LeaseId) -> Option<&Lease> {
        self.by_id.get(&id)
    }

    pub fn held(&self, id: LeaseId) -> Option<&Lease> {
        self.get(id).filter(|lease| lease.is_held())
    }

    /// In order, from this one on.
    pub fn from(&self, first: LeaseId) -> impl Iterator<Item = (LeaseId, &Lease)> {
        self.by_id.range(first..).map(|(id, lease)| (*id, lease))
    }

    pub fn with_tokens(&self) -> impl Iterator<Item = (u64, &Lease)> {
        self.from(HOLD_BACK).map_while(|(id, lease)| match id {
            Token(token) => Some((token, lease)),
            Granted(_) => None,
        })
    }

    /// No request starts the hold-back, so it is always among these.
    pub fn renewed_from(&self, serial: u64) -> impl Iterator<Item = (LeaseId, &Lease)> {
        let renewed = self.by_renewal.range((serial, Token(HOLD_BACK_TOKEN + 1))..).map(|(_, id)| id);
        [&HOLD_BACK].into_iter().chain(renewed).filter_map(|id| Some((*id, self.get(*id)?)))
    }

    pub fn count(&self) -> usize {
        self.by_id.len()
    }

    /// How many keys will be deleted when their leases end.
    pub fn key_count(&self) -> usize {
        self.ties.len()
    }

    pub fn key_bytes(&self) -> usize {
        self.key_bytes
    }

    /// Whether so many more items fit, whose keys have so many bytes in all.
    pub fn has_room(&self, count: usize, key_bytes: usize, limits: &Limits) -> bool {
        let (count, bytes) = self.size_with(count as isize, key_bytes as isize);
        count <= limits.leased_keys_max && bytes <= LEASE_TABLE_BYTES_MAX
    }

    /// The same, but a table that is too full may stay so or shrink.
    pub fn may_grow(&self, count: isize, key_bytes: isize, limits: &Limits) -> bool {
        let (before, (count, bytes)) = (self.size_with(0, 0), self.size_with(count, key_bytes));
        count <= limits.leased_keys_max.max(before.0) && bytes <= LEASE_TABLE_BYTES_MAX.max(before.1)
    }

    /// The table's items and bytes after such a change.
    fn size_with(&self, count: isize, key_bytes: isize) -> (usize, usize) {
        let count = (self.ties.len() + self.reserved.len() + self.granted_count).saturating_add_signed(count);
        let key_bytes =
            (self.key_bytes + self.reserved_bytes + self.queues.size().1).saturating_add_signed(key_bytes);
        (count, key_bytes + count * LEASE_OVERHEAD_BYTES)
    }

    /// The lease whose end deletes this key.
    pub fn lease_of(&self, key: &[u8]) -> Option<LeaseId> {
        self.ties.get(key).copied()
    }

    /// The lease, if it is held and began with an entry of this key.
    pub fn held_on(&self, id: LeaseId, key: &[u8]) -> Option<&Lease> {
        self.held(id).filter(|lease| lease.key == key)
    }

    pub fn is_lock_on(&self, id: LeaseId, key: &[u8]) -> bool {
        self.held_on(id, key).is_some_and(Lease::is_lock)
    }

    pub fn is_reserved(&self, key: &[u8]) -> bool {
        self.reserved.contains(key)
    }

    pub fn queues(&self) -> &Queues {
        &self.queues
    }

    pub fn place(&self, waiter: u64) -> Option<(&Lease, &Place)> {
        let lease = self.get(Granted(waiter))?;
        if let State::Waiting(place) = &lease.state { Some((lease, place)) } else { None }
    }

    /// The leases whose waiters should be woken, in order of the waiters' IDs from this one on.
    pub fn with_news(&self, first: u64) -> impl Iterator<Item = (LeaseId, &Lease)> {
        self.news.range((first, HOLD_BACK)..).map(|(_, id)| (*id, &self.by_id[id]))
    }

    /// Has the first waiter for this key woken, if there is one.
    pub fn call_first(&mut self, key: &Bytes, dirty: &mut Dirty) {
        if let Some(id @ Granted(waiter)) = self.queues.first(key).map(Granted)
            && let Some(Lease { state: State::Waiting(place), .. }) = self.by_id.get_mut(&id)
        {
            place.is_called = true;
            self.news.insert((waiter, id));
            dirty.insert(row_of(id));
        }
    }

    /// Drops the values that the places in this key's queue keep, or those in all queues.
    pub fn forget_values(&mut self, key: Option<&Bytes>, dirty: &mut Dirty) {
        for waiter in self.queues.waiters(key) {
            if let Some(Lease { key, state: State::Waiting(place), .. }) =
                self.by_id.get_mut(&Granted(waiter))
            {
                self.queues.remove(key, waiter, place);
                dirty.extend(place.value.take().map(|_| Row::GrantedLease(waiter)));
                self.queues.insert(key, waiter, place);
            }
        }
    }

    /// Leases of release 0.1.0 have left no mark on the clock's row, so those that remain are looked at too.
    /// So is the first stage of a hold-back, which may be an operator's choice. A later stage is the length of no lease.
    pub fn longest_ttl_ms(&self, has_new_rules: bool) -> u64 {
        let skips_stage = has_new_rules && self.is_past_first_stage();
        let locks = self
            .with_tokens()
            .filter(|(token, lease)| lease.is_lock() && !(*token == HOLD_BACK_TOKEN && skips_stage));
        locks.map(|(_, lease)| lease.ttl_ms).fold(self.clock.longest_ttl_ms, u64::max)
    }

    fn is_past_first_stage(&self) -> bool {
        self.hold_back_served_ms.is_some_and(|ms| ms > 0)
    }

    /// The whole ticks since the lease's last renewal. The first tick after it does not count, since it began earlier.
    pub fn age_in_ticks(&self, lease: &Lease) -> u64 {
        let restarted_at = if lease.may_guard_a_lock() { self.clock.history_began_at_tick } else { 0 };
        self.clock.ticks.saturating_sub(lease.renewed_at_tick.max(restarted_at)).saturating_sub(1)
    }

    /// No request starts the hold-back, so no cursor shows that a reading came after it. Only ticks age it.
    pub fn take_reading(&mut self, reading: Reading, dirty: &mut Dirty) {
        let Some(next) = self.clock.stopwatch.after(reading) else { return };
        let newly_timed = (self.clock.stopwatch.cursor, HOLD_BACK)..(next.cursor, HOLD_BACK);
        for (_, id) in self.by_renewal.range(newly_timed).filter(|(_, id)| *id != HOLD_BACK) {
            let lease = self.by_id.get_mut(id).expect("an indexed lease exists");
            lease.timed_from_ms = lease.timed_from_ms.or(NonZeroU64::new(next.ms));
            dirty.insert(row_of(*id));
        }
        self.clock.stopwatch = next;
        dirty.insert(Row::LeaseClock);
    }

    /// Has the next run time afresh the leases that may guard locks. The readings that are under way become void.
    fn time_afresh(&mut self, dirty: &mut Dirty) {
        for (id, lease) in self.by_id.iter_mut().filter(|(_, lease)| lease.may_guard_a_lock()) {
            dirty.extend(lease.timed_from_ms.take().map(|_| row_of(*id)));
        }
        if let ms @ 1.. = self.clock.stopwatch.ms {
            self.clock.stopwatch = Stopwatch { ms: ms.saturating_add(1), ..Stopwatch::default() };
            dirty.insert(Row::LeaseClock);
        }
    }

    /// Forgets when the leases were last confirmed. That of a guarded lock decides nothing.
    pub fn doubt(&mut self, dirty: &mut Dirty) {
        for (id, lease) in &mut self.by_id {
            if lease.is_held() && !lease.guarded && lease.state != State::Expiring {
                lease.renewal.time_ms = 0;
                dirty.insert(row_of(*id));
            }
        }
    }

    /// A lease's age as far as it is known without the stopwatch. Ticks run slow by up to a half, which adds up to months for a long
    /// lease. So one that outlasts every lock goes by the log's time, unless the ticks show that to have jumped.
    pub fn unmeasured_age_ms(&self, lease: &Lease, now_ms: u64) -> u64 {
        let by_ticks = self.age_in_ticks(lease).saturating_mul(LEASE_TICK_MS);
        let by_calendar = now_ms.saturating_sub(lease.renewal.time_ms);
        let is_plausible = (by_ticks..=by_ticks.saturating_mul(2)).contains(&by_calendar);
        if lease.ttl_ms > LEASE_TTL_MS_MAX && is_plausible { by_calendar } else { by_ticks }
    }

    /// Sets the stopwatch so that it shows the age that each lease has already.
    pub fn start_stopwatch(&mut self, now_ms: u64, dirty: &mut Dirty) {
        let leases = self.from(Token(HOLD_BACK_TOKEN + 1));
        let ages = leases.map(|(id, lease)| (id, self.unmeasured_age_ms(lease, now_ms)));
        let ages = Vec::from_iter(ages.filter(|(_, age_ms)| *age_ms > 0));
        let Some(ms) = ages.iter().map(|(_, age_ms)| age_ms.saturating_add(1)).max() else { return };
        for (id, age_ms) in ages {
            self.by_id.get_mut(&id).expect("it was just seen").timed_from_ms = NonZeroU64::new(ms - age_ms);
            dirty.insert(row_of(id));
        }
        self.clock.stopwatch.ms = ms;
        dirty.insert(Row::LeaseClock);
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

    pub fn remember_granted_ttl(&mut self, ttl_ms: u64, dirty: &mut Dirty) {
        if ttl_ms > self.clock.longest_granted_ttl_ms {
            self.clock.longest_granted_ttl_ms = ttl_ms;
            dirty.insert(Row::LeaseClock);
        }
    }

    /// Reserves every key for this long, and starts the time of every lock again. `name` must differ from that of
    /// each earlier hold-back, so that a late expiry of one of those is void. The first stage is `guarded` if it stops the
    /// renewals of guarded locks too.
    pub fn hold_back(&mut self, ttl_ms: u64, has_stages: bool, guarded: bool, name: u64, dirty: &mut Dirty) {
        if std::mem::replace(&mut self.clock.history_began_at_tick, self.clock.ticks) != self.clock.ticks {
            dirty.insert(Row::LeaseClock);
        }
        self.time_afresh(dirty);
        self.remove(HOLD_BACK, dirty);
        if ttl_ms > 0 {
            let stage = Lease { ttl_ms, renewals: name, guarded, ..Lease::default() };
            self.begin_stage(stage, has_stages.then_some(0), dirty);
        }
    }

    /// Each later stage of a hold-back lasts a quarter of the time so far, until a lease of `ttl_ms_max` has run out.
    pub fn end_stage(&mut self, ttl_ms_max: u64, dirty: &mut Dirty) {
        let Some(Lease { ttl_ms, renewals, .. }) = self.get(HOLD_BACK).cloned() else { return };
        let served_ms = self.hold_back_served_ms.map(|ms| ms + ttl_ms).filter(|ms| *ms < ttl_ms_max);
        self.remove(HOLD_BACK, dirty);
        if let Some(ms) = served_ms {
            let stage =
                Lease { ttl_ms: ms / 4, renewals: renewals.wrapping_add(STAGE_STEP), ..Lease::default() };
            self.begin_stage(stage, served_ms, dirty);
        }
    }

    fn begin_stage(&mut self, stage: Lease, served_ms: Option<u64>, dirty: &mut Dirty) {
        let state = State::Revoked { payer: None };
        self.start(HOLD_BACK, Lease { state, ..stage }, dirty);
        self.hold_back_served_ms = served_ms;
        dirty.insert(Row::HoldBackServed);
    }

    /// For how long after the history began a lease with this time to live is refused, unless it may be granted now.
    /// The first stage refuses all. The later ones refuse a lease until an old one of the same length must have run out.
    pub fn held_back_ms(&self, ttl_ms: u64) -> Option<u64> {
        let stage_ms = self.get(HOLD_BACK)?.ttl_ms;
        match self.hold_back_served_ms {
            None => Some(stage_ms),
            Some(served_ms) => (ttl_ms > served_ms).then_some(ttl_ms.max(served_ms + stage_ms)),
        }
    }

    /// Starts a lease. If the lease has a key of its own, the caller must then write that key, tied to the lease.
    pub fn start(&mut self, id: LeaseId, lease: Lease, dirty: &mut Dirty) {
        let key = Bytes::copy_from_slice(&lease.key);
        self.load_lease(id, Lease { key, renewed_at_tick: self.clock.ticks, ..lease });
        dirty.insert(row_of(id));
    }

    pub fn renew(&mut self, id: LeaseId, renewal: Renewal, dirty: &mut Dirty) {
        if let Some(lease) = self.by_id.get_mut(&id) {
            self.by_renewal.remove(&(lease.renewal.serial, id));
            self.by_renewal.insert((renewal.serial, id));
            lease.renewals = if let Granted(_) = id { renewal.serial } else { lease.renewals + 1 };
            (lease.renewed_at_tick, lease.renewal, lease.timed_from_ms) = (self.clock.ticks, renewal, None);
            if let State::Claimed { waiter, ticket } = &mut lease.state {
                *ticket = None;
                self.news.remove(&(*waiter, id));
            }
            dirty.insert(row_of(id));
        }
    }

    /// Revokes a lock. Its count of renewals is unchanged, so the replicas' expiry timers keep running.
    pub fn revoke(&mut self, id: LeaseId, payer: Option<Payer>, dirty: &mut Dirty) {
        if let Some(lease) = self.by_id.get_mut(&id) {
            if let State::Claimed { waiter, .. } =
                std::mem::replace(&mut lease.state, State::Revoked { payer })
            {
                self.news.remove(&(waiter, id));
            }
            self.reserved_bytes += lease.key.len();
            self.reserved.insert(lease.key.clone());
            dirty.insert(row_of(id));
        }
    }

    pub fn remove(&mut self, id: LeaseId, dirty: &mut Dirty) {
        if let Some(lease) = self.by_id.remove(&id) {
            self.by_renewal.remove(&(lease.renewal.serial, id));
            self.granted_count -= usize::from(matches!(id, Granted(_)));
            if let (Granted(waiter), _) | (_, &State::Claimed { waiter, .. }) = (id, &lease.state) {
                self.news.remove(&(waiter, id));
            }
            if let (Granted(waiter), State::Waiting(place)) = (id, &lease.state) {
                self.queues.remove(&lease.key, waiter, place);
            }
            if lease.is_revoked() {
                self.reserved_bytes -= lease.key.len();
                self.reserved.remove(&lease.key);
            }
            dirty.insert(row_of(id));
        }
        if id == HOLD_BACK && self.hold_back_served_ms.take().is_some() {
            dirty.insert(Row::HoldBackServed);
        }
    }

    pub fn tie(&mut self, key: &[u8], id: LeaseId, dirty: &mut Dirty) {
        // A copy, because a slice would keep its whole batch in memory for as long as the lease.
        let key = Bytes::copy_from_slice(key);
        dirty.insert(Row::LeasedKey(key.clone()));
        self.insert_key(key, id);
    }

    pub fn untie(&mut self, key: &[u8], dirty: &mut Dirty) {
        if let Some((key, id)) = self.ties.remove_entry(key) {
            self.keys.remove(&(id, key.clone()));
            self.key_bytes -= key.len();
            dirty.insert(Row::LeasedKey(key));
        }
    }

    /// In order, from `first` on.
    pub fn keys_of(&self, id: LeaseId, first: Bytes) -> impl Iterator<Item = &Bytes> {
        self.keys.range((id, first)..).take_while(move |(owner, _)| *owner == id).map(|(_, key)| key)
    }

    pub fn rows(&self) -> impl Iterator<Item = Row> {
        let leases = self.by_id.keys().copied().map(row_of);
        let keys = self.ties.keys().cloned().map(Row::LeasedKey);
        let served = self.hold_back_served_ms.map(|_| Row::HoldBackServed);
        leases.chain(keys).chain(self.clock_row().map(|_| Row::LeaseClock)).chain(served)
    }

    /// The lease's token, or 0 and its ID. No key is tied to the token 0.
    pub fn key_row(&self, key: &[u8]) -> Option<Bytes> {
        Some(match self.lease_of(key)? {
            Token(token) => rows::encode(&token),
            Granted(id) => rows::encode(&(0u64, id)),
        })
    }

    pub fn clock_row(&self) -> Option<Bytes> {
        (self.clock != LeaseClock::default()).then(|| {
            rows::encode_with(&self.clock, &(self.clock.longest_granted_ttl_ms, self.clock.stopwatch))
        })
    }

    /// A lease and its key share their bytes, whichever comes first.
    pub fn load_lease(&mut self, id: LeaseId, mut lease: Lease) {
        if let Some((key, _)) = self.ties.get_key_value(&lease.key) {
            lease.key = key.clone();
        }
        match (id, &lease.state) {
            (Granted(waiter), State::Waiting(place)) => {
                self.queues.insert(&lease.key, waiter, place);
                self.news.extend(place.is_called.then_some((waiter, id)));
            }
            (_, State::Claimed { waiter, ticket: Some(_) }) => _ = self.news.insert((*waiter, id)),
            _ => {}
        }
        if lease.is_revoked() && id != HOLD_BACK {
            self.reserved_bytes += lease.key.len();
            self.reserved.insert(lease.key.clone());
        }
        self.granted_count += usize::from(matches!(id, Granted(_)));
        self.by_renewal.insert((lease.renewal.serial, id));
        self.by_id.insert(id, lease);
    }

    /// Undoes the loading of a lease's row or a leased key's, if it has that.
    pub fn unload(&mut self, row: &Row) {
        match row {
            Row::Lease(token) => self.remove(Token(*token), &mut Dirty::default()),
            Row::GrantedLease(id) => self.remove(Granted(*id), &mut Dirty::default()),
            Row::LeasedKey(key) => self.untie(key, &mut Dirty::default()),
            _ => {}
        }
    }

    pub fn load_key(&mut self, key: Bytes, row: &[u8]) -> Result<(), Malformed> {
        let id = match row {
            [0, id @ ..] => Granted(rows::decode(id)?),
            token => Token(rows::decode(token)?),
        };
        self.insert_key(key, id);
        Ok(())
    }

    fn insert_key(&mut self, key: Bytes, id: LeaseId) {
        let key = self.get(id).filter(|lease| lease.key == key).map_or(key, |lease| lease.key.clone());
        self.key_bytes += key.len();
        self.keys.insert((id, key.clone()));
        self.ties.insert(key, id);
    }
}
