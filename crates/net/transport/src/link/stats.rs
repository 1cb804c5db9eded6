//! A link's counters.

use std::time::Duration;

use crate::PeerId;
use crate::endpoint::Connection;

/// The state of one link, and its totals since it was opened.
#[derive(Clone, Debug, Default)]
pub struct LinkStats {
    pub peer: PeerId,
    /// There is a live connection, and the peer answers on it.
    pub connected: bool,
    pub round_trip: Option<Duration>,
    /// Whole IP packets.
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub connections_opened: u64,
}

#[derive(Default)]
pub struct Tally {
    /// Without the bytes of the open connections, which count their own.
    pub totals: LinkStats,
    connections: Vec<Connection>,
}

impl Tally {
    pub fn add(&mut self, connection: Connection) {
        self.settle();
        self.totals.connections_opened += 1;
        self.connections.push(connection);
    }

    pub fn open(&mut self) -> &[Connection] {
        self.settle();
        &self.connections
    }

    pub fn sum(&self) -> LinkStats {
        let mut sum = self.totals.clone();
        self.connections.iter().for_each(|connection| add_bytes(&mut sum, connection));
        sum
    }

    fn settle(&mut self) {
        for closed in self.connections.extract_if(.., |connection| connection.close_reason().is_some()) {
            add_bytes(&mut self.totals, &closed);
        }
    }
}

fn add_bytes(totals: &mut LinkStats, connection: &Connection) {
    let header_bytes = if connection.remote_address().ip().to_canonical().is_ipv4() { 28 } else { 48 };
    let stats = connection.stats();
    totals.sent_bytes += stats.udp_tx.bytes + stats.udp_tx.datagrams * header_bytes;
    totals.received_bytes += stats.udp_rx.bytes + stats.udp_rx.datagrams * header_bytes;
}
