//! [`Replica`], which combines the crate's parts. This is the only module that drives the consensus.

mod forwarded;
mod receive;
mod send;
mod transfer;
mod turn;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, mem};

use bytes::Bytes;
use quorumline_budget::Budget;
use quorumline_flow::{Bottleneck, Capacity, Control, Ledger, Links};
use quorumline_store as store;

pub use self::turn::Hooks;
use crate::ahead::{Incoming, Outgoing};
use crate::bulk::Bulk;
use crate::clocks::Clocks;
use crate::consensus::{Checkpoint, Consensus, Coverage, Malformed, MemberId, Members, Start};
use crate::disks::{Job, SlotAnswers, Unsynced};
use crate::forwarding::Forwarding;
use crate::interface::Transmit;
use crate::limits::{OVERLOAD_MEMORY, STATUS_AGE_MAX, STATUS_AGE_MIN, STORE_PAUSE_MAX};
use crate::outcomes::{Opinions, Outcomes};
use crate::repair::Repairs;
use crate::space::{Space, SpaceStatus};
use crate::status::{ClientHeartbeat, ReplicaStatus};
use crate::transfers::Transfers;
use crate::unapplied::Unapplied;
use crate::waiters::Waiters;

/// How far the consensus has acted on its inputs.
#[derive(Clone, Copy, PartialEq, Eq)]
enum News {
    Fresh,
    /// Agreement has voted and decided, but the strategy has made no move.
    Advanced,
    None,
}

/// One replica.
///
/// Take a [`turn`](Self::turn) whenever an input comes, and at [`next_tick`](Self::next_tick). `now` is the time since the
/// process started, and must not go backward. Each call of a client brings a *token* of type `T`, which comes back once,
/// with its reply.
pub struct Replica<T> {
    consensus: Consensus,
    /// What the consensus has yet to do for its inputs. Most turns that only serve a link can skip it.
    news: News,
    /// The store has made room, for slots or for queued appends, or a link has something new to pull.
    has_room: bool,
    /// The last turn has left [`Self::plan`] for the time at which news may leave.
    is_plan_deferred: bool,
    links: Links<MemberId>,
    forwarding: Forwarding,
    waiters: Waiters<T>,
    incoming: Incoming,
    /// When each link last took a piece of a large value, or a receipt for one.
    piece_sent_at: BTreeMap<MemberId, Duration>,
    outcomes: Outcomes,
    opinions: Opinions,
    clocks: Clocks,
    unsynced: Unsynced,
    unapplied: Unapplied,
    /// When the store last moved forward, or had nothing to apply.
    store_kept_up_at: Duration,
    space: Space,
    transfers: Transfers,
    bulk: Bulk,
    repairs: Repairs,
    /// The slot that the store was at when this process started.
    first_slot: u64,
    is_draining: bool,
    overloaded_until: Duration,
    bottleneck: Bottleneck,
    messages_dropped: u64,
    /// The messages that were not for the consensus: outcomes, reports of disk space, forwarded packets and transfers.
    side_messages: Ledger,
    status: Arc<ReplicaStatus>,
}

impl<T> Replica<T> {
    /// `budget` is the one that the WAL and the store pay from.
    pub fn start(start: Start, budget: Budget, now: Duration) -> Result<Self, Malformed> {
        Self::start_in_parts(start, budget, now, |_| Ok(Vec::new()))
    }

    /// The same, where `start` has only the WAL's first records. `read_from` gives some from any later number on, or
    /// none at the end.
    pub fn start_in_parts<E: From<Malformed>>(
        start: Start,
        budget: Budget,
        now: Duration,
        read_from: impl FnMut(u64) -> Result<Vec<Bytes>, E>,
    ) -> Result<Self, E> {
        let (me, [.., s, t, u, v, w, x, y, z, a, b, c, d]) = (start.me, start.seed);
        let space = Space::new(budget, start.checkpoint.slot());
        let first_slot = start.checkpoint.slot();
        let mut repairs = Repairs::new(me, &start.checkpoint);
        let consensus = Consensus::start_in_parts(start, now, read_from)?;
        let status = ReplicaStatus {
            me,
            members: Arc::new(consensus.members().clone()),
            successors: None,
            next_member_id: consensus.next_member_id(),
            consensus: consensus.status(now),
            connected_at: now,
            current_at: now,
            waiting_since: None,
            catching_up: false,
            store_is_stuck: false,
            store_has_slots: false,
            bottleneck: None,
            state_lacks_space: false,
            store_is_unchecked: true,
            repair: repairs.review(consensus.agreement().disk()),
            whole_under: None,
            space: SpaceStatus::default(),
            draining: false,
            unsynced_bytes: 0,
            links: Vec::new(),
            messages_dropped: 0,
            received: Ledger::default(),
            as_of: now,
        };
        let mut replica = Self {
            consensus,
            news: News::Fresh,
            has_room: false,
            is_plan_deferred: false,
            links: Links::new(u32::from_le_bytes([a, b, c, d])),
            forwarding: Forwarding::new(me),
            waiters: Waiters::new(u32::from_le_bytes([s, t, u, v]).into()),
            incoming: Incoming::default(),
            piece_sent_at: BTreeMap::new(),
            outcomes: Outcomes::default(),
            opinions: Opinions::default(),
            clocks: Clocks::default(),
            unsynced: Unsynced::default(),
            unapplied: Unapplied::default(),
            store_kept_up_at: now,
            space,
            transfers: Transfers::default(),
            bulk: Bulk::new(u32::from_le_bytes([w, x, y, z])),
            repairs,
            first_slot,
            is_draining: false,
            overloaded_until: Duration::ZERO,
            bottleneck: Bottleneck::Links,
            messages_dropped: 0,
            side_messages: Ledger::default(),
            status: Arc::new(status),
        };
        replica.waiters.ahead = Outgoing::new(replica.consensus.agreement().incarnation().nonce);
        replica.waiters.reads.stored_slot = replica.consensus.agreement().delivered();
        replica.review_space(now);
        Ok(replica)
    }

    fn handle_connected(&mut self, now: Duration, peer: MemberId, datagram_bytes: usize) {
        if !self.links.is_connected(peer) {
            self.consensus_mut().handle_connected(peer);
        }
        self.links.handle_connected(now, peer, datagram_bytes);
    }

    fn send_marks(&mut self, to: Option<MemberId>, message: &[u8]) {
        for peer in self.status.consensus.peers.iter().filter(|peer| to.is_none_or(|to| to == peer.id)) {
            self.outcomes.send_marks(peer.id, message);
        }
    }

    fn handle_synced(&mut self, now: Duration, records_end: u64) {
        self.unsynced.handle_synced(records_end);
        self.consensus_mut().handle_synced(now, records_end);
        // Those records no longer count as unsynced, so the free space must be read again to include them.
        self.review_space(now);
    }

    fn handle_applied(&mut self, now: Duration, answers: SlotAnswers) {
        self.has_room |=
            self.unapplied.is_full() || self.space.is_store_waiting() || self.waiters.admission().has_queue();
        self.unapplied.handle_applied();
        self.consensus.handle_results(answers.slot, answers.results_hash);
        (self.store_kept_up_at, self.clocks.applied_time_ms) = (now, answers.time_ms);
        self.space.handle_applied(answers.slot, answers.cost);
        self.transfers.handle_applied();
        self.repairs.handle_applied(answers.slot);
        let peers = &self.status.consensus.peers;
        let is_waiting = |id| peers.iter().any(|peer| peer.id == id && peer.applied_slot < answers.slot);
        self.outcomes.handle_applied(&answers, is_waiting);
        self.waiters.handle_applied(now, answers);
    }

    fn handle_restored(&mut self, now: Duration, checkpoint: Checkpoint, is_out_of_space: bool) {
        self.space.handle_restored(now, checkpoint.slot(), is_out_of_space);
        self.repairs.handle_restored(&checkpoint);
        self.consensus.handle_skipped(&checkpoint, |ticket| self.waiters.handle_skipped(now, ticket));
        self.consensus_mut().restore(now, checkpoint);
        self.waiters.handle_restored();
        self.waiters.reads.stored_slot = self.consensus.agreement().delivered();
        self.transfers.handle_ended(now, is_out_of_space, &self.space);
        self.bulk.asker.cancel();
        self.store_kept_up_at = now;
    }

    fn handle_backfilled(&mut self, now: Duration, is_out_of_space: bool) {
        self.transfers.handle_ended(now, is_out_of_space, &self.space);
        self.bulk.asker.cancel();
        self.has_room = true;
    }

    fn handle_stored(&mut self, store: &store::Status) {
        self.transfers.handle_stored(store);
        self.space.handle_stored(store);
        self.repairs.handle_stored(store);
        let consensus = self.consensus_mut();
        consensus.handle_durable(store.durable_slot);
        consensus.handle_cluster_version(store.cluster_version);
        consensus.handle_coverage(Coverage { whole_to: store.whole_to, is_whole: store.missing == 0 });
        self.review_awaited();
    }

    fn review_awaited(&mut self) {
        self.consensus.handle_awaited_to(self.space.awaited_to(self.consensus.agreement()));
    }

    fn handle_store_gone_back(&mut self) {
        self.repairs.handle_gone_back();
        Arc::make_mut(&mut self.status).repair = self.repairs.review(self.consensus.agreement().disk());
    }

    fn handle_removal_remembered(&mut self) {
        self.consensus.handle_removal_remembered();
        Arc::make_mut(&mut self.status).consensus.removed = true;
    }

    /// Acts on everything that was handed in, and on the time that has passed.
    fn tick(&mut self, now: Duration, transmits: &mut VecDeque<Transmit>) {
        let has_room = mem::take(&mut self.has_room);
        self.is_plan_deferred = now < self.consensus.quiet_until();
        if !self.is_plan_deferred {
            self.plan(now);
        }
        self.consensus.send_probes(now);
        while let Some(reads) = self.consensus.poll_confirmed_reads() {
            self.waiters.reads.handle_confirmed(reads);
        }
        let is_link_due = || self.links.next_transmit().is_some_and(|at| now >= at);
        if !self.is_plan_deferred || has_room || self.consensus.has_outgoing() || is_link_due() {
            let control = self.take_control(now);
            transmits.extend(self.transmit(now, control));
            // In one data centre, the time until the next turn could be most of that command's wait.
            self.has_room |= self.waiters.ahead.take_has_sent_last_piece() && self.status.is_near_majority();
        }
        self.pass_on_outcomes(now);
        let must_stop_reads =
            self.status.consensus.verified && self.consensus.agreement().has_unchecked_replay();
        if now >= self.status.as_of + STATUS_AGE_MIN || must_stop_reads {
            self.refresh_status(now);
        }
        if self.status.consensus.removed {
            self.waiters.abandon("removed from the cluster");
        }
    }

    /// Decides what to send next: admits appends to the lane, and lets the strategy make its moves.
    fn plan(&mut self, now: Duration) {
        self.review_space(now);
        self.waiters.release_ahead(now);
        for (to, capacity) in self.links.capacities(now) {
            self.consensus.handle_capacity(
                to,
                Capacity { prepaid_bytes: self.waiters.ahead.prepaid_bytes(to), ..capacity },
            );
        }
        let (allowance, is_tight) = self.consensus.allowance();
        self.waiters.ahead.set_rate(allowance.bytes_per_s);
        self.waiters.tick(now, allowance);
        self.links.set_starved(allowance.is_starved);
        if is_tight || self.waiters.admission().is_holding_back() {
            self.overloaded_until = now + OVERLOAD_MEMORY.max(2 * allowance.sync_latency);
            self.bottleneck = self.waiters.admission().bottleneck();
        }
        if !self.unsynced.is_full() {
            self.waiters.feed_lane(|ticket, command, is_demand| {
                let quorum = self.consensus.members().quorum();
                let version = self.consensus.agreement().cluster_version();
                let submit = |ticket, time: quorumline_state::Command| {
                    use quorumline_state::Command::{MeasuredTime, Time};
                    if let Time { ms } | MeasuredTime { ms, .. } = time {
                        self.consensus.handle_time_of_day(now, ms);
                    }
                    self.consensus.submit(now, ticket, time.encode_at(version)).is_ok()
                };
                if !command.is_empty() && !self.clocks.stamp(now, quorum, submit) {
                    return false;
                }
                let is_taken = self.consensus.submit(now, ticket, command).is_ok();
                self.consensus.handle_demand(usize::from(is_taken && is_demand));
                if is_taken {
                    self.news = News::Fresh;
                }
                is_taken
            });
        }
        self.review_outcomes(now);
        if mem::replace(&mut self.news, News::None) != News::None || now >= self.consensus.next_tick() {
            self.consensus.tick(now);
        }
    }

    /// The consensus's messages for each peer, with those of the other parts that go beside a status.
    fn take_control(&mut self, now: Duration) -> BTreeMap<MemberId, Control> {
        let mut control = BTreeMap::new();
        let mut reports = None;
        while let Some((to, Control { messages, status })) = self.consensus.poll_control() {
            // A membership check or a probe goes to some peers only, and must not use up a report that is meant for all.
            if status.is_empty() {
                control.insert(to, Control { messages, status });
                continue;
            }
            let reports = reports.get_or_insert_with(|| Vec::from_iter(self.space.poll_message(now)));
            let is_member = self.consensus.members().get(to).is_some();
            let reports = if is_member { reports.clone() } else { Vec::new() };
            let mut ours = [self.outcomes.take_messages(to), reports].concat();
            ours.extend(self.clocks.poll_message(now, to, self.consensus.members().quorum()));
            ours.retain(|_| self.consensus.agreement().speaks_to(to));
            control.insert(to, Control { messages: [ours, messages].concat(), status });
        }
        control
    }

    /// When to take a turn if nothing comes in before. That time may have passed.
    pub fn next_tick(&self) -> Duration {
        let at_once = (self.news == News::Fresh || self.has_room).then_some(Duration::ZERO);
        let plan =
            if self.is_plan_deferred { Some(self.consensus.quiet_until()) } else { self.waiters.next_tick() };
        let parts = [
            at_once,
            plan,
            self.links.next_transmit(),
            self.consensus.agreement().next_probe(),
            self.outcomes.next_due(),
            self.unapplied.next_due(),
            self.bulk.asker.next_tick(),
            Some(self.consensus.next_tick()),
        ];
        parts.into_iter().flatten().fold(self.status.as_of + STATUS_AGE_MAX, Duration::min)
    }

    /// The next job for the store. There is none while too many are unfinished.
    fn poll_job(&mut self, now: Duration) -> Option<Job> {
        if self.transfers.is_catching_up() || self.unapplied.is_full() {
            return None;
        }
        if let Some(sources) = self.consensus.behind() {
            return self.transfers.poll_catch_up(now, sources, &self.consensus, &self.status, &self.space);
        }
        let backfill = self.transfers.poll_backfill(&self.status, &self.space);
        backfill.or_else(|| self.transfers.poll_history(now, &self.status, &self.space)).or_else(|| {
            let cost = self.space.pay_for_slot(now, self.consensus.agreement(), self.unapplied.cost())?;
            let slot = self.consensus.poll_applied()?;
            self.unapplied.add(now, &slot, cost, self.consensus.agreement().incarnation());
            self.repairs.handle_given(&slot.checkpoint);
            Some(Job::Apply(slot))
        })
    }

    /// How the replica stood at a recent tick.
    pub fn status(&self) -> &Arc<ReplicaStatus> {
        &self.status
    }

    /// What this incarnation has received from its peers.
    pub fn ledger(&self) -> Ledger {
        let mut ledger = self.side_messages;
        ledger += self.links.ledger();
        ledger += self.consensus.ledger();
        ledger
    }

    pub fn heartbeat(&self) -> ClientHeartbeat {
        let heartbeat = ClientHeartbeat::new(&self.status, self.status.as_of < self.overloaded_until);
        // Subscribers that left would be fed through another site's policer, which is probably no wider than ours.
        let way_in = if self.links.is_policed() { Some(0.0) } else { self.links.downlink_bytes_per_s() };
        ClientHeartbeat {
            expected_wait: heartbeat.expected_wait + self.waiters.admission().queue_wait(self.status.as_of),
            credit_bytes: self.waiters.admission().credit().map(|bytes| bytes as u32),
            lag: heartbeat.lag.on_downlink(way_in, self.consensus.inflow_bytes_per_s()),
            ..heartbeat
        }
    }

    /// The members, as of the last slot decided here.
    pub fn members(&self) -> &Members {
        self.consensus.members()
    }

    /// When the command with this ticket was admitted to the lane, if the store has yet to apply it.
    pub fn admitted_at(&self, ticket: u64) -> Option<Duration> {
        self.waiters.admission().entered_at(ticket)
    }

    /// For a checker: the slot from which a majority of the disks gives our lane credit.
    pub fn paid_slot(&self, now: Duration) -> Option<u64> {
        self.space.paid_slot(now, self.consensus.agreement())
    }

    /// For a checker.
    pub fn consensus(&self) -> &Consensus {
        &self.consensus
    }

    /// For a simulator whose links are too fast to make it worthwhile: scatters every large value.
    pub fn scatter_always(&mut self) {
        self.waiters.ahead.scatters_always = true;
    }

    /// For a simulator that feeds the consensus false measurements.
    pub fn consensus_mut(&mut self) -> &mut Consensus {
        self.news = News::Fresh;
        &mut self.consensus
    }

    /// Tells the consensus what our own disk can take, and admission what a majority of the disks can.
    fn review_space(&mut self, now: Duration) {
        let limits = self.space.disk_space(
            now,
            self.consensus.agreement(),
            &self.status.consensus.peers,
            self.unapplied.cost(),
        );
        self.consensus.handle_disk_space(limits);
        self.review_awaited();
        self.space.review(
            now,
            self.consensus.agreement(),
            &self.status.consensus.peers,
            &mut self.waiters.credit,
        );
        self.waiters.barriers.set_submitted_max(self.space.barriers_max());
    }

    fn refresh_status(&mut self, now: Duration) {
        self.links.set_members(self.consensus.members().list.iter().map(|member| member.id).collect());
        self.outcomes.retain_peers(|peer| self.consensus.members().get(peer).is_some());
        self.clocks.retain_peers(|peer| self.consensus.members().get(peer).is_some());
        let others = self.consensus.members().list.iter().map(|it| it.id).filter(|id| *id != self.status.me);
        self.incoming.review(now, others);
        self.consensus.set_tunnels(|to| self.forwarding.tunnel(to));
        let consensus = self.consensus.status(now);
        consensus.floor.inspect(|floor| self.waiters.reads.set_floor(*floor));
        if self.unapplied.is_empty() && (consensus.current || !consensus.connected) {
            self.store_kept_up_at = now;
        }
        let heard = consensus.peers.iter().filter(|peer| !peer.late && consensus.may_serve(peer.id));
        self.waiters.ahead.set_peers(heard.map(|peer| peer.id).collect(), self.consensus.members().quorum());
        self.waiters.ahead.first_proposer = consensus.order.first().copied();
        if consensus.verified && consensus.current && !self.transfers.is_catching_up() {
            self.repairs.handle_current(consensus.applied_slot);
        }
        let repair = self.repairs.review(self.consensus.agreement().disk());
        if !consensus.verified {
            self.first_slot = consensus.applied_slot;
        }
        let is_level =
            consensus.connected && consensus.peers.iter().all(|peer| peer.applied_slot <= self.first_slot);
        let is_checked = consensus.verified && (is_level || consensus.applied_slot > self.first_slot);
        let (previous, links) = (&self.status, self.links.stats());
        let members = match self.consensus.members() {
            members if *members == *previous.members => previous.members.clone(),
            members => Arc::new(members.clone()),
        };
        let has_open_slots = !self.consensus.agreement().tip().undecided.is_empty();
        self.status = Arc::new(ReplicaStatus {
            me: previous.me,
            members,
            successors: self.consensus.successors().filter(|_| consensus.removed).cloned(),
            next_member_id: self.consensus.next_member_id(),
            connected_at: if consensus.has_quorum { now } else { previous.connected_at },
            current_at: if consensus.current { now } else { previous.current_at },
            waiting_since: previous.next_waiting_since(now, &consensus, has_open_slots),
            consensus,
            catching_up: self.transfers.is_catching_up(),
            store_is_stuck: now > self.store_kept_up_at + STORE_PAUSE_MAX,
            store_has_slots: !self.unapplied.is_empty(),
            bottleneck: (now < self.overloaded_until).then_some(self.bottleneck),
            state_lacks_space: self.transfers.lacks_space(),
            store_is_unchecked: previous.store_is_unchecked && !is_checked,
            repair,
            whole_under: self.repairs.whole_under(),
            space: self.space.status(now, previous.me, self.waiters.credit.terms()),
            draining: self.is_draining,
            unsynced_bytes: self.unsynced.bytes(),
            links,
            messages_dropped: self.messages_dropped,
            received: self.ledger(),
            as_of: now,
        });
    }
}

impl<T> fmt::Debug for Replica<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        (&self.status, &self.consensus).fmt(formatter)
    }
}
