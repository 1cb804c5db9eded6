//! What an operator's `vouch` must know of a stopped replica's WAL.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use crate::batch::{self, Batch};
use crate::checkpoint::Checkpoint;
use crate::codec::decode;
use crate::cut::{Cut, Incarnation};
use crate::members::Move;
use crate::standing::Doubt;
use crate::wal::Record;

/// The findings in the records that have been [read](Self::read) so far.
pub struct Survey {
    /// Why the disk must not vote under its ID.
    pub doubt: Option<Doubt>,
    /// An earlier `vouch` counted as a loss, and the log has yet to apply its move.
    pub awaits_lossy_move: bool,
    stored: Cut,
    /// Each lane's batches since the last that ended with a whole command.
    open: BTreeMap<Incarnation, Vec<Arc<Batch>>>,
}

impl Survey {
    /// `stored` is the checkpoint of the store beside the WAL, if that opens.
    pub fn new(stored: Option<&Checkpoint>) -> Self {
        let stored = stored.map(|checkpoint| checkpoint.cut.clone()).unwrap_or_default();
        Self { doubt: None, awaits_lossy_move: false, stored, open: BTreeMap::new() }
    }

    /// Takes the next record, and returns the commands that end in it and that the store has not applied.
    pub fn read(&mut self, bytes: &Bytes) -> Vec<Bytes> {
        let Ok(record) = decode::<Record>(bytes) else { return Vec::new() };
        self.doubt = record.doubt_after(self.doubt);
        match record {
            Record::Vouched { at_micros } => self.awaits_lossy_move = Move::shows_loss(at_micros),
            Record::Standing(standing) => {
                self.awaits_lossy_move = standing.vouched_at_micros.is_some_and(Move::shows_loss)
            }
            Record::Batch(batch) if batch.header.index >= self.stored.count(batch.header.incarnation) => {
                let (batches, is_whole) =
                    (self.open.entry(batch.header.incarnation).or_default(), !batch.header.continued);
                batches.push(Batch::decoded(batch, bytes, bytes.clone()));
                if is_whole {
                    return Vec::from_iter(batch::commands(&std::mem::take(batches)).map(|it| it.1.into()));
                }
            }
            _ => {}
        }
        Vec::new()
    }
}
