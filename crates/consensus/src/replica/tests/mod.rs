//! One replica, fed by hand. These hold each guard on its own: the simulator seldom finds the
//! coincidence that makes a missing one break a promise, and some only save space or time.

mod apply;
mod coverage;
mod hedge;
mod identity;
mod open;
mod order;
mod propose;
mod receive;
mod recorder;
mod retire;
mod send;
mod view;
mod walk;

use std::time::Duration;

use bytes::Bytes;

use super::{Replica, Start, Transmit};
use crate::checkpoint::Checkpoint;
use crate::codec::encode;
use crate::cut::Run;
use crate::era::Era;
use crate::members::{DiskId, MemberId};
use crate::message::{Message, Status};
use crate::peer::Peers;
use crate::settings::Settings;
use crate::testing::{batch, cut, holds, members, ms, run, status, value};
use crate::wal::genesis_record;

const NOW: Duration = Duration::ZERO;
const LANE: Run = Run { member: MemberId(1), generation: 1, nonce: 0 };

/// Member 0.
fn start(checkpoint: Checkpoint, first_record: u64, records: Vec<Bytes>) -> Replica {
    let (me, settings) = (MemberId(0), Settings::default());
    Replica::start(Start { me, settings, seed: [0; 32], checkpoint, first_record, records }, NOW).unwrap()
}

fn founder(count: u32) -> Replica {
    start(Checkpoint::genesis(members(0..count)), 0, vec![genesis_record(DiskId(0))])
}

/// Where three founders stand after this many slots, each with one batch of [`LANE`].
fn after(slot: u64) -> Checkpoint {
    Checkpoint { slot, cut: cut(LANE, slot), ..Checkpoint::genesis(members(0..3)) }
}

/// A voter of five in an era with this hedging order. Its peers are healthy, its floor is 50 ms and its patience 216.
fn voter(order: &[u32]) -> Replica {
    let mut replica = founder(5);
    replica.sync();
    (replica.identity.voting, replica.peers) = (true, Peers::at_distances(&[100, 20, 50, 60]));
    let order = order.iter().map(|id| if *id == 0 { replica.own.end.run } else { run(*id, 1) }).collect();
    replica.history.applied.era = Era::new(members(0..5).into(), 1, order);
    replica
}

impl Replica {
    /// Ticks as if it had been running all along. Gives what it sent to each peer.
    fn tick_at(&mut self, now_ms: u64) -> Vec<Transmit> {
        self.now = ms(now_ms);
        // These peers need no waking.
        self.peers.all_mut().for_each(|(_, peer)| peer.link.summon(ms(now_ms), false));
        self.tick(self.now);
        std::iter::from_fn(|| self.poll_transmit()).collect()
    }

    /// These peers say that they find `late` late.
    fn missed_by(&mut self, peers: &[u32], late: u32) {
        peers.iter().for_each(|id| self.peers.said(*id).late.push(MemberId(late)));
    }

    fn receive(&mut self, from: u32, message: &Message) {
        self.handle_message(self.now, MemberId(from), encode(message)).unwrap();
    }

    /// Takes what is waiting to be sent to this peer.
    fn outbox(&mut self, to: u32) -> Vec<Bytes> {
        std::mem::take(&mut self.peers.sender(self.now, MemberId(to)).unwrap().outbox)
    }

    fn hear(&mut self, status: Status) {
        self.receive(status.run.member.0, &Message::Status(status));
        self.peers.tick(self.now, self.me, self.history.applied.members());
        self.update_view();
    }

    /// Gives the records that it synced.
    fn sync(&mut self) -> Vec<Bytes> {
        let Some(write) = self.poll_write() else { return Vec::new() };
        self.handle_synced(self.now, write.end);
        write.records
    }

    /// Applies the slots that lead to [`after`].
    fn apply_through(&mut self, last: u64) {
        for number in self.history.applied.slot + 1..=last {
            self.keep(&batch(LANE, number - 1), None);
            self.recorder.slot(NOW, self.history.applied.next_slot()).decided = Some(value(LANE, number));
            self.apply();
        }
    }

    fn deliver_all(&mut self) -> usize {
        std::iter::from_fn(|| self.poll_applied()).count()
    }
}
