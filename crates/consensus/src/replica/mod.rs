//! One replica's consensus: the lanes, registers and peers put together.
//!
//! A [tick](Replica::tick) does each duty in turn, and each has a file:
//!
//! | file | duty |
//! |---|---|
//! | `senders` | refuses removed members and strangers |
//! | `receive` | files each message away; nothing else happens until the tick |
//! | `fork` | compares our log with each peer's, and says who must stop if they differ |
//! | `identity` | decides whether our disk may vote, and asks for its vote back if not |
//! | `recorder` | votes for what we hold, and shows a vote once it is synced |
//! | `walk` | runs the proposer in each open slot, and finds the tip of the log |
//! | `apply` | turns decided slots into commands for the store |
//! | `propose` | opens the next slot, or hedges in it |
//! | `order` | picks the hedging order |
//! | `retire` | frees what synced stores have passed |
//! | `coverage` | tells which entries are on enough stores for a catch-up to skip them |
//! | `send` | makes batches, statuses and reports |

mod apply;
mod coverage;
mod fork;
mod history;
mod identity;
mod order;
mod propose;
mod receive;
mod recorder;
mod retire;
mod send;
mod senders;
mod start;
mod status;
#[cfg(test)]
mod tests;
mod walk;

use std::collections::VecDeque;
use std::time::Duration;

pub use apply::{Applied, Command};
use bytes::Bytes;
pub use fork::Fork;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
pub use send::Transmit;
pub use start::Start;
pub use status::{PeerStatus, Status, Votes};

use crate::checkpoint::Checkpoint;
use crate::lane::{Fetcher, Lanes, OwnLane, Spread};
use crate::limits::{COMMAND_BYTES_MAX, LANE_BYTES_MAX};
use crate::members::{MemberId, Members};
use crate::message::{Coverage, Spans};
use crate::peer::{Backers, Marks, Peers};
use crate::settings::Settings;
use crate::wal::{Record, Retired, Wal, Write};

/// A tick that comes this late means that we were not running.
const STALL: Duration = Duration::from_millis(5);

/// Too much of our lane is unapplied. The command was not taken; offer it again later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("too many commands are waiting to be applied")]
pub struct Busy;

/// The consensus of one replica.
///
/// Feed it with [`submit`](Self::submit) and the `handle_*` methods. After each burst of those, and
/// at [`next_tick`](Self::next_tick), call [`tick`](Self::tick) and then drain the `poll_*`
/// methods. `now` is the time since any fixed moment, and must not go backward.
#[derive(Debug)]
pub struct Replica {
    me: MemberId,
    settings: Settings,
    rng: ChaCha8Rng,
    /// The latest time that we were given.
    now: Duration,
    wal: Wal,

    identity: identity::Identity,
    marks: Marks,
    senders: senders::Senders,
    peers: Peers,
    /// The peers whose logs differ from ours.
    divergences: fork::Divergences,
    view: status::View,

    own: OwnLane,
    lanes: Lanes,
    fetcher: Fetcher,
    spread: Spread,

    recorder: recorder::Recorder,
    proposing: propose::Proposing,
    ordering: order::Ordering,
    /// Recent slots that decided the first proposer's value.
    decided: Spans,
    backers: Backers,
    open_slots: usize,

    history: history::History,
    /// The last slot given to the store, and the last that it has synced.
    delivered: u64,
    durable: Retired,
    coverage: Coverage,
    /// False while the store is empty, and so at no slot at all.
    store_known: bool,
    /// Where the store last jumped to.
    restored: Option<Checkpoint>,
    /// Slots up to here have no register any more, and never get one again.
    retired: Retired,
    /// Later points that a majority has synced, oldest first, while our store is behind.
    deferred: VecDeque<Retired>,

    sending: send::Sending,
}

impl Replica {
    /// Adds a command to our lane. It comes back from [`Self::poll_applied`] with this `ticket`,
    /// once. Every replica sees it at least once, and more often if it had to be sent again.
    pub fn submit(&mut self, now: Duration, ticket: u64, command: Bytes) -> Result<(), Busy> {
        assert!(command.len() <= COMMAND_BYTES_MAX, "the caller must refuse oversized commands");
        self.set_clock(now);
        if self.own.unapplied_bytes + command.len() > LANE_BYTES_MAX {
            return Err(Busy);
        }
        self.own.submit(ticket, command);
        Ok(())
    }

    /// The caller is holding our lane to what the links carry. They then show no queue, yet have no room for a relay.
    pub fn handle_overload(&mut self, now: Duration) {
        self.peers.handle_overload(now);
    }

    /// This many more of our commands should draw the first proposer our way. The caller leaves out
    /// a flood's, which would take it from everyone else, and a backlog's, which will soon be gone.
    pub fn handle_demand(&mut self, commands: usize) {
        self.sending.commands.add(commands);
    }

    /// Every WAL record numbered below `records_end` is synced.
    pub fn handle_synced(&mut self, now: Duration, records_end: u64) {
        self.set_clock(now);
        self.wal.handle_synced(now, records_end);
        while let Some((slot, register)) = self.recorder.poll_synced(&self.wal) {
            self.show(slot, register);
        }
    }

    /// The link to this peer takes only so many bytes of messages a second, or (`None`) all that we send.
    pub fn handle_capacity(&mut self, to: MemberId, bytes_per_s: Option<f64>) {
        if let Some((_, peer)) = self.peers.all_mut().find(|(id, _)| *id == to) {
            peer.link.capacity_bytes_per_s = bytes_per_s;
        }
    }

    /// Acts on everything that was handed in, and on the time that has passed.
    pub fn tick(&mut self, now: Duration) {
        self.set_clock(now);
        self.peers.tick(now, self.me, self.history.applied.members());
        self.update_view();
        self.check_identity();
        self.marks.trim(|id| self.history.applied.is_member(id));
        self.divergences.retain(|id, _| self.peers.get(*id).is_some());
        self.deliver();
        let mut tip = self.walk_and_apply();
        self.review_senders(tip.number == self.history.applied.slot + 1);
        self.update_order(&tip);
        self.hedge(&mut tip);
        self.unstick(&tip);
        self.retire();
        // A catch-up replaces fetching the slots' batches. But if only a minority is known to have dropped our
        // next slot, there may be nobody to copy, while the rest still hold what that slot needs.
        let is_in_doubt = self.view.is_stalled && self.view.outrun_by < self.members().quorum();
        let applied = (!self.view.behind || is_in_doubt).then_some(&self.history.applied.cut);
        if self.has_room() {
            self.fetcher.tick(now, self.own.end.run, &self.lanes, applied, &mut self.peers);
        } else {
            self.fetcher = Fetcher::default();
        }
        self.spread.tick(now, &self.lanes, &self.peers);
        self.send(&tip);
        self.open_slots = tip.undecided.len();
    }

    /// When to call [`Self::tick`] if nothing comes in before.
    pub fn next_tick(&self) -> Duration {
        self.sending.next_tick
    }

    /// How many undecided slots the last tick had to look at.
    pub fn open_slots(&self) -> usize {
        self.open_slots
    }

    /// The next records for the WAL.
    pub fn poll_write(&mut self) -> Option<Write> {
        if !self.wal.wants_write() {
            return None;
        }
        if self.marks.unwritten {
            self.wal.add_urgent(&Record::Marks(self.marks.take_record()));
        }
        Some(self.wal.take_write(self.now))
    }

    /// The members, as of the last slot applied.
    pub fn members(&self) -> &Members {
        self.history.applied.members()
    }

    /// The lowest ID that a new member may take.
    pub fn next_member_id(&self) -> MemberId {
        self.history.applied.next_member_id()
    }

    fn set_clock(&mut self, now: Duration) {
        let stall = now.saturating_sub(self.now.max(self.sending.next_tick));
        if stall > STALL {
            self.peers.forgive(now, stall);
        }
        self.now = now;
    }

    /// Slots up to here are decided. We never vote in them, since we may have dropped their registers.
    fn settled(&self) -> u64 {
        self.history.applied.slot.max(self.retired.slot)
    }

    fn deliver(&mut self) {
        let settled = self.settled();
        self.recorder
            .deliver(settled, self.identity.voting, &self.lanes, &mut self.wal, || self.rng.next_u64());
    }
}
