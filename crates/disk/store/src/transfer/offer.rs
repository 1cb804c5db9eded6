//! The index files that a source holds open for one receiver.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::wire::Index;
use crate::blocks::BlockFile;

pub(crate) struct Offer {
    pub(super) index: Index,
    /// Each with its length, in the order of the runs.
    pub files: Vec<(Arc<BlockFile>, u64)>,
    /// Some files' numbers, each with an offset at which a block begins. Checking a range starts from the nearest.
    pub block_starts: BTreeSet<(usize, u64)>,
    pub idle_checkpoints: u32,
}

#[derive(Default)]
pub(crate) struct Offers(pub Vec<Offer>);
