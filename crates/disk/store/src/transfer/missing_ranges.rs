//! Which parts of the log each peer has said that it lacks. Peers may keep logs of different lengths, so what one has
//! trimmed, another may still hold.

use std::collections::BTreeMap;
use std::ops::Range;

use super::wire::Reply;

/// How many holes are remembered of each peer.
const HOLES_MAX: usize = 16;

#[derive(Default)]
struct Peer {
    is_answering: bool,
    first: u64,
    /// In order of position.
    holes: Vec<Range<u64>>,
}

impl Peer {
    /// The first position from `from` on that it may hold.
    fn next_held(&self, from: u64) -> u64 {
        let past = |position, hole: &Range<u64>| if hole.contains(&position) { hole.end } else { position };
        self.holes.iter().fold(from.max(self.first), past)
    }
}

pub(super) struct MissingRanges(BTreeMap<u32, Peer>);

impl MissingRanges {
    /// `are_answering` is what to assume of each peer until a request to it ends.
    pub fn new(peers: &[u32], are_answering: bool) -> Self {
        Self(peers.iter().map(|&id| (id, Peer { is_answering: are_answering, ..Peer::default() })).collect())
    }

    pub fn handle_reply(&mut self, id: u32, reply: &Reply) {
        // The others may have filled their holes from this peer before it trimmed, so they must say so again.
        if matches!(reply, Reply::Trimmed { first, .. } if *first > self.0[&id].first) {
            self.0.values_mut().for_each(|peer| peer.holes.clear());
        }
        let peer = self.0.get_mut(&id).expect("only peers are asked");
        peer.is_answering = !matches!(reply, Reply::Unavailable);
        match reply {
            Reply::Trimmed { first, .. } => peer.first = peer.first.max(*first),
            Reply::NotBackfilled { hole } => {
                peer.holes.retain(|old| old.end <= hole.start || hole.end <= old.start);
                peer.holes.truncate(HOLES_MAX - 1);
                peer.holes.insert(peer.holes.partition_point(|old| old.start < hole.start), hole.clone());
            }
            Reply::Entries(_) => peer.holes.clear(),
            Reply::Index(_) | Reply::File(_) | Reply::Rows(_) | Reply::RowsForgotten | Reply::Unavailable => {
            }
        }
    }

    /// The first position from `from` on that a peer that answers may hold.
    pub fn next_on_offer(&self, from: u64) -> u64 {
        let answering = self.0.values().filter(|peer| peer.is_answering);
        answering.map(|peer| peer.next_held(from)).min().unwrap_or(from)
    }

    /// The first position from `from` on that any peer may hold, even one that is away.
    pub fn next_anywhere(&self, from: u64) -> u64 {
        self.0.values().map(|peer| peer.next_held(from)).min().unwrap_or(from)
    }

    /// Some peer has trimmed the log below this.
    pub fn trimmed_to(&self) -> u64 {
        self.0.values().map(|peer| peer.first).max().unwrap_or(0)
    }
}
