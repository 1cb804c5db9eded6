//! The formats of each cluster version, and which versions this release supports.

use crate::number::{ClusterVersion, VersionRange};
use crate::rehearsal;

/// The number that each kind of bytes begins with, when it is written at one cluster version.
///
/// The connections between replicas, and to followers, need no column: they negotiate the cluster version itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Formats {
    pub version: ClusterVersion,
    /// A command in the log. It also selects the rules by which the command is applied.
    pub command: u64,
    /// Agreement's messages, its records in the WAL, and its checkpoint in the store.
    pub consensus: u8,
    /// The rows in which the state machine is saved.
    pub rows: u64,
    /// The store's files, and backups. Its manifest also names the cluster version, from version 3 on.
    pub store: u32,
    /// The framing of the WAL's files.
    pub wal: u32,
    /// The requests and replies with which a replica copies a peer's store.
    pub transfer: u32,
    /// The layout of a replica's data folder.
    pub data_folder: u32,
    /// The anchor that a host keeps for each data folder, and the folder's note of it.
    pub anchor: u8,
    pub constants: Constants,
}

/// The numbers that decide outcomes when a command is applied. Two releases that differed in one would fork the log.
/// The sizes of the state machine's tables do too, but those are fixed at a cluster's founding, and saved with its state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Constants {
    pub service_name_bytes_max: usize,
    pub rights_bytes_max: usize,
    /// Outcomes are remembered, and forgotten, in pages of this many sequence numbers.
    pub page_sequences: u64,
    /// What an empty page counts for, in outcomes.
    pub page_weight: usize,
    /// How many services may hold keys, as a multiple of those that may have rights.
    pub payers_per_service_max: usize,
    /// What a key is charged beyond its name and value.
    pub key_overhead_bytes: usize,
    /// The cluster's quota, unless an operator has set one.
    pub cluster_live_bytes: u64,
    pub cluster_uncompacted_bytes: u64,
    /// Each service's default quota: its live bytes, its leased keys, and the services that it may grant rights to.
    pub service_quota: [u64; 3],
    /// The most that a transaction may scan and delete, and what one comparison may read of values for free.
    pub allowance_max: u64,
    pub compared_bytes_free: usize,
    /// The memory of the table of leases, and what each of its items counts for beyond its key.
    pub lease_table_bytes: [usize; 2],
    /// How recently a waiter must have claimed a lock, for a release to hand the lock to it.
    pub handover_age_ms_max: u64,
}

const V2: Formats = Formats {
    version: ClusterVersion::FIRST,
    command: 6,
    consensus: 5,
    rows: 2,
    store: 7,
    wal: 4,
    transfer: 6,
    data_folder: 1,
    anchor: 1,
    constants: Constants {
        service_name_bytes_max: 64,
        rights_bytes_max: 4 << 10,
        page_sequences: 64,
        page_weight: 8,
        payers_per_service_max: 4,
        key_overhead_bytes: 64,
        cluster_live_bytes: 16_000_000_000,
        cluster_uncompacted_bytes: 2_000_000_000,
        service_quota: [1_000_000_000, 2500, 64],
        allowance_max: 4 << 20,
        compared_bytes_free: 4 << 10,
        lease_table_bytes: [64_000_000, 180],
        handover_age_ms_max: 1000,
    },
};

const V3: Formats = Formats { version: ClusterVersion::V3, command: 7, consensus: 6, ..V2 };

const V4: Formats = Formats { version: ClusterVersion::V4, command: 8, consensus: 7, transfer: 7, ..V3 };

const V5: Formats = Formats { version: ClusterVersion::V5, command: 9, consensus: 8, wal: 7, ..V4 };

/// One row for each cluster version, oldest first. A row never changes once it has been released.
pub const TABLE: &[Formats] = &[
    V2,
    V3,
    V4,
    V5,
    #[cfg(feature = "rehearsal")]
    Formats { version: rehearsal::NEXT, command: V5.command + 1, consensus: V5.consensus + 1, ..V5 },
];

impl Formats {
    /// The oldest version with such formats, among those that this release can read.
    pub fn find(is_wanted: impl Fn(&Self) -> bool) -> Option<ClusterVersion> {
        let version = TABLE.iter().find(|formats| is_wanted(formats))?.version;
        version.check().is_ok().then_some(version)
    }
}

impl ClusterVersion {
    /// Panics unless this build knows the version.
    pub const fn formats(self) -> &'static Formats {
        &TABLE[(self.0 - Self::FIRST.0) as usize]
    }

    /// Fails if a cluster at this version has left this release behind.
    #[inline]
    pub fn check(self) -> Result<(), TooOld> {
        if self <= Self::NEWEST || self <= supported().newest { Ok(()) } else { Err(TooOld(self)) }
    }
}

/// A number from [`TABLE`] that no version changes, so that its user needs no cluster version.
/// It stops compiling when a new row does change it.
#[macro_export]
macro_rules! same_at_every_version {
    ($($column:tt)+) => {
        const {
            let number = $crate::ClusterVersion::FIRST.formats().$($column)+;
            assert!(
                $crate::TABLE[$crate::TABLE.len() - 1].$($column)+ == number,
                "this number now depends on the cluster version, so its user must be given that"
            );
            number
        }
    };
}

/// The cluster versions at which this binary can run.
pub fn supported() -> VersionRange {
    let newest = if rehearsal::is_playing_next() { rehearsal::NEXT } else { ClusterVersion::NEWEST };
    VersionRange { oldest: ClusterVersion::OLDEST, newest }
}

/// The cluster versions whose formats this binary can read. An old WAL holds commands and records of any of them, and a replica of
/// release 0.4.0 sends version 3's messages while its store is empty.
pub fn readable() -> VersionRange {
    VersionRange { oldest: ClusterVersion::FIRST, ..supported() }
}

/// This binary's release, such as `0.2.0`.
pub fn release() -> &'static str {
    match rehearsal::is_playing_next() {
        true => concat!(env!("CARGO_PKG_VERSION"), "+next"),
        false => env!("CARGO_PKG_VERSION"),
    }
}

/// The cluster has reached this version, which this binary does not support.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the cluster version is {0}, and this binary (release {release}) supports only {range}. Nothing is lost: \
     start a release that supports cluster version {0} on the same data",
    release = release(),
    range = supported()
)]
pub struct TooOld(pub ClusterVersion);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_table_has_a_row_for_each_version_and_no_format_goes_back() {
        assert!(TABLE.iter().all(|row| row.version.formats() == row));
        assert_eq!(ClusterVersion::NEWEST.formats().version, ClusterVersion::NEWEST);
        let numbers = |it: &Formats| {
            [
                it.command as u32,
                it.consensus.into(),
                it.rows as u32,
                it.store,
                it.wal,
                it.transfer,
                it.data_folder,
                it.anchor.into(),
            ]
        };
        for (earlier, later) in TABLE.iter().zip(&TABLE[1..]) {
            assert!(numbers(earlier).iter().zip(numbers(later)).all(|(earlier, later)| *earlier <= later));
        }
    }
}
