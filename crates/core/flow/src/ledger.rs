//! What the bytes that a replica receives from its peers are spent on.

use std::ops::AddAssign;

/// Running totals of received bytes. What `total` holds beyond the other fields is framing: the headers of packets and
/// messages, the padding that measures a link, and the pieces of messages that never became whole.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ledger {
    /// Whole packets, with the headers of QUIC, UDP and IP.
    pub total: u64,
    /// Batches that the replica did not have yet.
    pub first_copies: u64,
    /// Batches and resent packets that it already had.
    pub second_copies: u64,
    /// Votes, statuses, heartbeats, outcomes and the links' reports.
    pub control: u64,
    /// Packets of forward error correction.
    pub error_correction: u64,
    /// Transfers of a store's state and of its old log.
    pub transfers: u64,
}

impl Ledger {
    /// Each total under the name that metrics give it.
    pub fn by_content(&self) -> [(&'static str, u64); 5] {
        [
            ("first_copies", self.first_copies),
            ("second_copies", self.second_copies),
            ("control", self.control),
            ("error_correction", self.error_correction),
            ("transfers", self.transfers),
        ]
    }
}

impl AddAssign for Ledger {
    fn add_assign(&mut self, other: Self) {
        self.total += other.total;
        self.first_copies += other.first_copies;
        self.second_copies += other.second_copies;
        self.control += other.control;
        self.error_correction += other.error_correction;
        self.transfers += other.transfers;
    }
}
