//! Keeps a replica within the [`Budget`] of its disk, by two rules.
//!
//! **A replica accepts nothing that its disk cannot hold.** It stops taking batches into its WAL, and slots into its
//! store, at their thresholds of free space. This depends on nothing that a peer says, so no peer or client can make it
//! run out.
//!
//! **A replica admits only what a majority of the disks can hold.** So the first rule stops at most a minority, and the
//! majority always has space left for deletes. `reports` tracks each voter's free space, and `credit` holds the lane to
//! that. Votes and barriers need no credit, so `open` bounds how many can wait for a decision.
//!
//! A replica with less space than the majority falls behind. It stops early, so that it can still vote if a peer fails.
//! After [`SPACE_WAIT_MAX`] it drops the slots that it could not take, and `transfers` catches it up later.
//!
//! **Freeing space must never need space that is gone.** The WAL is written in order, and can be trimmed only after a
//! later record, once the store has advanced. So the space for queued records is reserved, the WAL leaves the store
//! enough for a `replay` or a catch-up, and a lagging store's WAL takes only a share of the disk. One deadlock remains:
//! an emptied peer needs a full replica's vote to regain its own, and the full replica's WAL can be trimmed only once
//! that peer votes. As a last resort the WAL then borrows the workspace of maintenance.

mod claims;
mod credit;
mod inherited;
mod keepers;
mod logs;
mod open;
mod replay;
mod reports;
#[cfg(test)]
mod tests;

use std::time::Duration;

use bytes::Bytes;
use quorumline_agreement::{Agreement, DiskSpace};
use quorumline_budget::{Balance, Budget, FreeSpace, Purpose};
use quorumline_store as store;

use self::claims::Claims;
pub use self::credit::{Credit, Terms, Verdict};
use self::inherited::Inherited;
pub use self::logs::DiskLog;
use self::logs::Log;
use self::open::OpenMax;
use self::replay::Replay;
pub use self::reports::is_space_report;
use self::reports::{Report, Reports, Spending};
use crate::consensus::{Malformed, MemberId, PeerStatus};
use crate::declining::{Declining, Standing};
use crate::limits::{CREDIT_INTERVAL, CREDIT_UNITS_MAX, SPACE_WAIT_MAX, SPILLED_BYTES_BASE, STANDBY_UNITS};

/// How the disks stand, for operators.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SpaceStatus {
    /// This replica takes no more batches, or its store has long waited for space for a slot.
    pub is_out_of_space: bool,
    /// Too few voters have space, so appends that store a value are refused.
    pub are_disks_full: bool,
    /// Too few voters have space even to vote, so linearizable reads are refused too.
    pub are_disks_stalled: bool,
    /// The members whose disks were low when they last reported.
    pub low_disks: Vec<MemberId>,
    /// The last slot that a peer's store has synced, as far as they have reported.
    pub peers_slot: u64,
    /// Each member's last report, our own included. There are none if no disk has a limit.
    pub logs: Vec<DiskLog>,
}

/// What one replica knows of its own disk and of its peers'.
pub struct Space {
    budget: Budget,
    balance: Balance,
    reports: Reports,
    declining: Declining,
    claims: Claims,
    inherited: Inherited,
    replay: Replay,
    /// The space that the WAL leaves to the store.
    kept_bytes: u64,
    /// How many catch-ups have run out of space since the store last advanced.
    failed_catch_ups: u32,
    /// What the log's slots have cost, and what our own commands have, which we may know of before their slots.
    applied: Spending,
    own: Spending,
    /// The last slot that the store has reached, and the last that it reached by a catch-up.
    store_slot: u64,
    copied_slot: u64,
    log: Log,
    /// The last position that the store expects from a peer, and how much of the log it holds after that.
    awaited: (u64, u64),
    credit_due_at: Duration,
    open_max: OpenMax,
    /// What the voter with the least space could still take, should the majority come to need it.
    tightest_bytes: u64,
    /// Whether a majority with free space needs this replica.
    is_needed: bool,
    /// False while the store is empty, when nothing of the WAL can be trimmed.
    has_place: bool,
    /// Whether a peer that we can fetch from has synced a slot that our store has not been given.
    lags: bool,
    /// The store's slot when, while lagging, its WAL had waited too long for space. Until the store advances, the
    /// replica fetches no old slots, and takes only the batches that it needs to vote.
    gave_up_at: Option<u64>,
    /// Whether the WAL may use the workspace, which lasts until no peer is waiting for its vote.
    is_last_resort: bool,
    /// Since when the store's next slot has waited for space, and since when batches have.
    store_waits_since: Option<Duration>,
    wal_waits_since: Option<Duration>,
    /// The applied slot when batches last waited, and since when they have done so with no slot applied in between.
    wal_stuck: Option<(u64, Duration)>,
}

impl Space {
    pub fn new(budget: Budget, store_slot: u64) -> Self {
        let (reports, applied, own) = Default::default();
        Self {
            balance: budget.balance(),
            budget,
            reports,
            declining: Declining::default(),
            claims: Claims::default(),
            inherited: Inherited::default(),
            replay: Replay::default(),
            kept_bytes: 0,
            failed_catch_ups: 0,
            applied,
            own,
            store_slot,
            copied_slot: 0,
            log: Log::default(),
            awaited: (0, 0),
            credit_due_at: Duration::ZERO,
            open_max: OpenMax::default(),
            tightest_bytes: u64::MAX,
            is_needed: true,
            has_place: true,
            lags: false,
            gave_up_at: None,
            is_last_resort: false,
            store_waits_since: None,
            wal_waits_since: None,
            wal_stuck: None,
        }
    }

    pub fn balance(&self) -> &Balance {
        &self.balance
    }

    /// Whether the file system refuses writes now, or has done so since that many refusals had ended.
    pub fn was_refused_since(&self, refusals_ended: u64) -> bool {
        let balance = self.budget.balance();
        balance.is_refusing || balance.refusals_ended != refusals_ended
    }

    pub fn handle_message(
        &mut self,
        now: Duration,
        from: MemberId,
        message: &[u8],
        agreement: &Agreement,
    ) -> Result<(), Malformed> {
        let is_peer = |id| id != agreement.me() && agreement.members().get(id).is_some();
        if !is_peer(from) || agreement.diverged().any(|id| id == from) {
            return Ok(());
        }
        self.reports.handle_message(now, message, agreement.me(), is_peer)
    }

    pub fn handle_applied(&mut self, slot: u64, cost: u64) {
        (self.store_slot, self.failed_catch_ups) = (slot, 0);
        self.applied.add(slot, cost, self.balance.free_space.unit);
    }

    /// The last position of the promised log that our store still expects from a peer, or 0. A disk that is larger than a
    /// majority's retains more than the cluster promises, and its vote must not wait for that surplus.
    pub fn awaited_to(&self, agreement: &Agreement) -> u64 {
        let (position, bytes_after) = self.awaited;
        if position == 0 {
            return position;
        }
        // A voter that has not reported may retain any amount.
        let retains_more = |id| match id == agreement.me() {
            true => self.log.retained_bytes > bytes_after,
            false => (self.reports.last_of_all().find(|report| report.member == id))
                .is_none_or(|report| report.log.retained_bytes > bytes_after),
        };
        let members = agreement.members();
        let is_promised = members.voters().filter(|(id, _)| retains_more(*id)).count() >= members.quorum();
        if is_promised { position } else { 0 }
    }

    pub fn handle_stored(&mut self, store: &store::Status) {
        self.log = Log::of(store);
        self.awaited = (store.awaited_to, store.bytes_after_awaited);
        self.replay.handle_synced(store.durable_slot);
    }

    pub fn handle_restored(&mut self, now: Duration, slot: u64, is_out_of_space: bool) {
        self.declining.handle_restored(now);
        self.failed_catch_ups = if is_out_of_space { self.failed_catch_ups.saturating_add(1) } else { 0 };
        (self.store_slot, self.copied_slot, self.store_waits_since) = (slot, slot, None);
    }

    /// Reads the budget, and says what agreement may take from it.
    /// `owed` is what the slots that the store has been handed will cost.
    pub fn disk_space(
        &mut self,
        now: Duration,
        agreement: &Agreement,
        peers: &[PeerStatus],
        owed: u64,
    ) -> DiskSpace {
        (self.balance, self.has_place) = (self.budget.balance(), agreement.applied().is_known());
        self.budget.set_unsynced(agreement.unsynced_bytes());
        let hears_us = |peer: &PeerStatus| peer.round_trips.iter().any(|(id, _)| *id == agreement.me());
        self.lags =
            peers.iter().any(|peer| !peer.late && hears_us(peer) && agreement.is_store_passed_by(peer.id));
        let replay_bytes = self.space_for_replay(now, agreement, owed);
        self.kept_bytes = replay_bytes.max(self.space_for_catch_up(agreement));
        let is_cramped = self.balance.free_space.spare(Purpose::Administer) == 0 || self.wal_space() == 0;
        self.wal_waits_since = agreement.is_out_of_space().then(|| self.wal_waits_since.unwrap_or(now));
        let [store_has_waited, wal_has_waited] = [self.store_waits_since, self.wal_waits_since]
            .map(|since| since.is_some_and(|since| now >= since + SPACE_WAIT_MAX));
        let is_still_so = self.gave_up_at == Some(self.store_slot)
            && self.balance.wal_bytes + self.balance.free_space.unit >= self.lagging_share();
        self.gave_up_at = (self.lags && (wal_has_waited || is_still_so)).then_some(self.store_slot);
        // After three waits `pay_for_slot` has tried its lowest threshold. A catch-up may still fit, since it skips
        // overwritten values.
        let is_store_stuck =
            self.lags && self.store_waits_since.is_some_and(|since| now >= since + 3 * SPACE_WAIT_MAX);
        let must_catch_up = self.gave_up_at.is_some() || is_store_stuck;
        // Measure the wait per applied slot. Otherwise a small batch that fits would reset it, while the large one that
        // the next slot needs is still refused.
        let slot = agreement.applied().slot();
        self.wal_stuck = match self.wal_waits_since {
            Some(since) => Some((slot, self.wal_stuck.map_or(since, |(_, since)| since))),
            None => self.wal_stuck.filter(|(stuck_at, _)| *stuck_at == slot),
        };
        let is_wal_stuck = self.wal_waits_since.is_some()
            && self.wal_stuck.is_some_and(|(_, since)| now >= since + 3 * SPACE_WAIT_MAX);
        self.is_last_resort = (self.is_last_resort || (is_wal_stuck && self.is_needed))
            && self.has_place
            && agreement.is_peer_waiting_for_vote();
        let Balance { free_space, unpromised_bytes, .. } = self.balance;
        let (batch_threshold, store_threshold) =
            (free_space.threshold(Purpose::Vote), free_space.threshold(Purpose::Apply));
        // As a last resort the WAL may use the space reserved for a catch-up. It never uses the space for applying
        // decided slots, since the other stores may be as full as ours.
        let kept_bytes = if self.is_last_resort { replay_bytes } else { self.kept_bytes };
        let last_threshold =
            batch_threshold.max(store_threshold + open::least_bytes(agreement.members().list.len() as u64));
        let declines_batches = self.declines_batches(now, agreement, peers);
        DiskSpace {
            wal_bytes: match (self.is_last_resort, kept_bytes) {
                (true, 0) => unpromised_bytes.saturating_sub(last_threshold),
                (true, _) => free_space.bytes.saturating_sub(kept_bytes + batch_threshold),
                (false, _) => self.wal_space(),
            },
            // While the store needs nothing, votes may use the workspace. They leave space for the records that free the WAL.
            vote_bytes: match kept_bytes {
                0 => unpromised_bytes.saturating_sub(store_threshold),
                _ => free_space.bytes.saturating_sub(kept_bytes + batch_threshold.midpoint(store_threshold)),
            },
            open_slots_max: self.open_max.slots,
            must_catch_up,
            is_store_stuck,
            is_last_resort: self.is_last_resort,
            slack_bytes: self.slack_bytes(),
            declines_batches,
            is_pressed: must_catch_up
                || declines_batches
                || self.is_last_resort
                || store_has_waited
                || wal_has_waited
                || (is_cramped && agreement.is_behind()),
        }
    }

    /// The WAL may use what the store leaves of its part of the bound: 1.5 retentions and twice the live data.
    fn slack_bytes(&self) -> u64 {
        let bound =
            (self.log.retained_bytes / 2).saturating_mul(3).saturating_add(2 * self.balance.live_bytes);
        bound.saturating_sub(self.balance.installed_bytes).saturating_add(SPILLED_BYTES_BASE)
    }

    fn declines_batches(&mut self, now: Duration, agreement: &Agreement, peers: &[PeerStatus]) -> bool {
        let is_behind = self.lags && agreement.is_behind();
        let standing = Standing {
            is_behind,
            dropped_slot: agreement.dropped_slot(),
            bytes_taken: agreement.lanes().bytes_taken(),
            stored_slot: if is_behind { agreement.stored_slot() } else { 0 },
        };
        let is_responsive = |id| peers.iter().any(|peer| peer.id == id && peer.current && !peer.late);
        let members = agreement.members();
        self.declining.review(now, standing)
            && members.voters().filter(|(id, _)| is_responsive(*id)).count() >= members.quorum()
    }

    /// What the store needs in order to sync every decided slot, which frees the WAL. Undecided batches are left to the
    /// credit that admitted them: until they are decided, refusing others would free nothing.
    fn space_for_replay(&mut self, now: Duration, agreement: &Agreement, owed: u64) -> u64 {
        self.replay.review(agreement, self.balance.free_space.spare(Purpose::CatchUp));
        // Reserve nothing for slots that do not fit and that others have applied: a catch-up will cover them, and
        // meanwhile our votes may need the space.
        let is_passed = || self.lags || self.reports.is_any_beyond(now, agreement.me(), self.store_slot);
        let waiting = if self.is_store_waiting() && is_passed() { 0 } else { self.replay.waiting_cost() };
        self.replay.cost_after_crash().max(owed + waiting)
    }

    /// The space to reserve for a catch-up, which is the only way for a store that is behind to free the WAL. Its size
    /// is unknown, so it gets `(free space + WAL) / 2`, until both an incremental and a full catch-up have failed.
    fn space_for_catch_up(&self, agreement: &Agreement) -> u64 {
        let may_catch_up = self.lags && agreement.is_behind() && self.failed_catch_ups < 2;
        match may_catch_up && self.would_state_fit(agreement.me()) {
            true => self.balance.free_space.bytes.midpoint(self.balance.wal_bytes),
            false => 0,
        }
    }

    fn lagging_share(&self) -> u64 {
        self.balance.capacity_bytes / 4
    }

    fn wal_space(&self) -> u64 {
        let Balance { free_space, capacity_bytes, wal_bytes, .. } = self.balance;
        let threshold = if self.is_needed {
            free_space.threshold(Purpose::Vote)
        } else {
            free_space.threshold(Purpose::Free) + STANDBY_UNITS * free_space.unit
        };
        // Only a store that has caught up can free the WAL. So until then the rest of the disk is for the store.
        let share = match (self.has_place, self.lags && self.gave_up_at.is_none()) {
            (false, _) => capacity_bytes / 8,
            (true, true) => self.lagging_share(),
            (true, false) => u64::MAX,
        };
        free_space.bytes.saturating_sub(threshold + self.kept_bytes).min(share.saturating_sub(wal_bytes))
    }

    /// How many barriers our lane may hold.
    pub fn barriers_max(&self) -> usize {
        self.open_max.barriers
    }

    pub fn is_store_waiting(&self) -> bool {
        self.store_waits_since.is_some()
    }

    /// The most that the store's next slot may cost, if the budget covers that on top of what is `owed` for earlier
    /// slots.
    pub fn pay_for_slot(&mut self, now: Duration, agreement: &Agreement, owed: u64) -> Option<u64> {
        let Some(slot) = agreement.next_slot_for_store() else {
            self.store_waits_since = None;
            return None;
        };
        // If we still hold the slot after this long, no majority of the other stores has applied it either, so ours
        // must.
        let is_overdue = self.store_waits_since.is_some_and(|since| now >= since + 2 * SPACE_WAIT_MAX);
        let purpose = if self.is_needed || is_overdue { Purpose::Apply } else { Purpose::CatchUp };
        let spare =
            self.budget.balance().free_space.spare(purpose).saturating_sub(owed + agreement.unsynced_bytes());
        let cost = replay::price(agreement, slot, owed, spare);
        self.store_waits_since = (cost > spare).then(|| self.store_waits_since.unwrap_or(now));
        (cost <= spare).then_some(cost).inspect(|cost| self.replay.handle_given(slot, *cost))
    }

    /// Renews our own report and our lane's credit, if that is due.
    pub fn review(
        &mut self,
        now: Duration,
        agreement: &Agreement,
        peers: &[PeerStatus],
        credit: &mut Credit,
    ) {
        if now >= self.credit_due_at {
            self.credit_due_at = now + CREDIT_INTERVAL;
            credit.inherit(self.inherited.price(agreement));
            let has_claimed =
                self.claims.claim(Report::serial(agreement.incarnation(), now), credit.claimed_bytes(now));
            credit.renew(|decided| self.terms(now, agreement, peers, decided));
            let claimant = claims::first(self.reports.current(now)).filter(|it| it.member != agreement.me());
            if self.claims.consent(claimant, credit.kept_bytes()) || has_claimed {
                self.reports.hurry();
            }
            credit.note_free_space(now);
        }
    }

    /// `decided` is what the commands that have been decided since the last call cost.
    fn terms(&mut self, now: Duration, agreement: &Agreement, peers: &[PeerStatus], decided: u64) -> Terms {
        let members = agreement.members();
        let furthest = peers.iter().map(|peer| peer.applied_slot).fold(agreement.applied().slot(), u64::max);
        self.own.add(furthest, decided, self.balance.free_space.unit);
        let own = self.own_report(now, agreement);
        // A replica that hears nobody, or has lost its vote, helps no append to commit. So let its report expire.
        let hears = members.quorum() == 1 || peers.iter().any(|peer| !peer.late);
        if hears && self.has_place && !has_lost_vote(agreement) {
            self.reports.keep(now, own);
        }
        self.reports.retain(|id| members.get(id).is_some());

        let voters = || members.voters().filter_map(|(id, _)| self.reports.get(now, id));
        let current = || voters().filter_map(|(report, is_current)| is_current.then_some(report));
        let is_responsive = |id| peers.iter().any(|peer| peer.id == id && !peer.late);
        let others = current().filter(|report| is_responsive(report.member) && !report.free_space.is_low());
        self.is_needed = others.count() < members.quorum();
        self.budget.set_store_needed(self.is_needed);

        let (quorum, lanes) = (members.quorum(), members.list.len().max(1) as u64);
        let units = voters().map(|(report, _)| (report.free_space.unit, report.unit_max));
        self.open_max = OpenMax::of(units, self.balance.unit_max, quorum, lanes);
        // Of the slots that our store has not applied we know only our own part. Every lane may have spent as much.
        let spent = |report: &Report| {
            let known_to = if report.slot < self.copied_slot { 0 } else { self.store_slot };
            let unapplied = self.own.after(report.slot.max(known_to));
            (report.free_space, self.applied.after(report.slot) + lanes * unapplied)
        };
        let tightest = voters().map(|(report, _)| report.room_if_needed()).min().unwrap_or(u64::MAX);
        self.tightest_bytes = tightest;
        let terms = if current().count() >= quorum {
            let terms = Terms::of(current().map(spent), quorum, lanes, tightest);
            // Once we are cut off the reports expire one by one, and the last may be those of the low disks.
            let recent = current().filter(|report| self.reports.is_recent(now, report.member));
            if recent.count() >= quorum { terms } else { terms.unconfirmed() }
        } else if voters().count() >= quorum {
            // We are cut off. Clients may wait, as far as the last reports allow.
            Terms::of(voters().map(|(report, _)| spent(report)), quorum, lanes, tightest).unconfirmed()
        } else if self.is_unlimited() {
            Terms::default()
        } else {
            // We have just started, and the other disks may be far smaller than ours. Our reports ask for theirs.
            self.reports.hurry();
            Terms::without_credit()
        };
        let terms = terms.within(self.wal_space(), self.balance.free_space.unit);
        let (me, first) = (agreement.me(), claims::first(self.reports.current(now)));
        let kept_by_others = first
            .filter(|report| report.member == me)
            .and_then(|_| self.claims.kept_by(me, self.reports.of_peers(now, me)));
        let claimed = first.map_or(0, |report| report.stance.claimed_bytes);
        terms.beside_claim(claimed, kept_by_others, lanes, tightest)
    }

    /// Our report of free space. A store that is behind applies no slots, so its free space would never fall, and
    /// appends could go on until they overran the stores that keep up. So it reports from the slot that the other
    /// stores have reached, and for values only the space that would remain after a catch-up.
    ///
    /// A store that fetches its missed slots pays for each, but may be further back than one report gives credit for. If the majority
    /// needs it, it reports in the same way, since it can always turn to a catch-up. That understates its space, so only a roomy disk does.
    fn own_report(&self, now: Duration, agreement: &Agreement) -> Report {
        let (member, Balance { free_space, unit_max, state_bytes, .. }) = (agreement.me(), self.balance);
        let (serial, log) = (Report::serial(agreement.incarnation(), now), self.log);
        let after_catch_up = free_space.bytes.saturating_sub(self.reports.state_bytes(member).unwrap_or(0));
        let is_roomy = after_catch_up.saturating_sub(free_space.reserve) / CREDIT_UNITS_MAX > free_space.unit;
        let is_awaited = self.lags && self.is_needed && is_roomy;
        if !agreement.is_behind() && !is_awaited {
            return Report {
                member,
                serial,
                slot: self.store_slot,
                free_space,
                unit_max,
                state_bytes: Some(state_bytes),
                log,
                stance: self.claims.stance(),
            };
        }
        let bytes = after_catch_up.max(free_space.bytes.min(free_space.threshold(Purpose::Administer)));
        // In a bare majority there is no majority of other stores to count from. But the size of the peer's state is
        // already subtracted, so a disk that would not be low after the catch-up can give credit from that peer's slot.
        let copied = self.reports.furthest_slot(member).filter(|_| after_catch_up > free_space.reserve);
        Report {
            member,
            serial,
            slot: agreement.stored_slot().max(copied.unwrap_or(0)),
            free_space: FreeSpace { bytes, ..free_space },
            unit_max,
            state_bytes: None,
            log,
            stance: self.claims.stance(),
        }
    }

    /// The last slot that a majority's current reports have paid for. Our credit runs out unless this follows the log.
    pub fn paid_slot(&self, now: Duration, agreement: &Agreement) -> Option<u64> {
        let reports = agreement.members().voters().filter_map(|(id, _)| self.reports.get(now, id));
        let mut slots: Vec<_> =
            reports.filter(|(_, is_current)| *is_current).map(|(it, _)| it.slot).collect();
        slots.sort();
        slots.into_iter().nth_back(agreement.members().quorum() - 1)
    }

    /// Whether our disk has no limit, and no peer has reported one. There is then nothing to report or to wait for.
    fn is_unlimited(&self) -> bool {
        !self.balance.is_limited && self.reports.count() <= 1
    }

    /// The reports to send to every peer, if they are due.
    pub fn poll_message(&mut self, now: Duration) -> Option<Bytes> {
        if self.is_unlimited() {
            return None;
        }
        // Credit for values lasts only as far as the tightest disk allows, so all must report at its pace.
        let unit = self.balance.free_space.unit.min(self.tightest_bytes / 2);
        let spent = self.applied.total().max(self.own.total());
        self.reports.poll_message(now, spent, FreeSpace { unit, ..self.balance.free_space })
    }

    /// Whether the peers' keys would fit on our disk, if it held nothing else but a WAL and some deletes.
    pub fn would_state_fit(&self, me: MemberId) -> bool {
        let Balance { capacity_bytes, free_space, .. } = self.balance;
        self.reports.state_bytes(me).is_some_and(|bytes| {
            bytes.saturating_add(free_space.threshold(Purpose::CatchUp) + 2 * free_space.unit)
                < capacity_bytes
        })
    }

    /// Whether discarding our store could help. While no peer has space, nothing commits whatever we free, unless the
    /// peers' WALs are waiting for one more store to advance. Even then it is useless if another program takes all that
    /// we free.
    pub fn could_discard_help(&self, now: Duration, agreement: &Agreement) -> bool {
        let is_voter = |id| agreement.members().voters().any(|(voter, _)| voter == id);
        let peers = || self.reports.of_peers(now, agreement.me()).filter(|report| is_voter(report.member));
        let keeping_up = peers().filter(|report| report.state_bytes.is_some()).count();
        peers().any(|report| report.free_space.spare(Purpose::Apply) > 0)
            || (1..agreement.members().quorum()).contains(&keeping_up) && !self.balance.is_crowded_out()
    }

    /// Whether nothing that is acknowledged or promised depends on our store. The cluster promises the log that a majority of
    /// the disks can hold, and any majority of the other stores includes one of those disks.
    pub fn is_store_redundant(&self, agreement: &Agreement) -> bool {
        agreement.is_store_redundant(self.log.position, |id| id > agreement.me())
    }

    pub fn status(&self, now: Duration, me: MemberId, terms: &Terms) -> SpaceStatus {
        let others = self.reports.low_disks().filter(|id| *id != me);
        SpaceStatus {
            is_out_of_space: self.wal_waits_since.is_some()
                || self.store_waits_since.is_some_and(|since| now >= since + SPACE_WAIT_MAX),
            are_disks_full: terms.is_full(Purpose::Grow),
            are_disks_stalled: terms.is_stalled(),
            low_disks: others.chain(self.balance.free_space.is_low().then_some(me)).collect(),
            logs: self.reports.last_of_all().map(DiskLog::from).collect(),
            peers_slot: self.reports.furthest(me).map_or(0, |(slot, _)| slot),
        }
    }
}

/// Whether we are a voter whose disk is not the one that the members name.
fn has_lost_vote(agreement: &Agreement) -> bool {
    agreement.lacks_vote() && agreement.members().voters().any(|(id, _)| id == agreement.me())
}
