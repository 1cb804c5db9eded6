//! What a replica that has stayed in its place remembers of its peers' moves.

use std::collections::BTreeMap;

use crate::members::{DiskId, MemberId};
use crate::timeline::Side;
use crate::wal::Place;

#[derive(Debug, Default)]
pub(crate) struct Vouches {
    /// The voters' disks that were vouched for when we last heard from them.
    pub disks: BTreeMap<MemberId, DiskId>,
    /// The record with which this process has joined the move, and the side on which it stays until it ends.
    pub joined: Option<(Place, Side)>,
}
