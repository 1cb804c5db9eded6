//! The parts of the strategy put together. Each keeps its own state, and reads only those before it.

use std::collections::BTreeMap;
use std::time::Duration;

use quorumline_agreement::limits::{BATCH_BYTES_MAX, FLUSH_BYTES_MAX};
use quorumline_agreement::{Agreement, EraId, Heard, Incarnation, Malformed, MemberId, Moves, Prefix, Write};
use quorumline_flow::{Allowance, Capacity, Class};

use crate::cadence::{Backlog, Cadence};
use crate::catch_up;
use crate::lanes::{Arrivals, BatchRef, Fetcher, Supplies, routes, spread};
use crate::message::{Heartbeat, Message, RelayOrder, Stamp};
use crate::meters::Meters;
use crate::order::Ordering;
use crate::peers::{Pace, Peers, Tunnel};
use crate::proposer::{Evidence, Proposer};
use crate::retry::Retry;
use crate::settings::Settings;
use crate::situation::{Situation, hears_majority_of};
use crate::status::{PeerStatus, Status};

/// A call that comes this late means that we were not running.
const STALL: Duration = Duration::from_millis(5);
/// Clients are not sent away for a loss of the majority shorter than this, since moving would cost them more.
const HICCUP: Duration = Duration::from_millis(120);
/// The same on busy links, when their calls would also fill the wires further.
const HICCUP_WHEN_BUSY: Duration = Duration::from_secs(1);
/// A storm lasts for this long after we last lacked a majority.
const STORM_MEMORY: Duration = Duration::from_secs(3);
/// How far our lane may run on while we hear no majority, or none hears us. Peers must fetch all of it before they can apply
/// any of what follows, so this bounds the time to resume after a cut of any length.
const CUT_OFF_BATCHES_MAX: u64 = 128;
/// What may then wait to enter it: as much as the links carry in this time, up to these bytes. The rest waits in admission,
/// where later appends can pass it.
const CUT_OFF_QUEUED_TIME: Duration = Duration::from_millis(10);
const CUT_OFF_QUEUED_BYTES_MAX: usize = 256 << 10;
/// How many of a lost owner's last batches we push to a peer whose links are busy.
const ORPHANED_BATCHES_WHEN_BUSY: u64 = 8;
/// A lane with less than this unapplied is not what the links wait for, so it takes an append whatever they say. A
/// link that seems to be needed may lead to a faulty peer, and be full for good.
const LANE_BYTES_MIN: usize = 1 << 10;

/// The strategy that Quorumline ships with.
#[derive(Debug, Default)]
pub struct Strategy {
    settings: Settings,
    clock: Stamp,
    peers: Peers,
    situation: Situation,
    connected_at: Option<Duration>,
    stormy_until: Duration,
    /// When we last heard a majority whose votes count.
    had_quorum_at: Option<Duration>,
    /// When a majority last heard us.
    heard_at: Duration,
    /// A peer has said that we are removed, and we have not heard a majority since.
    is_told_removed: bool,
    meters: Meters,
    /// A majority's sync latency and unstored bytes.
    strain: (Duration, usize),
    arrivals: Arrivals,
    fetcher: Fetcher,
    supplies: Supplies,
    ordering: Ordering,
    proposer: Proposer,
    retry: Retry,
    catch_up_timeout: catch_up::CatchUpTimeout,
    trickle: catch_up::Trickle,
    cadence: Cadence,
    /// The era of the tip at the last tick.
    tip_era: Option<EraId>,
    /// The incarnation in which, and the version of the members in which, we last asked for our vote.
    asked_for_vote: Option<(Incarnation, u64)>,
}

impl Strategy {
    /// The strategy for an agreement that has just started.
    pub fn new(settings: Settings, now: Duration, agreement: &Agreement) -> Self {
        let clock = Stamp { clock: agreement.incarnation().nonce as u32, time: now };
        Self { settings, clock, proposer: Proposer::new(agreement), ..Self::default() }
    }

    /// Agreement has taken a message from a peer, which may have asked us to pass it on to the `onward` peers.
    pub fn handle_heard(
        &mut self,
        now: Duration,
        from: MemberId,
        heard: Heard,
        onward: &[MemberId],
        agreement: &Agreement,
    ) {
        self.set_clock(now);
        match heard {
            Heard::Ignored => {}
            Heard::Removed => self.is_told_removed = true,
            Heard::Other | Heard::Request(_) => self.peers.handle_heard(now, from, None),
            Heard::Status(status) => self.peers.handle_heard(now, from, Some(status)),
            Heard::Batch { incarnation, index, is_new } => {
                self.peers.handle_heard(now, from, None);
                self.arrivals.handle_batch(now, from, incarnation, index, is_new);
                let held = agreement.lanes().get(incarnation).and_then(|lane| lane.get(index));
                if let Some(bytes) = held.map(|held| held.message().len()) {
                    let onward = if incarnation.member == from { onward.to_vec() } else { Vec::new() };
                    self.supplies.pass_on(now, from, &BatchRef { incarnation, index, onward }, bytes, is_new);
                    if is_new {
                        self.fetcher.handle_new_batch(incarnation, bytes);
                    }
                    if is_new && index >= agreement.lanes().applied_somewhere().count(incarnation) {
                        self.meters.count_inflow(bytes);
                    }
                }
            }
        }
    }

    /// Takes a message from a peer's strategy.
    pub fn handle_message(
        &mut self,
        now: Duration,
        from: MemberId,
        message: &[u8],
        agreement: &Agreement,
    ) -> Result<(), Malformed> {
        self.set_clock(now);
        match Message::decode(message)? {
            Message::Measurements(measurements) => self.peers.handle_measurements(from, measurements),
            Message::Heartbeat(heartbeat) => {
                if self.peers.handle_heartbeat(self.clock, from, &heartbeat) {
                    let relays =
                        [heartbeat.relay.clone(), self.orphaned_lanes(from, &heartbeat, agreement)].concat();
                    self.supplies.set_relays(now, from, &relays, agreement.lanes(), &self.peers);
                }
                if heartbeat.working {
                    self.cadence.note_work(now);
                }
            }
        }
        Ok(())
    }

    /// Agreement has taken a message that came through a tunnel.
    pub fn handle_tunnelled_heard(&mut self, now: Duration, from: MemberId, heard: Heard) {
        self.set_clock(now);
        match heard {
            Heard::Removed => self.is_told_removed = true,
            Heard::Status(status) => self.peers.handle_tunnelled_status(now, from, status),
            _ => {}
        }
    }

    /// Takes a message from a peer's strategy that came through a tunnel. What it says about batches is of no use.
    pub fn handle_tunnelled_message(
        &mut self,
        now: Duration,
        from: MemberId,
        message: &[u8],
    ) -> Result<(), Malformed> {
        self.set_clock(now);
        match Message::decode(message)? {
            Message::Measurements(measurements) => self.peers.handle_measurements(from, measurements),
            Message::Heartbeat(heartbeat) => {
                if heartbeat.working {
                    self.cadence.note_work(now);
                }
                self.peers.handle_tunnelled_heartbeat(now, from, heartbeat);
            }
        }
        Ok(())
    }

    /// Says to which peers there is a route through neighbours.
    pub fn set_tunnels(&mut self, tunnel: impl Fn(MemberId) -> Option<Tunnel>) {
        self.peers.set_tunnels(tunnel);
    }

    /// The relays that a peer asks for without naming them: the lanes whose owners we both have just
    /// lost. Links that break take the packets in flight, which leaves each of us with a different end of such a lane,
    /// and nothing commits until most have the longest. Every peer pushes these, so on busy links they are only the last few.
    fn orphaned_lanes(
        &self,
        from: MemberId,
        heartbeat: &Heartbeat,
        agreement: &Agreement,
    ) -> Vec<RelayOrder> {
        // If either of us has lost a majority, it is more likely a spike, after which the owners' own copies will come.
        let heard = agreement.members().voters().filter(|(id, _)| !heartbeat.suspects.contains(id));
        if !self.situation.connected || heard.count() < agreement.members().quorum() {
            return Vec::new();
        }
        let is_orphaned = |&Prefix { incarnation, .. }: &Prefix| {
            let lost_at = self.peers.get(incarnation.member).and_then(|owner| owner.suspected_since());
            // A handover cannot wait for the peer to say so, since it must hedge in the same slot as we did.
            let is_passed_over = agreement.applied().era().first() == Some(incarnation)
                && self.ordering.first() != Some(incarnation.member);
            (is_passed_over || heartbeat.suspects.contains(&incarnation.member))
                && lost_at.is_some_and(|at| self.clock.time < at + self.situation.pace.retry_delay)
                && heartbeat.relay.iter().all(|asked| asked.from.incarnation != incarnation)
        };
        let status = self.peers.get(from).and_then(|peer| peer.status.as_ref());
        let orphaned = status.into_iter().flat_map(|status| status.held_lanes()).filter(is_orphaned);
        let order = |from @ Prefix { incarnation, count }| {
            if heartbeat.welcomes_hedges {
                return RelayOrder { from, is_hedge: true };
            }
            let held = agreement.lanes().get(incarnation).map_or(0, |lane| lane.held());
            let count = count.max(held.saturating_sub(ORPHANED_BATCHES_WHEN_BUSY));
            // A hedge would wait until our own lane left room for it.
            RelayOrder { from: Prefix { incarnation, count }, is_hedge: false }
        };
        orphaned.map(order).collect()
    }

    /// Notes that an earlier process knew of this member's removal. As when a peer says so, we believe it until we hear
    /// a majority.
    pub fn handle_removal_remembered(&mut self) {
        self.is_told_removed = true;
    }

    /// The WAL has been given these records.
    pub fn handle_write(&mut self, now: Duration, write: &Write) {
        self.meters.handle_write(now, write.end, write.records.iter().map(|record| record.len()).sum());
    }

    /// The WAL has synced the records below `end`.
    pub fn handle_synced(&mut self, now: Duration, end: u64) {
        self.set_clock(now);
        self.meters.handle_synced(now, end);
    }

    /// Counts commands towards this site's demand, by which the first proposer is chosen. The caller leaves out floods,
    /// which would take the first proposer from all other writers, and backlogs, which are short-lived.
    pub fn handle_demand(&mut self, commands: usize) {
        self.meters.count_commands(commands);
    }

    /// Says what the link to this peer could take now.
    pub fn handle_capacity(&mut self, to: MemberId, capacity: Capacity) {
        self.supplies.handle_capacity(to, capacity);
    }

    /// How much more our lane should be given, and whether the links to a majority are full.
    pub fn allowance(&self, agreement: &Agreement) -> (Allowance, bool) {
        let (mut allowance, is_tight) = self.supplies.allowance(agreement, &self.peers);
        // Lower-class appends must never delay a new append beyond the next flush.
        allowance.spare_bytes = allowance.spare_bytes.min(FLUSH_BYTES_MAX);
        // After a handover, commits may take twice the round trip. A window that took that for a queue would stay shut for seconds.
        allowance.round_trip = allowance.round_trip.max(self.situation.pace.floor).max(self.ordering.own_way);
        (allowance.sync_latency, allowance.unstored_bytes) = self.strain;
        allowance.is_starved = self.meters.is_starved(self.clock.time);
        if !self.lane_has_room(agreement) {
            let most = (allowance.bytes_per_s * CUT_OFF_QUEUED_TIME.as_secs_f64()) as usize;
            let most = most.clamp(BATCH_BYTES_MAX, CUT_OFF_QUEUED_BYTES_MAX);
            allowance.is_cut_off = self.is_cut_off() && agreement.queued_bytes() >= most;
            allowance = allowance.at_most(if self.is_cut_off() { most } else { CUT_OFF_QUEUED_BYTES_MAX });
        }
        let least = LANE_BYTES_MIN.saturating_sub(agreement.unapplied_bytes());
        // If most peers are as short of processors as we are, our clients would gain nothing by going there.
        let is_tight = is_tight || (allowance.is_starved && !self.situation.has_idle_links);
        (allowance.after(agreement.queued_bytes()).at_least(least), is_tight)
    }

    /// The batches of this lane that we are already delivering to this peer, in order. A request for them adds nothing.
    pub fn under_way(
        &self,
        to: MemberId,
        incarnation: Incarnation,
    ) -> impl Iterator<Item = u64> + Clone + use<> {
        self.supplies.under_way(to, incarnation).into_iter()
    }

    /// Notes that the link takes a batch that this peer has asked for.
    pub fn handle_answered(&mut self, now: Duration, to: MemberId, incarnation: Incarnation, index: u64) {
        self.supplies.handle_answered(now, to, BatchRef::direct(incarnation, index));
    }

    /// How long a message from `me` would take through `helper` to a peer, and the peer's answer straight back. `None` unless
    /// that way is sound and has room.
    pub fn round_trip_through(&self, me: MemberId, helper: MemberId, to: MemberId) -> Option<Duration> {
        routes::round_trip_through(me, helper, to, &self.peers)
    }

    /// The next batch of this class that the peer gets without asking for it.
    pub fn poll_pushed_batch(&mut self, now: Duration, to: MemberId, class: Class) -> Option<BatchRef> {
        self.supplies.poll(now, to, class)
    }

    /// When the link took the oldest batch that we still owe this peer, and that it must therefore resend if it is lost.
    pub fn needed_from(&self, to: MemberId) -> Option<Duration> {
        self.supplies.needed_from(to)
    }

    /// Makes this tick's moves, and returns whether to send to the peers now.
    pub fn tick(&mut self, now: Duration, moves: &mut Moves) -> bool {
        self.set_clock(now);
        self.observe(now, moves);
        let hedging_delay = self.hedging_delay();
        let Self { peers, situation, arrivals, ordering, .. } = self;
        let (peers, situation, arrivals) = (&*peers, &*situation, &*arrivals);
        let evidence = Evidence { situation, peers, arrivals, ordering, hedging_delay };
        self.proposer.hedge(moves, &evidence);
        self.retry.tick(moves, peers, situation);
        self.fetcher.tick(situation, moves, arrivals, peers);

        let voters = evidence.awaited_voters(moves);
        // How long to wait for votes beyond a majority. A split opening is rare, and more votes may decide it at once.
        // In a symmetric era every slot waits, so the wait is shorter.
        let Pace { retry_delay, floor, slack, .. } = situation.pace;
        let patience = if moves.applied().era().first().is_some() { retry_delay } else { floor + slack };
        moves.await_voters(voters, now.saturating_sub(patience));
        moves.set_retry_delay(retry_delay);
        let occasion = Some((moves.incarnation(), moves.members().version));
        if moves.wants_change() && situation.current && situation.connected && self.asked_for_vote != occasion
        {
            self.asked_for_vote = occasion;
            moves.ask_for_vote();
        }

        let opening = evidence.opening(moves);
        // A replica that has been told that it is removed will never finish its work, and nobody watches it.
        if self.is_working(moves) && !self.is_told_removed {
            self.cadence.note_work(now);
        }
        self.cadence.note_first_proposer(moves.tip().era.first() == Some(moves.incarnation()));
        if self.tip_era.replace(moves.tip().era.id).is_some_and(|before| before != moves.tip().era.id) {
            self.cadence.note_handover(&self.situation);
        }
        let extends_lane = (moves.has_queued_commands() || opening.is_some()) && self.lane_has_room(moves);
        let has_news = extends_lane || moves.has_news();
        self.cadence.note_backlog(Backlog {
            open_slots: moves.tip().undecided.len() as u64,
            has_commands: extends_lane,
            own_batches: self.unapplied_batches(moves),
            has_opening: extends_lane && opening.is_some(),
            votes: moves.synced_votes(),
        });
        let first = moves.tip().era.first().and_then(|first| self.peers.get(first.member));
        self.cadence.note_suspicion(first.is_some_and(|first| first.is_suspected()));
        let sends = self.cadence.take_turn(&self.situation, has_news);
        if sends && extends_lane {
            let covered = opening.is_some().then(|| moves.tip().covered.clone());
            moves.extend_lane(opening);
            for (to, incarnation, index) in
                covered.iter().flat_map(|cut| spread::lacking(now, cut, moves, &self.peers))
            {
                self.supplies.offer(self.situation.now, to, (incarnation, index), moves.lanes(), &self.peers);
            }
            self.cadence.expect_more(&self.situation);
        }
        self.supplies.tick(moves, &self.peers, &self.situation);
        sends
    }

    /// The first part of a tick: judges the peers and our own situation.
    pub fn observe(&mut self, now: Duration, agreement: &Agreement) {
        self.peers.tick(now, agreement, self.hedging_delay());

        self.situation = Situation::assess(now, agreement, &self.peers, &self.settings);
        self.situation.wal_bytes_per_s = self.meters.wal_bytes_per_s();
        if !self.situation.connected && self.connected_at.is_some() {
            self.stormy_until = now + STORM_MEMORY;
        }
        let first = agreement.tip().era.first().and_then(|incarnation| self.peers.get(incarnation.member));
        if first.is_some_and(|first| !first.is_up()) {
            self.stormy_until = now;
        }
        // If we still lack a majority on idle links, the fault may be ours, so we must not wait longer as in a storm.
        self.situation.is_stormy =
            now < self.stormy_until && (self.situation.connected || !self.situation.has_idle_links);
        if self.situation.connected {
            // Hearing a majority overrides a peer's claim that we are removed, so one faulty peer cannot depose us.
            (self.connected_at, self.is_told_removed) = (Some(now), false);
            if hears_majority_of(|id| !agreement.is_known_not_to_count(id), agreement, &self.peers) {
                self.had_quorum_at = Some(now);
            }
        }
        let next_to = agreement.delivered().filter(|_| agreement.has_slot_for_store());
        let is_far_behind = catch_up::stays_far_behind(agreement, &self.peers);
        self.catch_up_timeout.tick(now, next_to, is_far_behind, self.situation.current);
        self.trickle.tick(now, agreement, &self.peers);
        if self.situation.is_heard {
            self.heard_at = now;
        }
        if self.ordering.should_update(now, agreement.tip()) {
            let own = self.meters.measurements(now, &self.peers, &self.supplies);
            self.ordering.update(self.settings.mode, agreement, &self.peers, &self.situation, &own);
        }
        self.arrivals.forget_dropped(agreement.lanes());
    }

    /// A needless hedge costs several steps, and each waits for a majority's syncs. So the slower those are, the surer we must be.
    fn hedging_delay(&self) -> Duration {
        let (configured, (sync_latency, _)) = (self.settings.hedging_delay, self.strain);
        if configured.is_zero() { configured } else { configured.max(sync_latency) }
    }

    fn is_working(&self, agreement: &Agreement) -> bool {
        agreement.has_queued_commands()
            || !agreement.may_vote()
            || agreement.tip().number.max(self.situation.furthest_applied + 1)
                > agreement.applied().slot() + 1
            || agreement.oldest_uncovered().is_some()
    }

    fn lane_has_room(&self, agreement: &Agreement) -> bool {
        agreement.lane_has_room()
            && (!self.is_cut_off() || self.unapplied_batches(agreement) < CUT_OFF_BATCHES_MAX)
    }

    fn unapplied_batches(&self, agreement: &Agreement) -> u64 {
        let Prefix { incarnation, count } = agreement.own_lane();
        count.saturating_sub(agreement.lanes().applied_somewhere().count(incarnation))
    }

    /// Whether we have been without a majority for longer than a sudden rise in delay explains. Such a rise is a short
    /// silence for us, and the peers' confirmation that they hear us takes as long again.
    fn is_cut_off(&self) -> bool {
        let Situation { now, pace: Pace { retry_delay, .. }, .. } = self.situation;
        self.connected_at.is_none_or(|at| now > at + retry_delay) || now > self.heard_at + 2 * retry_delay
    }

    /// What to send along with agreement's messages: our measurements if they are due, and a heartbeat for each peer.
    pub fn take_messages(&mut self, agreement: &Agreement) -> (Option<Vec<u8>>, BTreeMap<MemberId, Vec<u8>>) {
        let (now, working) = (self.clock.time, self.is_working(agreement));
        let measurements = self.meters.settle(now).then(|| {
            self.meters.unstored_bytes = agreement.unstored_bytes();
            let of_majority =
                |figure| self.peers.strain_of_majority(self.meters.strain(now), agreement, figure);
            self.strain = (
                Duration::from_millis(of_majority(|it| Some(it.sync_latency_ms)).into()),
                usize::from(of_majority(|it| it.unstored_mib)) << 20,
            );
            Message::Measurements(self.meters.measurements(now, &self.peers, &self.supplies))
                .encode(agreement.cluster_version())
        });
        let suspects: Vec<_> =
            self.peers.all().filter(|(_, peer)| peer.is_suspected()).map(|(id, _)| id).collect();
        let (mut heartbeats, mut owed) = (BTreeMap::new(), self.supplies.owed());
        for (to, peer) in self.peers.all() {
            let heartbeat = Heartbeat {
                sent: self.clock,
                next_within: self.cadence.promised() + self.supplies.status_spacing(to),
                echo: peer.echo(now),
                working,
                current: self.situation.current,
                suspects: suspects.clone(),
                detour: self.supplies.detour(now, to),
                unsent: self.supplies.first_unsent(to, agreement.incarnation()),
                owed: owed.remove(&to).unwrap_or_default(),
                relay: self.fetcher.relays(to, agreement.lanes()),
                welcomes_hedges: self.situation.has_idle_links && self.fetcher.has_budget(),
                declines_lane: agreement.declines_batches()
                    || peer
                        .incarnation()
                        .is_some_and(|incarnation| self.fetcher.has_replaced_owner(incarnation)),
            };
            heartbeats.insert(to, Message::Heartbeat(heartbeat).encode(agreement.cluster_version()));
        }
        self.peers.handle_sent(now, working);
        (measurements, heartbeats)
    }

    /// The rate at which the other replicas' lanes arrive, without what we fetch to catch up.
    pub fn inflow_bytes_per_s(&self) -> f64 {
        self.meters.inflow_bytes_per_s()
    }

    /// When to tick if nothing comes in before.
    pub fn next_tick(&self) -> Duration {
        self.cadence.next_tick()
    }

    /// Whatever comes in, a tick before this time would send nothing. So it can wait, unless the first proposer is in trouble.
    pub fn quiet_until(&self, agreement: &Agreement) -> Duration {
        let tip = agreement.tip();
        let is_steady = self.tip_era == Some(tip.era.id)
            && tip
                .era
                .first()
                .is_some_and(|first| self.peers.get(first.member).is_none_or(|peer| !peer.is_suspected()));
        let open_slots = if is_steady { tip.undecided.len() as u64 } else { 0 };
        self.cadence.quiet_until(&self.situation, open_slots, agreement.synced_votes())
    }

    /// Whether any batch waits for a link to pull it.
    pub fn has_pushed_batches(&self) -> bool {
        self.supplies.has_unsent()
    }

    /// If the store must copy a peer's state, the peers that it could copy, best first.
    pub fn catch_up_sources(&self, agreement: &Agreement) -> Option<Vec<MemberId>> {
        let for_gap = || catch_up::sources_for_gap(agreement, &self.peers);
        catch_up::sources(agreement, &self.peers)
            .or_else(|| for_gap().filter(|_| !self.catch_up_timeout.has_ever_run_out()))
            .or_else(|| catch_up::sources_beside(&self.trickle, agreement, &self.peers))
    }

    /// Whether to give up copying the peers that were `asked`, and go on from where the store stands.
    pub fn should_abandon_catch_up(&self, asked: &[MemberId], agreement: &Agreement) -> bool {
        // The timeout is as of the last tick, and the store may have run out of space for that slot since.
        let is_slot_overdue = self.catch_up_timeout.has_run_out() && agreement.has_slot_for_store();
        (is_slot_overdue && !agreement.is_catch_up_flowing())
            || catch_up::should_abandon(asked, agreement, &self.peers)
    }

    /// The replicas that are reachable and current, and that hear us. We may be among them.
    pub fn ready(&self, me: MemberId) -> Vec<MemberId> {
        let peers = self.peers.reachable().filter(|(_, peer)| peer.is_current() && peer.hears(me));
        peers.map(|(id, _)| id).chain(self.situation.current.then_some(me)).collect()
    }

    /// The peers that some responsive member hears. Just after our start, the others know better than we do.
    pub fn alive(&self) -> Vec<MemberId> {
        let is_heard =
            |id: &MemberId| self.peers.reachable().any(|(_, peer)| peer.is_member && !peer.suspects(*id));
        self.peers.all().map(|(id, _)| id).filter(is_heard).collect()
    }

    /// How this replica stands, as of the last tick.
    pub fn status(&self, agreement: &Agreement) -> Status {
        let (Situation { now, current, pace: Pace { floor, .. }, .. }, me) = (self.situation, agreement.me());
        let removed =
            agreement.applied().was_removed(me) || (self.is_told_removed && !self.situation.connected);
        let hiccup = if self.situation.has_idle_links { HICCUP } else { HICCUP_WHEN_BUSY };
        let connected = self.connected_at.is_some_and(|at| now <= at + hiccup);
        let lacks_quorum = self.had_quorum_at.is_none_or(|at| now > at + hiccup);
        let members = self.peers.all().filter(|(_, peer)| peer.is_member);
        Status {
            voting: agreement.is_voter(),
            votes: agreement.synced_votes(),
            connected,
            has_quorum: self.had_quorum_at.is_some_and(|at| now <= at + HICCUP),
            current,
            removed,
            members_are_durable: agreement.are_members_durable(),
            voters_behind: agreement.voters_behind(),
            commanded_version: agreement.commanded_version(),
            revoked_keys: agreement.applied().revoked_keys().clone(),
            verified: agreement.is_readable(),
            doubt: agreement.doubt(),
            proof: agreement.proof(),
            is_moving: agreement.is_moving(),
            missed_a_move: (!connected || (agreement.is_voter() && lacks_quorum))
                && agreement.has_missed_a_move(),
            moves_vouched: agreement.moves_vouched(),
            speaks_to: agreement.peers().filter(|id| agreement.speaks_to(*id)).collect(),
            confirmed: agreement.peers().filter(|id| agreement.is_confirmed(*id)).collect(),
            diverged: agreement.diverged().collect(),
            applied_slot: agreement.applied().slot(),
            replicated_to: agreement.replicated_to(),
            reported_position: agreement.reported_position(),
            order: agreement.applied().era().order.iter().map(|incarnation| incarnation.member).collect(),
            expected_wait: (connected && !removed).then(|| {
                self.ordering.expected_wait(me).unwrap_or(2 * floor).max(self.present_wait(agreement))
            }),
            floor: connected.then_some(floor),
            unapplied_bytes: agreement.unapplied_bytes(),
            peers: members.map(|(id, peer)| PeerStatus::of(id, peer)).collect(),
        }
    }

    /// For how long our oldest undecided command has waited, less the half round trip by which news of a decision may lag.
    ///
    /// Clients are told. Otherwise they would come to a replica with thin links for the short wait that its round trips
    /// promise, and while the whole cluster stalls they would take each call to one replica after another.
    fn present_wait(&self, agreement: &Agreement) -> Duration {
        let (Situation { now, pace, .. }, lanes) = (self.situation, agreement.lanes());
        let oldest =
            lanes.oldest_beyond(lanes.applied_somewhere(), &[agreement.own_lane()].into_iter().collect());
        let batch = oldest.and_then(|(incarnation, index)| lanes.get(incarnation)?.get(index));
        batch.map_or(Duration::ZERO, |batch| now.saturating_sub(batch.arrived_at() + pace.floor / 2))
    }

    fn set_clock(&mut self, now: Duration) {
        let stall = now.saturating_sub(self.clock.time.max(self.cadence.next_tick()));
        if stall > STALL {
            self.peers.handle_own_stall(now, stall);
            self.meters.handle_own_stall(now, stall);
        }
        self.clock.time = now;
    }
}
