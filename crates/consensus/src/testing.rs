//! Short names for what the unit tests build most.

use std::sync::Arc;
use std::time::Duration;

use crate::cut::{Cut, Prefix, Run};
use crate::era::Value;
use crate::lane::{Batch, Header};
use crate::members::{DiskId, Member, MemberId, Members};
use crate::message::{Holding, Status};
use crate::peer::{Peer, Peers};

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn run(member: u32, generation: u64) -> Run {
    Run { member: MemberId(member), generation, nonce: 0 }
}

pub fn cut(run: Run, count: u64) -> Cut {
    let mut cut = Cut::default();
    cut.extend(Prefix { run, count });
    cut
}

pub fn value(run: Run, count: u64) -> Arc<Value> {
    Arc::new(Value { cut: cut(run, count), next: None })
}

pub fn batch(run: Run, index: u64) -> Arc<Batch> {
    Batch::new(Header { run, index, continued: false, opens: None, change: None }, &[b"command"])
}

/// Voters whose disks are numbered as they are.
pub fn members(ids: impl IntoIterator<Item = u32>) -> Members {
    let member = |id: u32| Member {
        id: MemberId(id),
        name: id.to_string(),
        peer_address: String::new(),
        client_address: String::new(),
        disk: Some(DiskId(id.into())),
    };
    Members { version: 0, list: ids.into_iter().map(member).collect() }
}

/// A healthy peer's status.
pub fn status(member: u32, applied: u64) -> Status {
    Status {
        run: run(member, 1),
        disk: DiskId(member.into()),
        votes: None,
        sent_at: Duration::ZERO,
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
        comparison: None,
    }
}

/// What a status says of a lane that its sender holds so far, and has applied none of.
pub fn holds(run: Run, count: u64) -> Holding {
    Holding { applied: Prefix { run, count: 0 }, more: count }
}

impl Peers {
    /// Member 0's peers among seven. Those from 1 on that have a round trip are healthy, and stay prompt.
    pub fn at_distances(round_trips_ms: &[u64]) -> Self {
        let mut peers = Self::default();
        for (id, round_trip) in (1..).zip(round_trips_ms) {
            let peer = peers.peer(id);
            peer.status = Some(status(id, 0));
            peer.link.handle_message(ms(0));
            peer.link.handle_promise(ms(1 << 30));
            peer.link.handle_round_trip(ms(0), ms(*round_trip));
        }
        peers.pass_to(0);
        peers
    }

    pub fn pass_to(&mut self, now_ms: u64) {
        self.tick(ms(now_ms), MemberId(0), &members(0..7));
    }

    pub fn peer(&mut self, id: u32) -> &mut Peer {
        self.sender(ms(0), MemberId(id)).unwrap()
    }

    pub fn said(&mut self, id: u32) -> &mut Status {
        self.peer(id).status.as_mut().unwrap()
    }

    /// The peer is late from the next millisecond on.
    pub fn silence(&mut self, id: u32, now_ms: u64) {
        let link = &mut self.peer(id).link;
        link.handle_message(ms(now_ms) - link.slack());
        link.handle_promise(ms(0));
    }

    pub fn revive(&mut self, id: u32) {
        self.peer(id).link.handle_promise(ms(1 << 30));
    }

    /// Makes the link's round trip this much longer than its least.
    pub fn queue(&mut self, id: u32, queue_ms: u64) {
        let link = &mut self.peer(id).link;
        // By degrees, or it would pass for a longer path.
        let least = link.round_trip().unwrap();
        [4, 5]
            .into_iter()
            .for_each(|halves| link.handle_round_trip(ms(0), least + halves * ms(queue_ms) / 2));
    }
}
