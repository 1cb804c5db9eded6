//! Combines agreement with its strategy: commands and whole messages go in, and decided slots come out.
//!
//! [`quorumline_agreement`] keeps the log safe, and [`quorumline_strategy`] makes it fast. [`Consensus`] gives each
//! its own messages, and lets the strategy make its moves in every tick. It knows nothing of datagrams, admission
//! or the store, so tests that need none of those drive it directly.
//!
//! This file is the border between the two. The strategy is handed agreement only as a shared reference, or as
//! [`Moves`] during a tick, and nothing that it writes reaches a peer's agreement.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
pub use quorumline_agreement::limits::{self, COMMAND_BYTES_MAX, LANE_BYTES_MAX};
use quorumline_agreement::{Agreement, Heard, Moves};
pub use quorumline_agreement::{
    Applied, Busy, ChangeRefused, ChangeTerms, Checkpoint, Command, ConfirmedReads, Coverage, DiskId,
    DiskSpace, DiskState, Doubt, Fork, Incarnation, KeyId, Keyring, LanePart, Malformed, Member, MemberId,
    Members, Move, PastSlot, Proof, Read, Recorded, Remains, RevokedKeys, Salvage, SimulatedKeyring, Survey,
    VotedBatches, Votes, Witnesses, Write, genesis_record, slot, votes_shown, vouch_record,
};
pub use quorumline_flow::Class;
use quorumline_flow::{Allowance, Capacity, Control, Ledger};
use quorumline_strategy::{BatchRef, Strategy, Tunnel};
pub use quorumline_strategy::{Mode, PeerStatus, Settings, Status};
use quorumline_version::ClusterVersion;

pub use crate::envelope::describe;
use crate::envelope::{self, Opened};
use crate::successors::{ClientAddresses, Successors};

/// What a replica starts from. All of it must be synced, not merely readable.
#[derive(Clone, Debug)]
pub struct Start {
    pub me: MemberId,
    pub settings: Settings,
    /// Random, and fresh at each start.
    pub seed: [u8; 32],
    /// Signs with this member's key.
    pub keyring: Arc<dyn Keyring>,
    /// Where the store stands.
    pub checkpoint: Checkpoint,
    /// The number of `records[0]`, or of the next record if there are none.
    pub first_record: u64,
    /// The WAL.
    pub records: Vec<Bytes>,
    /// The [verdict](crate::Anchor::verdict) on that WAL.
    pub disk: DiskState,
}

/// Messages for one peer. Any of them may be lost.
#[derive(Debug)]
pub struct Transmit {
    pub to: MemberId,
    pub messages: Vec<Bytes>,
}

/// Makes the moves in place of the shipped strategy, so that a simulator can show that none does harm.
pub trait StandIn: std::fmt::Debug + Send {
    /// Makes this tick's moves, and returns whether to send to the peers now.
    fn tick(&mut self, now: Duration, moves: &mut Moves) -> bool;
}

/// One replica's part in ordering the log.
///
/// Feed it with [`submit`](Self::submit) and the `handle_*` methods. After each burst of those, and at
/// [`next_tick`](Self::next_tick), call [`tick`](Self::tick) and then drain the `poll_*` methods. Batches are not
/// among the control messages: each link pulls them with [`poll_batch`](Self::poll_batch) when it has room.
#[derive(Debug)]
pub struct Consensus {
    agreement: Agreement,
    strategy: Strategy,
    successors: Successors,
    stand_in: Option<Box<dyn StandIn>>,
    now: Duration,
    control: VecDeque<(MemberId, Control)>,
    ledger: Ledger,
}

impl Consensus {
    /// Recovers from the checkpoint and the WAL, and begins a new incarnation.
    pub fn start(start: Start, now: Duration) -> Result<Self, Malformed> {
        Self::start_in_parts(start, now, |_| Ok(Vec::new()))
    }

    /// See [`Agreement::start_in_parts`].
    pub fn start_in_parts<E: From<Malformed>>(
        start: Start,
        now: Duration,
        read_from: impl FnMut(u64) -> Result<Vec<Bytes>, E>,
    ) -> Result<Self, E> {
        let Start { me, settings, seed, keyring, checkpoint, first_record, records, disk } = start;
        let Settings { start_grace, history_bytes, .. } = settings;
        let start = quorumline_agreement::Start {
            me,
            seed,
            checkpoint,
            first_record,
            records,
            disk,
            start_grace,
            keyring: Some(keyring),
            history_bytes,
        };
        let mut agreement = Agreement::start_in_parts(start, now, read_from)?;
        agreement.set_catch_up_bytes_min(settings.catch_up_bytes_min);
        Ok(Self {
            strategy: Strategy::new(settings, now, &agreement),
            agreement,
            stand_in: None,
            successors: Successors::default(),
            now,
            control: VecDeque::new(),
            ledger: Ledger::default(),
        })
    }

    /// Adds a command to our lane. It comes back from [`Self::poll_applied`] with this `ticket`.
    pub fn submit(&mut self, _now: Duration, ticket: u64, command: Bytes) -> Result<(), Busy> {
        self.agreement.submit(ticket, command)
    }

    /// See [`Agreement::handle_time_of_day`].
    pub fn handle_time_of_day(&mut self, now: Duration, ms: u64) {
        self.agreement.handle_time_of_day(now, ms);
    }

    /// See [`Agreement::begin_read`].
    pub fn begin_read(&mut self, now: Duration) -> u64 {
        self.agreement.handle_time(now);
        self.agreement.begin_read()
    }

    /// See [`Agreement::poll_confirmed_reads`].
    pub fn poll_confirmed_reads(&mut self) -> Option<ConfirmedReads> {
        self.agreement.poll_confirmed_reads()
    }

    /// Handles a new connection to this peer.
    pub fn handle_connected(&mut self, peer: MemberId) {
        self.agreement.handle_connected(peer);
    }

    /// See [`Agreement::handle_process`].
    pub fn handle_process(&mut self, now: Duration, from: MemberId, name: u64) {
        self.agreement.handle_process(now, from, name);
    }

    /// See [`Agreement::handle_keys`].
    pub fn handle_keys(&mut self, now: Duration, peer: MemberId, keys: Vec<KeyId>) -> bool {
        self.agreement.handle_keys(now, peer, keys)
    }

    /// See [`Agreement::handle_sending_key`].
    pub fn handle_sending_key(&mut self, from: MemberId, key: KeyId) {
        self.agreement.handle_sending_key(from, key);
    }

    /// See [`Agreement::revoke_keys`].
    pub fn revoke_keys(&mut self, base_version: u64, keys: RevokedKeys) {
        self.agreement.revoke_keys(base_version, keys);
    }

    /// See [`Agreement::call_off_changes`].
    pub fn call_off_changes(&mut self, base_version: u64) {
        self.agreement.call_off_changes(base_version);
    }

    /// Whether this peer may be sent users' values.
    pub fn may_send_values_to(&self, to: MemberId) -> bool {
        self.agreement.may_send_batches_to(to)
    }

    /// Whether to believe a message that this peer has just sent to the layers above.
    pub fn believes(&mut self, now: Duration, from: MemberId) -> bool {
        self.agreement.handle_time(now);
        self.agreement.applied().is_member(from) && self.agreement.listens_to(from)
    }

    /// Takes a message from a peer whose ID the transport has verified.
    pub fn handle_message(&mut self, now: Duration, from: MemberId, message: Bytes) -> Result<(), Malformed> {
        self.agreement.handle_time(now);
        let (bytes, mut account) = (message.len() as u64, &mut self.ledger.control);
        match envelope::open(message)? {
            Opened::Strategy(_) if !self.agreement.listens_to(from) => {}
            Opened::Strategy(message) => {
                self.strategy.handle_message(now, from, &message, &self.agreement)?
            }
            Opened::Agreement { message, onward, members } => {
                let heard = self.agreement.handle_message(now, from, &message)?;
                self.successors.handle_heard(&heard, members, &self.agreement);
                match heard {
                    Heard::Batch { is_new: true, incarnation, index } => {
                        // The slot's price will need this, when the batch is no longer in the cache.
                        self.agreement.weigh_batch(
                            incarnation,
                            index,
                            quorumline_state::Command::allowance_of,
                        );
                        account = &mut self.ledger.first_copies;
                    }
                    Heard::Batch { is_new: false, .. } => account = &mut self.ledger.second_copies,
                    Heard::Request(incarnation) => self.agreement.strike_requested(
                        from,
                        incarnation,
                        self.strategy.under_way(from, incarnation),
                    ),
                    _ => {}
                }
                self.strategy.handle_heard(now, from, heard, &onward, &self.agreement);
            }
        }
        *account += bytes;
        Ok(())
    }

    /// Like [`Self::handle_message`], for a message that came through a tunnel and so says nothing about the direct
    /// link.
    pub fn handle_tunnelled(
        &mut self,
        now: Duration,
        from: MemberId,
        message: Bytes,
    ) -> Result<(), Malformed> {
        self.agreement.handle_time(now);
        match envelope::open(message)? {
            Opened::Strategy(_) if !self.agreement.listens_to(from) => {}
            Opened::Strategy(message) => self.strategy.handle_tunnelled_message(now, from, &message)?,
            Opened::Agreement { message, members, .. } => {
                let heard = self.agreement.handle_message(now, from, &message)?;
                self.successors.handle_heard(&heard, members, &self.agreement);
                self.strategy.handle_tunnelled_heard(now, from, heard);
            }
        }
        Ok(())
    }

    /// The members that peers have named with their notice of our removal, if our log lacks them.
    pub fn successors(&self) -> Option<&ClientAddresses> {
        self.successors.beyond(self.members())
    }

    /// Says to which peers there is a route through neighbours.
    pub fn set_tunnels(&mut self, tunnel: impl Fn(MemberId) -> Option<Tunnel>) {
        self.strategy.set_tunnels(tunnel);
    }

    /// The bytes of the messages received, by kind. The links count the packets' overhead.
    pub fn ledger(&self) -> Ledger {
        self.ledger
    }

    /// See [`Strategy::handle_removal_remembered`].
    pub fn handle_removal_remembered(&mut self) {
        self.strategy.handle_removal_remembered();
    }

    /// Adds commands to this replica's demand, by which the first proposer is chosen.
    pub fn handle_demand(&mut self, commands: usize) {
        self.strategy.handle_demand(commands);
    }

    /// Says what the link to this peer could take now.
    pub fn handle_capacity(&mut self, to: MemberId, capacity: Capacity) {
        self.strategy.handle_capacity(to, capacity);
    }

    /// How much more of our lane could reach a majority, and whether the links to one are full.
    pub fn allowance(&self) -> (Allowance, bool) {
        self.strategy.allowance(&self.agreement)
    }

    /// See [`Strategy::round_trip_through`].
    pub fn round_trip_through(&self, helper: MemberId, to: MemberId) -> Option<Duration> {
        self.strategy.round_trip_through(self.agreement.me(), helper, to)
    }

    /// The next batch of this class for a peer.
    pub fn poll_batch(&mut self, now: Duration, to: MemberId, class: Class) -> Option<Bytes> {
        if !self.may_send_values_to(to) {
            return None;
        }
        loop {
            let requested = match class {
                // A gap in our lane holds up all that follows it, so filling it has the lane's priority.
                Class::Lane => self.agreement.poll_requested_own_batch(to),
                Class::Repair | Class::CatchUp => {
                    self.agreement.poll_requested_batch(to, class == Class::CatchUp)
                }
                Class::Relay => None,
                Class::Forwarded | Class::Bulk => return None,
            };
            let BatchRef { incarnation, index, onward } = match requested {
                Some((incarnation, index)) => {
                    self.strategy.handle_answered(now, to, incarnation, index);
                    BatchRef { incarnation, index, onward: Vec::new() }
                }
                None => self.strategy.poll_pushed_batch(now, to, class)?,
            };
            if let Some(batch) = self.agreement.lanes().get(incarnation).and_then(|lane| lane.get(index)) {
                return Some(envelope::seal_batch(batch.message(), &onward));
            }
        }
    }

    /// When the link took the oldest batch that we still owe this peer, and that it must therefore resend if it is lost.
    pub fn needed_from(&self, to: MemberId) -> Option<Duration> {
        self.strategy.needed_from(to)
    }

    /// All that there is to send, for a test that has no links to pull it: each peer's batches, and then its messages.
    pub fn take_transmits(&mut self) -> Vec<Transmit> {
        let mut messages = BTreeMap::<_, Vec<_>>::new();
        for to in self.agreement.peers().collect::<Vec<_>>() {
            for class in Class::ALL {
                messages
                    .entry(to)
                    .or_default()
                    .extend(std::iter::from_fn(|| self.poll_batch(self.now, to, class)));
            }
        }
        for (to, control) in self.control.drain(..) {
            messages.entry(to).or_default().extend(control.messages.into_iter().chain(control.status));
        }
        messages.into_iter().map(|(to, messages)| Transmit { to, messages }).collect()
    }

    /// See [`Agreement::handle_applied_elsewhere`].
    pub fn handle_applied_elsewhere(
        &mut self,
        from: MemberId,
        part: &LanePart,
        commands: Range<usize>,
        answer: impl FnMut(u64) -> bool,
    ) {
        self.agreement.handle_applied_elsewhere(from, part, commands, answer);
    }

    /// See [`Agreement::repeat_without_outcomes`].
    pub fn repeat_without_outcomes(&mut self, count: u64, wanted: impl Fn(u64) -> bool) {
        self.agreement.repeat_without_outcomes(count, wanted);
    }

    /// See [`Agreement::handle_skipped`].
    pub fn handle_skipped(&mut self, checkpoint: &Checkpoint, answer: impl FnMut(u64) -> bool) {
        self.agreement.handle_skipped(checkpoint, answer);
    }

    /// See [`Strategy::inflow_bytes_per_s`].
    pub fn inflow_bytes_per_s(&self) -> f64 {
        self.strategy.inflow_bytes_per_s()
    }

    /// What has been agreed, to read only.
    pub fn agreement(&self) -> &Agreement {
        &self.agreement
    }

    /// Every WAL record numbered below `records_end` is synced.
    pub fn handle_synced(&mut self, now: Duration, records_end: u64) {
        self.agreement.handle_synced(records_end);
        self.strategy.handle_synced(now, records_end);
    }

    /// The store's catch-up has received this much from a peer.
    pub fn handle_catch_up_bytes(&mut self, bytes: usize) {
        self.agreement.handle_catch_up_bytes(bytes);
    }

    /// The store's checkpoint at `slot` is synced.
    pub fn handle_durable(&mut self, slot: u64) {
        self.agreement.handle_durable(slot);
    }

    /// The store has synced this cluster version.
    pub fn handle_cluster_version(&mut self, version: ClusterVersion) {
        self.agreement.handle_cluster_version(version);
    }

    /// The store has written a purge, now or at any earlier time.
    pub fn handle_purged(&mut self) {
        self.agreement.handle_purged();
    }

    /// Says what the disk can still take.
    pub fn handle_disk_space(&mut self, limits: DiskSpace) {
        self.agreement.handle_disk_space(limits);
    }

    /// See [`Agreement::handle_memory`].
    pub fn handle_memory(&mut self, is_short: bool) {
        self.agreement.handle_memory(is_short);
    }

    /// Says which part of the retained log the store holds.
    pub fn handle_coverage(&mut self, coverage: Coverage) {
        self.agreement.handle_coverage(coverage);
    }

    /// Says how far the store has skipped entries that it expects from a peer.
    pub fn handle_awaited_to(&mut self, position: u64) {
        self.agreement.handle_awaited_to(position);
    }

    /// The store has copied a peer, or was emptied after damage, and now stands at `checkpoint`.
    pub fn restore(&mut self, _now: Duration, checkpoint: Checkpoint) {
        self.agreement.handle_restored(checkpoint);
    }

    /// Proposes new members in place of those of `base_version`.
    pub fn change_members(
        &mut self,
        _now: Duration,
        base_version: u64,
        list: Vec<Member>,
        terms: ChangeTerms,
    ) -> Result<(), ChangeRefused> {
        let (ready, alive) = (self.strategy.ready(self.agreement.me()), self.strategy.alive());
        self.agreement.change_members(base_version, list, terms, &ready, &alive)
    }

    /// See [`Agreement::advance`].
    pub fn advance(&mut self, now: Duration) {
        self.now = now;
        self.agreement.advance(now);
    }

    /// Acts on everything that was handed in, and on the time that has passed.
    pub fn tick(&mut self, now: Duration) {
        self.now = now;
        // These messages were checked, and any errors reported, when they first arrived.
        self.agreement
            .take_held_messages()
            .into_iter()
            .for_each(|(from, it)| _ = self.handle_message(now, from, it));
        let mut sends = false;
        self.agreement.tick(now, |moves| match &mut self.stand_in {
            None => sends = self.strategy.tick(now, moves),
            Some(stand_in) => {
                self.strategy.observe(now, moves);
                sends = stand_in.tick(now, moves);
            }
        });
        if sends || self.agreement.must_send() {
            let (measurements, mut heartbeats) = self.strategy.take_messages(&self.agreement);
            let seal = |message: Vec<u8>| envelope::seal_strategy_message(&message);
            let measurements = measurements.map(seal);
            let outbox = self.agreement.take_messages();
            let control = |(to, mut messages): (_, Vec<Bytes>)| {
                // Agreement's last message is its status. A removed member gets no heartbeat, and only a notice.
                let Some(heartbeat) = heartbeats.remove(&to) else {
                    if self.agreement.applied().was_removed(to) {
                        let members = ClientAddresses::of(self.members());
                        messages
                            .iter_mut()
                            .for_each(|notice| *notice = envelope::seal_notice(notice, &members));
                    }
                    return (to, Control { messages, status: Vec::new() });
                };
                let status = messages.pop().into_iter().chain([seal(heartbeat)]).collect();
                messages.extend(measurements.clone());
                (to, Control { messages, status })
            };
            self.control = outbox.into_iter().map(control).collect();
            self.agreement.take_hellos().into_iter().for_each(|(to, hello)| self.send_first(to, hello));
        }
        // A membership check may cross several replicas, so send it at once rather than with the next status.
        self.agreement
            .take_membership_checks()
            .into_iter()
            .rev()
            .for_each(|(to, call)| self.send_first(to, call));
        self.agreement.take_inquiries().into_iter().for_each(|(to, inquiry)| self.send_first(to, inquiry));
    }

    /// Adds the probes that are due to the control messages. Call it in every turn, after the tick if there is one.
    pub fn send_probes(&mut self, now: Duration) {
        self.agreement.handle_time(now);
        self.agreement.take_probes().into_iter().for_each(|(to, probing)| self.send_first(to, probing));
    }

    fn send_first(&mut self, to: MemberId, message: Bytes) {
        match self.control.iter_mut().find(|(peer, _)| *peer == to) {
            Some((_, control)) => control.messages.insert(0, message),
            None => self.control.push_back((to, Control { messages: vec![message], status: Vec::new() })),
        }
    }

    /// When to tick if nothing comes in before.
    pub fn next_tick(&self) -> Duration {
        let strategy = if self.stand_in.is_some() { Duration::MAX } else { self.strategy.next_tick() };
        self.agreement.next_tick().min(strategy)
    }

    /// Until then [`Self::advance`] is all that an input needs, since a tick would send nothing.
    pub fn quiet_until(&self) -> Duration {
        let strategy = self.stand_in.is_none().then(|| self.strategy.quiet_until(&self.agreement));
        strategy.unwrap_or_default().min(self.next_tick())
    }

    /// Whether [`Self::poll_control`] or [`Self::poll_batch`] may have anything.
    pub fn has_outgoing(&self) -> bool {
        !self.control.is_empty()
            || self.agreement.has_requested_batches()
            || self.strategy.has_pushed_batches()
    }

    /// From now on the shipped strategy makes no move. It still watches the peers, for the status.
    pub fn set_stand_in(&mut self, stand_in: Box<dyn StandIn>) {
        self.stand_in = Some(stand_in);
    }

    /// The control messages for one peer. The next tick replaces those that were not taken.
    pub fn poll_control(&mut self) -> Option<(MemberId, Control)> {
        self.control.pop_front()
    }

    /// The next records for the WAL.
    pub fn poll_write(&mut self) -> Option<Write> {
        self.agreement.poll_write().inspect(|write| self.strategy.handle_write(self.now, write))
    }

    /// Records that are wanted back from the WAL.
    pub fn poll_read(&mut self) -> Option<Read> {
        self.agreement.poll_read()
    }

    /// See [`Agreement::handle_read`].
    pub fn handle_read(&mut self, read: &Read, records: &[Bytes]) -> Result<(), Malformed> {
        self.agreement.handle_read(read, records)
    }

    /// The next slot for the store. Take it only when the store has room.
    pub fn poll_applied(&mut self) -> Option<Applied> {
        self.agreement.poll_applied()
    }

    /// See [`Agreement::handle_results`].
    pub fn handle_results(&mut self, slot: u64, hash: u64) {
        self.agreement.handle_results(slot, hash);
    }

    /// If the store must copy a peer's state, the peers that it could copy, best first.
    pub fn behind(&self) -> Option<Vec<MemberId>> {
        self.strategy.catch_up_sources(&self.agreement)
    }

    /// Whether to give up copying the peers that were `asked`.
    pub fn should_abandon_catch_up(&self, asked: &[MemberId]) -> bool {
        self.strategy.should_abandon_catch_up(asked, &self.agreement)
    }

    /// How this replica stands, as of the last tick.
    pub fn status(&self, _now: Duration) -> Status {
        self.strategy.status(&self.agreement)
    }

    /// The members, as of the last slot applied.
    pub fn members(&self) -> &Members {
        self.agreement.members()
    }

    /// The lowest ID that no member has ever had.
    pub fn next_member_id(&self) -> MemberId {
        self.agreement.applied().next_member_id()
    }

    /// How many slots before the tip are undecided.
    pub fn open_slots(&self) -> usize {
        self.agreement.tip().undecided.len()
    }

    /// This disk's votes, for a checker.
    pub fn votes(&self) -> Votes {
        self.agreement.votes()
    }

    /// The evidence that our log differs from that of a majority, if there is any.
    pub fn fork(&self) -> Option<Fork> {
        self.agreement.fork()
    }
}
