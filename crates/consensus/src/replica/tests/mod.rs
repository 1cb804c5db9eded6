//! One replica, fed by hand. These hold each guard on its own: the simulator seldom finds the
//! coincidence that makes a missing one break a promise, and some only save space or time.

mod apply;
mod coverage;
mod identity;
mod propose;
mod receive;
mod recorder;
mod retire;
mod walk;

use std::time::Duration;

use bytes::Bytes;

use super::{Replica, Start};
use crate::checkpoint::Checkpoint;
use crate::codec::encode;
use crate::cut::Run;
use crate::members::{DiskId, MemberId};
use crate::message::{Message, Status};
use crate::settings::Settings;
use crate::testing::{batch, cut, members, run, value};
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

/// A healthy peer's status.
fn status(member: u32, applied: u64) -> Status {
    Status {
        run: run(member, 1),
        disk: DiskId(member.into()),
        votes: None,
        sent_at: NOW,
        next_within: Duration::from_secs(1),
        echo: None,
        working: false,
        current: true,
        voting: true,
        late: Vec::new(),
        applied,
        history_from: 1,
        lanes: Vec::new(),
        backed: Default::default(),
        backers: Default::default(),
        decided: Default::default(),
        relay: Vec::new(),
    }
}

impl Replica {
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
