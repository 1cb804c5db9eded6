//! A running replica. The server's threads become events, each of which may come late.

mod syncs;
mod transfer;

use std::collections::BTreeMap;
use std::time::Duration;
use std::{io, mem};

use bytes::Bytes;
use quorumline_consensus::{Applied, DiskId, MemberId, Replica, Status, Write, describe};
use quorumline_storage::store::{self, Store};
use quorumline_storage::wal::Wal;
pub use transfer::Call;

use crate::env::{Detail, Env, Event, ProcessId};
use crate::plan::Moment;
use crate::promise::Progress;
use crate::reference::Reference;

/// No turn is free, or zero delays would stop the clock.
const TURN_MIN: Duration = Duration::from_micros(200);
/// A paused process's socket holds this many packets.
const INBOX_MAX: usize = 500;
const WAITING_MAX: usize = 100;

/// Why a process stops of its own accord.
#[derive(Debug)]
pub enum Exit {
    Disk(String),
    StoreDamaged(String),
}

impl From<io::Error> for Exit {
    fn from(error: io::Error) -> Self {
        Self::Disk(error.to_string())
    }
}

impl From<store::Error> for Exit {
    fn from(error: store::Error) -> Self {
        match error {
            store::Error::Io(error) => Self::Disk(error.to_string()),
            error => Self::StoreDamaged(error.to_string()),
        }
    }
}

pub enum Input {
    /// The consensus loop wakes, unless it has done so already.
    Turn,
    /// The WAL writer finishes its group.
    Synced,
    Checkpoint,
    Response {
        transfer: u64,
        id: u64,
        bytes: Option<Bytes>,
    },
}

/// A submitted command, and the last slot that anyone had applied by then.
struct Waiting {
    command: Bytes,
    after_slot: u64,
}

pub struct Process {
    pub id: ProcessId,
    pub replica: Replica,
    pub store: Store,
    wal: Wal,
    kept_from: u64,
    started_at: Duration,
    turn_at: Option<Duration>,
    checkpoint_at: Option<Duration>,
    pub paused_until: Duration,
    /// Until then the WAL finishes no sync.
    pub wal_stalled_until: Duration,
    /// Until then the store takes no slot and writes no checkpoint.
    pub store_stalled_until: Duration,

    inbox: Vec<(MemberId, Vec<Bytes>, Option<Progress>)>,
    syncing: Vec<Write>,
    queued: Vec<Write>,
    waiting: BTreeMap<u64, Waiting>,
    tickets: u64,
    transfers: transfer::Transfers,

    /// Whether to say, with each packet, how far this disk has come.
    pub watched: bool,
    /// What we have heard of watched disks, each with the end of the first write made after it.
    heard: Vec<(Progress, Option<u64>)>,
}

impl Process {
    pub fn new(env: &mut Env, id: ProcessId, replica: Replica, wal: Wal, store: Store) -> Self {
        env.schedule(Duration::ZERO, Event::Input(id, Input::Turn));
        env.schedule(env.plan.checkpoint_interval, Event::Input(id, Input::Checkpoint));
        Self {
            id,
            replica,
            store,
            wal,
            kept_from: 0,
            started_at: env.now,
            turn_at: Some(env.now),
            checkpoint_at: Some(env.now + env.plan.checkpoint_interval),
            paused_until: Duration::ZERO,
            wal_stalled_until: Duration::ZERO,
            store_stalled_until: Duration::ZERO,
            inbox: Vec::new(),
            syncing: Vec::new(),
            queued: Vec::new(),
            waiting: BTreeMap::new(),
            tickets: 0,
            transfers: Default::default(),
            watched: false,
            heard: Vec::new(),
        }
    }

    /// This process's own clock.
    pub fn clock(&self, env: &Env) -> Duration {
        env.now - self.started_at
    }

    pub fn status(&self, env: &Env) -> Status {
        self.replica.status(self.clock(env))
    }

    /// The ID under which it votes, if it does.
    pub fn voting_disk(&self, env: &Env) -> Option<DiskId> {
        self.replica.members().get(self.id.host)?.disk.filter(|_| self.status(env).voting)
    }

    /// The ticket that the next command gets.
    pub fn next_ticket(&self) -> u64 {
        self.tickets
    }

    /// Every ticket below this has been answered.
    pub fn answered(&self) -> u64 {
        self.waiting.first_key_value().map_or(self.tickets, |(ticket, _)| *ticket)
    }

    /// Whether clients would turn elsewhere, as they do when the server says that it is busy.
    pub fn is_busy(&self, env: &Env) -> bool {
        env.now < self.paused_until || self.waiting.len() >= WAITING_MAX
    }

    pub fn submit(&mut self, env: &mut Env, reference: &Reference, command: Bytes) {
        if self.replica.submit(self.clock(env), self.tickets, command.clone()).is_ok() {
            self.replica.handle_demand(1);
            env.note(
                self.id.host,
                "takes a command",
                format_args!("of {} bytes as ticket {}", command.len(), self.tickets),
            );
            self.waiting.insert(self.tickets, Waiting { command, after_slot: reference.slot() });
            self.tickets += 1;
            self.wake(env);
        }
    }

    pub fn handle_packet(
        &mut self,
        env: &mut Env,
        from: MemberId,
        messages: Vec<Bytes>,
        progress: Option<Progress>,
    ) {
        if self.inbox.len() < INBOX_MAX {
            self.inbox.push((from, messages, progress));
            self.wake(env);
        }
    }

    pub fn handle_input(
        &mut self,
        env: &mut Env,
        reference: &mut Reference,
        input: Input,
    ) -> Result<(), Exit> {
        match input {
            Input::Turn if self.turn_at.take_if(|at| *at == env.now).is_none() => return Ok(()),
            Input::Checkpoint if self.checkpoint_at.take_if(|at| *at == env.now).is_none() => return Ok(()),
            _ => {}
        }
        let stalled_until = self.paused_until.max(match input {
            Input::Turn => Duration::ZERO,
            Input::Synced => self.wal_stalled_until,
            Input::Checkpoint | Input::Response { .. } => self.store_stalled_until,
        });
        match input {
            Input::Turn if env.now < stalled_until => self.turn_within(env, stalled_until - env.now),
            Input::Checkpoint if env.now < stalled_until => {
                self.checkpoint_within(env, stalled_until - env.now)
            }
            input if env.now < stalled_until => {
                env.schedule(stalled_until - env.now, Event::Input(self.id, input))
            }
            Input::Turn => self.turn(env, reference)?,
            Input::Synced => self.finish_sync(env)?,
            Input::Checkpoint => self.checkpoint(env)?,
            Input::Response { transfer, id, bytes } => {
                self.handle_response(env, reference, transfer, id, bytes)?
            }
        }
        Ok(())
    }

    fn wake(&mut self, env: &mut Env) {
        if self.turn_at.is_none_or(|at| at > env.now + env.plan.wake_time) {
            let after = env.up_to(env.plan.wake_time);
            self.turn_within(env, after);
        }
    }

    fn turn_within(&mut self, env: &mut Env, after: Duration) {
        let after = after.max(TURN_MIN);
        if self.turn_at.is_none_or(|at| at > env.now + after) {
            self.turn_at = Some(env.now + after);
            env.schedule(after, Event::Input(self.id, Input::Turn));
        }
    }

    fn turn(&mut self, env: &mut Env, reference: &mut Reference) -> Result<(), Exit> {
        let (me, now) = (self.id.host, self.clock(env));
        for (from, messages, progress) in mem::take(&mut self.inbox) {
            for message in messages {
                if env.traces(Detail::Messages) {
                    env.trace(Detail::Messages, me, format_args!("<- {from} {}", describe(&message)));
                }
                self.replica.handle_message(now, from, message).expect("a replica's message is well formed");
            }
            self.heard.extend(progress.map(|progress| (progress, None)));
        }
        self.replica.tick(now);
        assert_eq!(self.replica.fork(), None, "replica {me} believes that it has forked");
        env.count_work(self.replica.open_slots());

        while let Some(write) = self.replica.poll_write() {
            self.heard.iter_mut().for_each(|(_, end)| *end = end.or(Some(write.end)));
            self.queued.push(write);
        }
        self.start_sync(env);
        let progress = self
            .watched
            .then(|| self.status(env).votes)
            .flatten()
            .map(|votes| Progress { of: self.id, votes });
        while let Some(transmit) = self.replica.poll_transmit() {
            env.send(me, transmit, progress);
        }
        self.review_catch_up(env);
        while !self.transfers.is_catching_up() && env.now >= self.store_stalled_until && self.store.has_room()
        {
            if let Some(sources) = self.replica.behind() {
                self.catch_up(env, sources);
            } else if let Some(applied) = self.replica.poll_applied() {
                self.apply(env, reference, &applied)?;
            } else {
                break;
            }
        }
        if self.store.wants_checkpoint() || !self.store.has_room() {
            self.checkpoint_within(env, env.plan.sync_time);
        }
        self.turn_within(env, self.replica.next_tick().saturating_sub(now));
        Ok(())
    }

    fn apply(&mut self, env: &mut Env, reference: &mut Reference, applied: &Applied) -> Result<(), Exit> {
        let (me, number) = (self.id.host, applied.checkpoint.slot());
        env.trace(
            Detail::Events,
            me,
            format_args!("applies slot {number}: {} commands", applied.commands.len()),
        );
        assert_eq!(number, self.store.head().slot + 1, "replica {me} hands its store the wrong slot");
        if number > reference.slot() {
            let is_change = applied.checkpoint.members() != reference.members();
            env.reach(me, if is_change { Moment::ChangesMembers } else { Moment::Decides });
        }
        let slot = reference.handle_applied(applied);
        let commands = applied.commands.iter().map(|command| &command.bytes);
        let answers = self.store.apply(number, applied.checkpoint.encode(), commands)?;
        assert_eq!(answers, slot.answers, "replica {me} answers differently in slot {number}");

        for command in &applied.commands {
            let Some(ticket) = command.ticket else { continue };
            let waiting = self.waiting.remove(&ticket).expect("a ticket comes back once");
            assert!(
                waiting.command == command.bytes,
                "replica {me} gives ticket {ticket} to another command"
            );
            // This is what makes a barrier a linearizable read, and orders appends in real time.
            assert!(number > waiting.after_slot, "replica {me} answers ticket {ticket} from the past");
            env.note(me, "answers", format_args!("ticket {ticket}"));
        }
        Ok(())
    }
}
