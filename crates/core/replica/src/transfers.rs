//! When the store fetches from peers. One transfer runs at a time, and a catch-up comes before a backfill. Last comes a
//! copy that only brings back uncompacted history.
//!
//! A catch-up that runs out of space gives its space back and is tried again, soon if the peers' keys would fit and
//! seldom if they would not. The attempts take turns at fetching what has changed and fetching every key, since
//! either may be the smaller. If both fail, the old state may be what is in the way. So we then discard the store,
//! if the keys would then fit and enough other voters have all that it holds.
//!
//! An attempt during which the file system refused a write says nothing about sizes, and never causes a discard.

use std::collections::BTreeSet;
use std::time::Duration;

use quorumline_budget::Balance;
use quorumline_store as store;

use crate::consensus::{Consensus, MemberId, Members};
use crate::disks::{BackfillPlan, CatchUpPlan, Job};
use crate::limits::{
    CATCH_UP_PAUSE_FACTOR, CATCH_UP_PAUSE_MIN, HISTORY_PAUSE_DOUBLINGS_MAX, SOURCES_WAIT_MAX,
};
use crate::space::Space;
use crate::status::ReplicaStatus;

enum Running {
    CatchUp {
        sources: Vec<MemberId>,
        since: Duration,
    },
    /// A backfill, with the other voters at its start.
    Backfill(BTreeSet<MemberId>),
    /// A copy of this peer's longer history.
    History {
        keeper: MemberId,
        since: Duration,
    },
    /// The driver was told to discard the store and restart.
    Discard,
}

/// The catch-ups that have run out of space since the store was last current.
struct Failures {
    count: u32,
    /// How many of the latest in a row failed for their size, with no write refused.
    too_large: u32,
    last_at: Duration,
    last_took: Duration,
}

#[derive(Default)]
pub struct Transfers {
    running: Option<Running>,
    failures: Option<Failures>,
    /// How many refusals of the file system had ended when the latest catch-up began.
    refusals_ended: u64,
    /// As of the store's last checkpoint.
    lacks_log: bool,
    position: u64,
    lacks_history_to: u64,
    uncompacted_bytes: u64,
    /// The copies for history since the store last lacked none, and when the next may begin.
    history_attempts: u32,
    history_due_at: Duration,
    /// How many of them have run out of room. Each doubles the room that the next waits for.
    history_misfits: u32,
}

impl Transfers {
    /// Whether the store takes no slots now.
    pub fn is_catching_up(&self) -> bool {
        matches!(self.running, Some(Running::CatchUp { .. } | Running::Discard))
    }

    /// Whether the store is behind because the peers' state did not fit on the disk.
    pub fn lacks_space(&self) -> bool {
        self.failures.is_some()
    }

    pub fn handle_stored(&mut self, store: &store::Status) {
        (self.lacks_log, self.position) = (store.missing > 0, store.position);
        self.lacks_history_to = store.lacks_history_to;
        self.uncompacted_bytes = store.uncompacted_bytes;
        if self.lacks_history_to == 0 {
            (self.history_attempts, self.history_misfits) = (0, 0);
        }
    }

    pub fn handle_applied(&mut self) {
        self.failures = None;
    }

    pub fn handle_ended(&mut self, now: Duration, is_out_of_space: bool, space: &Space) {
        match self.running.take() {
            Some(Running::History { since, .. }) => {
                self.history_misfits += u32::from(is_out_of_space || !space.has_room_for_history(0));
                let factor = CATCH_UP_PAUSE_FACTOR << self.history_attempts.min(HISTORY_PAUSE_DOUBLINGS_MAX);
                self.history_due_at =
                    now + (now - since).max(CATCH_UP_PAUSE_MIN / CATCH_UP_PAUSE_FACTOR) * factor;
                self.history_attempts += 1;
            }
            Some(Running::CatchUp { since, .. }) => {
                let before = self.failures.as_ref().map_or([0; 2], |it| [it.count, it.too_large]);
                let [count, too_large] = before.map(|count| count.saturating_add(1));
                let too_large = if space.was_refused_since(self.refusals_ended) { 0 } else { too_large };
                self.failures = is_out_of_space.then_some(Failures {
                    count,
                    too_large,
                    last_at: now,
                    last_took: now - since,
                });
            }
            // The next checkpoint says whether there is more to fetch.
            _ => self.lacks_log = false,
        }
    }

    /// The job for a store that is behind and could copy these `sources`.
    pub fn poll_catch_up(
        &mut self,
        now: Duration,
        sources: Vec<MemberId>,
        consensus: &Consensus,
        status: &ReplicaStatus,
        space: &Space,
    ) -> Option<Job> {
        // Just after a start we cannot yet tell the near sources from the far and the dead.
        if self.running.is_some() || (now < SOURCES_WAIT_MAX && !status.hears_most_peers()) {
            return None;
        }
        if sources.is_empty() || !consensus.agreement().is_in_touch() {
            return None;
        }
        // A source that stands before the slots of our WAL would take the place of the files that a repair has kept.
        // So while a member is away, wait for that one.
        let (peers, retired) = (&status.consensus.peers, consensus.agreement().retired_slot());
        let has_kept_files = self.position == 0 && space.balance().staged_bytes > 0;
        if has_kept_files
            && peers.iter().any(|peer| !peer.is_heard())
            && retired > 0
            && peers.iter().all(|peer| !peer.is_heard() || peer.applied_slot < retired)
            && sources.iter().all(|id| peers.iter().any(|peer| peer.id == *id))
        {
            return None;
        }
        if let Some(Failures { too_large, last_at, last_took, .. }) = self.failures {
            let would_fit = space.would_state_fit(status.me);
            if now
                < last_at
                    + last_took.max(CATCH_UP_PAUSE_MIN) * if would_fit { 1 } else { CATCH_UP_PAUSE_FACTOR }
            {
                return None;
            }
            if too_large > 1
                && !space.was_refused_since(self.refusals_ended)
                && would_fit
                && self.position > 0
                && space.is_store_redundant(consensus.agreement())
                && (space.could_discard_help(now, consensus.agreement())
                    || consensus.agreement().lacks_vote())
            {
                self.running = Some(Running::Discard);
                return Some(Job::DiscardStore);
            }
        }
        self.running = Some(Running::CatchUp { sources: sources.clone(), since: now });
        self.refusals_ended = space.balance().refusals_ended;
        let is_afresh = self.failures.as_ref().is_some_and(|failures| failures.count % 2 == 1);
        let end_of_gap = consensus.agreement().end_of_gap();
        Some(Job::CatchUp(CatchUpPlan { sources, is_afresh, end_of_gap }))
    }

    /// Begins to copy a peer that has uncompacted history which the store lacks.
    pub fn poll_history(&mut self, now: Duration, status: &ReplicaStatus, space: &Space) -> Option<Job> {
        let is_due = self.lacks_history_to > 0 && self.running.is_none() && now >= self.history_due_at;
        if !is_due || status.obstacle_to_readiness().is_some() {
            return None;
        }
        let Balance { state_bytes, free_space, .. } = *space.balance();
        let bytes = state_bytes + self.uncompacted_bytes + free_space.unit;
        if !space.has_room_for_history(bytes.saturating_mul(2u64.saturating_pow(self.history_misfits))) {
            return None;
        }
        let keeper = *self.keepers(status, space).first()?;
        self.running = Some(Running::History { keeper, since: now });
        Some(Job::Backfill(BackfillPlan::History(keeper)))
    }

    fn keepers(&self, status: &ReplicaStatus, space: &Space) -> Vec<MemberId> {
        let consensus = &status.consensus;
        let mut keepers = space.keepers(status.as_of, self.lacks_history_to, &consensus.peers);
        keepers.retain(|id| !consensus.diverged.contains(id));
        keepers
    }

    /// Begins a backfill if one is needed. The replica works without the old log, so this waits until it keeps up and
    /// has space to spare.
    pub fn poll_backfill(&mut self, status: &ReplicaStatus, space: &Space) -> Option<Job> {
        let keeps_up = status.obstacle_to_keeping_up().is_none();
        // Require only one unit, which is enough for a segment: a low disk may stay low, since nothing is being
        // trimmed.
        let Balance { free_space, backfill_bytes, .. } = *space.balance();
        let lacks_space = backfill_bytes < free_space.unit;
        if !self.lacks_log || self.running.is_some() || !keeps_up || lacks_space {
            return None;
        }
        let mut peers = status.peers_nearest_first();
        peers.retain(|id| status.consensus.verified && !status.consensus.diverged.contains(id));
        // A member that has never had a vote may never have started, and has only what it has just copied from a voter.
        peers.retain(|id| status.members.get(*id).is_some_and(|member| member.disk.is_some()));
        self.running =
            (!peers.is_empty()).then(|| Running::Backfill(other_voters(&status.members, status.me)));
        self.running.as_ref().map(|_| Job::Backfill(BackfillPlan::Log(peers)))
    }

    pub fn should_abandon(&self, consensus: &Consensus, status: &ReplicaStatus, space: &Space) -> bool {
        match &self.running {
            Some(Running::History { keeper, .. }) => {
                consensus.behind().is_some()
                    || !space.has_room_for_history(0)
                    || !self.keepers(status, space).contains(keeper)
            }
            Some(Running::CatchUp { sources, .. }) => consensus.should_abandon_catch_up(sources),
            Some(Running::Backfill(voters)) => {
                consensus.behind().is_some()
                    || space.balance().backfill_bytes == 0
                    || *voters != other_voters(consensus.members(), consensus.agreement().me())
            }
            Some(Running::Discard) | None => false,
        }
    }
}

/// The voters other than us. A backfill compares these rather than the members' version, which also rises when a disk
/// gets a new ID or is proven.
fn other_voters(members: &Members, me: MemberId) -> BTreeSet<MemberId> {
    members.voters().map(|(id, _)| id).filter(|id| *id != me).collect()
}
