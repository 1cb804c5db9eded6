//! Credit-based flow control for disk space: what our lane may spend of the space that the voters have reported.
//!
//! For each voter, `left` is its reported space less what has been spent since. An append enters the lane only if, for a
//! majority of the voters,
//!
//! ```text
//! left  > the threshold of the append's purpose            and all changes of rights in the lane, if it is one
//! lane  < min(left − 1 unit, 16 units) / (2 × lanes)      the undecided commands in our lane
//! price ≤     (left − 1 unit)          / (2 × lanes)      or half of that, if it stores a value
//!                                                          or twice that, for one delete in an empty lane
//! spent < 4 units
//! ```
//!
//! So all lanes together, even if none hears of the others, leave a part of the reserve for deletes. The last line
//! limits how long the report of a voter that lags, is deaf or has died can stand in for a disk that is really in use.
//!
//! Any voter of that majority may have just died, and a command cannot leave its lane again. So what no majority has paid
//! for yet must also fit the `tightest` disk of all:
//!
//! ```text
//! lane  < tightest / (2 × lanes)
//! spent < tightest / 2                                     if the append stores a value
//! ```
//!
//! A delete, or a batch of them, that needs more than its lane's share [claims](super::claims) it from the other lanes.

use std::mem;
use std::time::Duration;

use quorumline_budget::{FreeSpace, Purpose, RESERVE_UNITS};
use quorumline_flow::ByTicket;

use crate::limits::{
    CLAIM_LIFETIME, CLAIM_WAITS_MAX, COST_PER_BYTE_USUAL, CREDIT_UNITS_MAX, RECOVERED_UNITS_MIN,
    RECOVERY_WAIT_MAX,
};
use crate::screen::{Append, Price};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Fits,
    /// The append may fit once more is decided, maintenance has freed space, or new reports have come.
    Wait,
    /// The append will not fit until keys are deleted.
    Full,
    /// A majority has space for it, but our own WAL has none. Another replica can take it.
    Elsewhere,
}

/// What a majority of the disks allows. Each figure is the one that the worst disk of the best majority gives.
#[derive(Clone, Copy, Debug)]
pub struct Terms {
    /// For each of [`PURPOSES`], what may be spent before its threshold. `reported_spare` ignores what was spent since
    /// the reports.
    spare: [u64; 3],
    reported_spare: [u64; 3],
    window: u64,
    price_max: u64,
    /// The highest price that is worth waiting for: what the reports allow, or what maintenance will make space for.
    price_max_later: u64,
    /// What the reports alone allow.
    reported_price_max: u64,
    /// The most that one delete may claim, and what our lane may hold by a claim that all have honoured.
    claim_max: u64,
    granted: u64,
    /// The longest command that our own WAL can take now, and after maintenance.
    command_max: u64,
    command_max_later: u64,
    /// Whether the reports are current. An old report may delay an append, but never refuse it for good.
    is_confirmed: bool,
    /// Whether a majority has reported space for batches.
    can_vote: bool,
}

const PURPOSES: [Purpose; 3] = [Purpose::Free, Purpose::Administer, Purpose::Grow];

fn index(purpose: Purpose) -> usize {
    PURPOSES.iter().position(|known| *known == purpose).expect("an append has one of these purposes")
}

impl Default for Terms {
    fn default() -> Self {
        let most = u64::MAX;
        Self {
            spare: [most; 3],
            reported_spare: [most; 3],
            window: most,
            price_max: most,
            price_max_later: most,
            reported_price_max: most,
            claim_max: 0,
            granted: 0,
            command_max: most,
            command_max_later: most,
            is_confirmed: false,
            can_vote: true,
        }
    }
}

impl Terms {
    /// Computes the terms from at least `quorum` voters' free space, each with what has been spent since it was
    /// reported.
    pub fn of(
        free_spaces: impl IntoIterator<Item = (FreeSpace, u64)>,
        quorum: usize,
        lanes: u64,
        tightest: u64,
    ) -> Self {
        let free_spaces: Vec<_> = free_spaces.into_iter().collect();
        let mut figures = Vec::with_capacity(free_spaces.len());
        let mut of_majority = |figure: &dyn Fn(&FreeSpace, u64) -> u64| {
            figures.clear();
            figures.extend(free_spaces.iter().map(|(free_space, spent)| figure(free_space, *spent)));
            *figures.select_nth_unstable(free_spaces.len() - quorum).1
        };
        let spare = |free_space: &FreeSpace, spent: u64, purpose| {
            let has_credit = spent < free_space.unit.saturating_mul(CREDIT_UNITS_MAX)
                && (purpose != Purpose::Grow || spent < tightest / 2);
            if has_credit { free_space.spare(purpose).saturating_sub(spent) } else { 0 }
        };
        let window = |free_space: &FreeSpace, spent| {
            spare(free_space, spent, Purpose::Free).min(free_space.unit.saturating_mul(RESERVE_UNITS))
        };
        Self {
            spare: PURPOSES
                .map(|purpose| of_majority(&|free_space, spent| spare(free_space, spent, purpose))),
            reported_spare: PURPOSES.map(|purpose| of_majority(&|free_space, _| free_space.spare(purpose))),
            window: of_majority(&window).min(tightest) / (2 * lanes),
            price_max: of_majority(&|free_space, spent| spare(free_space, spent, Purpose::Free))
                / (2 * lanes),
            price_max_later: of_majority(&|free_space, _| {
                free_space.spare(Purpose::Free).max(free_space.unit.saturating_mul(RECOVERED_UNITS_MIN))
            }) / (2 * lanes),
            reported_price_max: of_majority(&|free_space, _| free_space.spare(Purpose::Free)) / (2 * lanes),
            is_confirmed: true,
            can_vote: of_majority(&|free_space, _| free_space.spare(Purpose::Vote)) > 0,
            ..Self::default()
        }
    }

    pub fn without_credit() -> Self {
        Self { window: 0, ..Self::default() }
    }

    pub fn unconfirmed(self) -> Self {
        Self { is_confirmed: false, ..self }
    }

    /// Limits the terms to our own WAL's space, since it must take our lane whatever the majority has.
    pub fn within(self, wal_space: u64, unit: u64) -> Self {
        let command_max_later = wal_space.max(RECOVERED_UNITS_MIN * unit) / 2;
        Self { window: self.window.min(wal_space / 2), command_max: wal_space / 2, command_max_later, ..self }
    }

    /// Allows claims that fit the `tightest` disk, and sets aside what the first claimant has `claimed`. If that is us, and all
    /// other lanes have done so too, they keep `kept_by_others`.
    pub fn beside_claim(self, claimed: u64, kept_by_others: Option<u64>, lanes: u64, tightest: u64) -> Self {
        let price_max = self.price_max.saturating_sub(claimed.div_ceil(2 * lanes));
        let spare = self.spare[index(Purpose::Free)];
        Self {
            window: self.window.min(price_max),
            price_max,
            claim_max: self.reported_spare[index(Purpose::Free)].min(tightest),
            granted: kept_by_others
                .filter(|_| self.is_confirmed)
                .map_or(0, |kept| spare.saturating_sub(kept)),
            ..self
        }
    }

    /// Whether too few voters have space to vote, so that not even a barrier can commit.
    pub fn is_stalled(&self) -> bool {
        self.is_confirmed && !self.can_vote
    }

    pub fn is_full(&self, purpose: Purpose) -> bool {
        // An append that stores no value can always wait, since maintenance frees all that it takes.
        self.is_confirmed && purpose != Purpose::Free && self.reported_spare[index(purpose)] == 0
    }
}

/// The highest price that the reports have allowed lately: in this period of [`RECOVERY_WAIT_MAX`], and in the one before.
#[derive(Default)]
struct Peak {
    since: Duration,
    present: u64,
    previous: Option<u64>,
}

impl Peak {
    fn note(&mut self, now: Duration, price_max: u64) {
        if now >= self.since + RECOVERY_WAIT_MAX {
            (self.since, self.previous) = (now, Some(mem::take(&mut self.present)));
        }
        self.present = self.present.max(price_max);
    }

    /// Whether there has been space for smaller appends, but never for this one.
    fn is_short_of(&self, price: u64) -> bool {
        self.previous.is_some_and(|previous| (1..price).contains(&previous.max(self.present)))
    }
}

/// The account of our own lane.
#[derive(Default)]
pub struct Credit {
    terms: Terms,
    peak: Peak,
    /// The price of each undecided append.
    lane: ByTicket<Price>,
    lane_bytes: u64,
    /// The part of that which earlier processes admitted.
    inherited_bytes: u64,
    administering_bytes: u64,
    /// The price of those that have been decided since the terms were set.
    decided_bytes: u64,
    /// The price that a delete which waits has claimed, and until when.
    claim: Option<(u64, Duration)>,
    /// The last delete that entered the lane by a claim.
    claimed_ticket: Option<u64>,
    /// How many attempts have been told to wait for the present claim.
    claim_waits: u32,
}

impl Credit {
    pub fn terms(&self) -> &Terms {
        &self.terms
    }

    /// `make` is told what has been decided since the last terms, and must take that into account.
    pub fn renew(&mut self, make: impl FnOnce(u64) -> Terms) {
        self.terms = make(mem::take(&mut self.decided_bytes));
    }

    /// Sets the price of what [earlier processes](super::inherited) have left undecided.
    pub fn inherit(&mut self, bytes: u64) {
        let before = mem::replace(&mut self.inherited_bytes, bytes);
        self.lane_bytes = self.lane_bytes - before + bytes;
        self.decided_bytes += before.saturating_sub(bytes);
    }

    /// Call this with each renewal. Stale reports are ignored, since they do not show what maintenance can free.
    pub fn note_free_space(&mut self, now: Duration) {
        self.peak.note(now, if self.terms.is_confirmed { self.terms.reported_price_max } else { u64::MAX });
        self.claim.take_if(|(_, until)| now >= *until);
    }

    fn is_claimable(&self, Price { bytes, purpose }: Price) -> bool {
        purpose == Purpose::Free && bytes <= self.terms.claim_max
    }

    /// Claims this price, if our lane's share is too small for it. A later attempt of its append then fits.
    pub fn claim(&mut self, now: Duration, price: Price) {
        if !self.is_claimable(price) || price.bytes <= self.terms.reported_price_max {
            return;
        }
        self.claim_waits = self.claim.map_or(0, |_| self.claim_waits).saturating_add(1);
        if price.bytes >= self.claimed_bytes(now) {
            self.claim = Some((price.bytes, now + CLAIM_LIFETIME));
        }
    }

    /// The whole cluster grants one claim at a time. Behind a long queue for that, a batch does better in smaller parts.
    fn is_claim_crowded(&self) -> bool {
        self.claim.is_some() && self.claim_waits >= CLAIM_WAITS_MAX
    }

    /// A claim lasts until its delete is decided, or has no chance, or is no longer tried.
    pub fn claimed_bytes(&self, now: Duration) -> u64 {
        let waiting = self.claim.filter(|&(bytes, until)| now < until && bytes <= self.terms.claim_max);
        let in_lane = self.claimed_ticket.and_then(|ticket| Some(self.lane.get(ticket)?.bytes));
        waiting.map(|(bytes, _)| bytes).max(in_lane).unwrap_or(0)
    }

    /// The most that our lane can take without a claim.
    pub fn kept_bytes(&self) -> u64 {
        (self.lane_bytes + self.decided_bytes).max(self.terms.price_max.saturating_mul(2))
    }

    pub fn judge(&self, append: &Append) -> Verdict {
        let Append { command, price: Price { bytes, purpose }, is_divisible, .. } = append;
        let (terms, length) = (&self.terms, command.len() as u64);
        let bytes = if *purpose == Purpose::Free { *bytes } else { 2 * bytes };
        // A lane may hold its window and one price more. So a single delete that is too large for one may take both in an empty lane.
        let needs_both = *purpose == Purpose::Free && !is_divisible && bytes > terms.price_max_later;
        let shares = if needs_both { 2 } else { 1 };
        let is_lane_empty = self.lane_bytes + self.decided_bytes == 0;
        let price_max = terms.price_max.saturating_mul(if is_lane_empty { shares } else { 1 });
        let is_claimable = self.is_claimable(append.price);
        let is_granted = is_claimable
            && bytes > terms.price_max
            && self.lane_bytes + self.decided_bytes + bytes <= terms.granted;
        let fits =
            (is_granted || (self.window_left() > 0 && bytes <= price_max)) && length <= terms.command_max;
        // Give up waiting for maintenance only if the client can split the append. A lease renewal that was refused for
        // good would end its lock.
        let may_claim = is_granted || (is_claimable && !(*is_divisible && self.is_claim_crowded()));
        let is_too_large = !may_claim
            && (bytes > terms.price_max_later.saturating_mul(shares)
                || (*is_divisible && self.peak.is_short_of(bytes)));
        // Changes of rights already use a part of the reserve. The rest is only just enough for the log to fill with deletes.
        let (is_administering, own) = (*purpose == Purpose::Administer, append.price.bytes);
        let is_too_large = is_too_large || (is_administering && own >= terms.reported_spare[index(*purpose)]);
        let committed =
            self.decided_bytes + if is_administering { self.administering_bytes + own } else { 0 };
        if terms.is_full(*purpose) || (terms.is_confirmed && is_too_large) {
            Verdict::Full
        } else if terms.is_confirmed && length > terms.command_max_later {
            Verdict::Elsewhere
        } else if fits && terms.spare[index(*purpose)] > committed {
            Verdict::Fits
        } else {
            Verdict::Wait
        }
    }

    fn window_left(&self) -> u64 {
        self.terms.window.saturating_sub(self.lane_bytes + self.decided_bytes)
    }

    /// About how many bytes of commands fit. Admission keeps the rest in its fair queue.
    pub fn allowance_bytes(&self) -> usize {
        self.window_left().div_ceil(COST_PER_BYTE_USUAL).try_into().unwrap_or(usize::MAX)
    }

    pub fn enter_lane(&mut self, ticket: u64, price: Price) {
        if self.claim.take_if(|(claimed, _)| price.bytes >= *claimed).is_some() {
            self.claimed_ticket = Some(ticket);
        }
        self.lane.insert(ticket, price);
        if price.purpose == Purpose::Administer {
            self.administering_bytes += price.bytes;
        }
        self.lane_bytes += price.bytes;
    }

    pub fn handle_decided(&mut self, ticket: u64) {
        let Some(Price { bytes, purpose }) = self.lane.remove(ticket) else { return };
        if purpose == Purpose::Administer {
            self.administering_bytes -= bytes;
        }
        self.lane_bytes -= bytes;
        self.decided_bytes += bytes;
    }
}
