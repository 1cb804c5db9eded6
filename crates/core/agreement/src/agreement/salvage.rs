//! What a survivor holds in memory beyond its store.
//!
//! An append is acknowledged once a majority has synced its votes. No replica waits to record the decision, since any majority
//! can find it again. A lone survivor of a crash cannot, though it may have acknowledged those appends itself. Its batches and
//! votes are then the best evidence there is.

use bytes::Bytes;

use super::Agreement;
use crate::codec::encode;
use crate::wal::Record;

impl Agreement {
    /// The batches and decisions in memory, as records for [`Remains`](crate::Remains). The WAL may lack them, or have given them up.
    pub fn records_in_memory(&self) -> Vec<Bytes> {
        let applied = (self.history.first_number()..).map_while(|number| self.history.get(number));
        let held = self.lanes.iter().flat_map(|(_, lane)| lane.from(0).map(|(_, held)| held.batch()));
        let decisions = applied.map(|slot| (slot.id, &slot.value)).chain(self.recorder.decisions());
        let decisions =
            decisions.map(|(slot, value)| encode(&Record::Decided { slot, value: value.clone() }));
        held.map(|batch| batch.encoded.clone()).chain(decisions).collect()
    }
}
