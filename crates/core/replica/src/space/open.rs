//! How many slots and barriers may be undecided.
//!
//! Neither takes credit, since even disks that are full must be able to decide. But nothing frees their records until they
//! are decided, so they must fit in what the thresholds leave over:
//!
//! - Credit stops appends at one unit, and a store applies down to a quarter. Slots and barriers may each take a quarter
//!   in between, so that a majority can still apply what it has admitted.
//! - A WAL takes batches down to half a unit, and votes down to a quarter. So the votes of the open slots fit even a disk
//!   that the others have overrun, should they come to need it.
//!
//! The first bound uses the majority's unit, and the second the smallest file system's. So other programs' files on a
//! minority of the disks slow nothing.

use crate::limits::{BARRIER_BYTES, BARRIERS_MAX, OPEN_MIN, SLOT_BYTES_PER_LANE};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OpenMax {
    pub slots: u64,
    /// In each lane.
    pub barriers: usize,
}

impl Default for OpenMax {
    fn default() -> Self {
        Self { slots: u64::MAX, barriers: BARRIERS_MAX }
    }
}

impl OpenMax {
    /// Takes each voter's unit as last reported, and what that would be without other programs.
    pub fn of(units: impl Iterator<Item = (u64, u64)>, own_unit_max: u64, quorum: usize, lanes: u64) -> Self {
        let (mut units, units_max): (Vec<_>, Vec<_>) = units.unzip();
        units.sort_by_key(|unit| std::cmp::Reverse(*unit));
        let of_majority = units.get(quorum - 1).copied();
        let bytes = units_max.into_iter().chain(of_majority).fold(own_unit_max, u64::min) / 4;
        let count = |each: u64| (bytes / (lanes * each)).max(OPEN_MIN);
        Self {
            slots: count(SLOT_BYTES_PER_LANE),
            barriers: count(BARRIER_BYTES).min(BARRIERS_MAX as u64) as usize,
        }
    }
}

/// The space for votes that a disk must keep even if a quarter of its unit is less. It is for the slots that may be open
/// anyway, and as many more to give an emptied peer its vote back.
pub fn least_bytes(lanes: u64) -> u64 {
    2 * OPEN_MIN * lanes * SLOT_BYTES_PER_LANE
}
