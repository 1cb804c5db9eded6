//! What the store needs of the [`Budget`], and how it shrinks to fit it.

use quorumline_budget::{self as budget, Budget, StoreNeeds};
use quorumline_state::limits::ALLOWANCE_PER_KEY;
use quorumline_state::{Keys, Op, Operation, Resource, Scope, ServiceName, Tie, Write};

use super::cost::{
    CONDITION_ROW_BYTES, FENCE_BYTES, FRAME_OVERHEAD_BYTES, ITEM_OVERHEAD_BYTES, META_BYTES,
    REQUEST_ROW_BYTES, entry_cost, index_cost,
};
use super::files::Files;
use super::memory::Memory;
use super::{Limits, Store};
/// What a transaction's outcome adds to that before any operation.
const TRACE_ROW_BYTES: u64 = 7 * CONDITION_ROW_BYTES;
/// The most that an outcome of weight 1 takes in the file of the tables, with the garbage that a low disk leaves there.
const OUTCOME_FILE_BYTES_MAX: u64 = 48;
/// What a lease's row holds beyond its key, which is mostly its service's name.
const LEASE_ROW_BYTES: u64 = 100;
/// The same with the longest name.
const META_BYTES_MAX: u64 = META_BYTES + quorumline_state::limits::SERVICE_NAME_BYTES_MAX as u64;

/// The most that applying an operation takes from the space. The index counts twice, since it is workspace too.
///
/// A leased key pays for its row, and in advance for its delete. So ending a lease costs nothing more.
pub fn cost_of(author: &ServiceName, operation: &Operation) -> u64 {
    let meta_bytes = META_BYTES + author.as_str().len() as u64;
    let write = |key: Option<&[u8]>, value: Option<&[u8]>, is_leased: bool| {
        let key_cost = key.map_or(0, |key| index_cost(key.len()));
        let lease_cost = key
            .filter(|_| is_leased)
            .map_or(0, |key| deletes_cost(1, key.len()) + 2 * key_cost + FENCE_BYTES);
        entry_cost(key, value) + meta_bytes + 2 * key_cost + lease_cost
    };
    let cost = |Write { key, value, lease, .. }: &Write, holding: &Option<u64>, keeps_lease: bool| {
        write(key.as_deref(), value.as_deref(), lease.is_some() || keeps_lease)
            + holding.map_or(0, |_| FENCE_BYTES)
            + if let Some(Tie::Ttl(_)) = lease { LEASE_ROW_BYTES } else { 0 }
    };
    REQUEST_ROW_BYTES
        + match operation {
            Operation::Append(batch) => {
                batch.writes.iter().map(|write| cost(write, &batch.holding, false)).sum::<u64>()
                    + CONDITION_ROW_BYTES * batch.conditions.len() as u64
            }
            Operation::Txn { txn, holding, .. } | Operation::RollBack { txn, holding, .. } => {
                let ops = txn.all_ops().map(|op| match op {
                    Op::Put { write, keeps_lease, .. } => cost(write, holding, *keeps_lease),
                    Op::Delete { keys: Keys::One(key), .. } => {
                        CONDITION_ROW_BYTES + write(Some(key), None, false)
                    }
                    _ => CONDITION_ROW_BYTES,
                });
                let beyond_ops = match operation {
                    Operation::Txn { allowance, .. } => {
                        cost_of_allowance(txn.written_allowance_max().min(*allowance))
                    }
                    // A guard's row.
                    _ => LEASE_ROW_BYTES + 2 * txn.all_read().map(Keys::bytes).sum::<usize>() as u64,
                };
                TRACE_ROW_BYTES + ops.sum::<u64>() + beyond_ops
            }
            Operation::Acquire { key, value, .. } => write(Some(key), Some(value), true) + LEASE_ROW_BYTES,
            Operation::Claim(claim) => handovers_cost(1, claim.key.len()) + claim.value.len() as u64,
            Operation::Grant { .. } => LEASE_ROW_BYTES,
            Operation::KeepAlive { ids } => CONDITION_ROW_BYTES * ids.len() as u64,
            Operation::Revoke { .. }
            | Operation::Withdraw { .. }
            | Operation::Compact { .. }
            | Operation::SkipToRevision { .. } => TRACE_ROW_BYTES,
            Operation::Purge { key } => 2 * write(Some(key), None, false),
            Operation::Retain { prefix, .. } => TRACE_ROW_BYTES + LEASE_ROW_BYTES + 5 * prefix.len() as u64,
            Operation::Renew { .. } | Operation::Release { .. } => 0,
        }
}

/// The most that a transaction's range deletes, and the values that it keeps, take from the space.
pub fn cost_of_allowance(allowance: u64) -> u64 {
    allowance * deletes_cost(1, 1).div_ceil(ALLOWANCE_PER_KEY).max(4)
}

/// What the deletes of so many keys, of so many bytes in all, will take: in the log, in the index and in the workspace.
fn deletes_cost(keys: usize, key_bytes: usize) -> u64 {
    let overhead = keys as u64 * (FRAME_OVERHEAD_BYTES + META_BYTES_MAX + 2 * ITEM_OVERHEAD_BYTES);
    key_bytes as u64 + 2 * index_cost(key_bytes) + overhead
}

/// What acquiring locks for so many waiters will take, whose keys and values have so many bytes in all. A waiter pays for that in
/// advance, so a release that hands a lock over costs nothing more.
fn handovers_cost(waiters: usize, bytes: usize) -> u64 {
    3 * deletes_cost(waiters, bytes) + waiters as u64 * (FENCE_BYTES + LEASE_ROW_BYTES)
}

impl Memory {
    /// What the rows of leased keys and of waiters hold of their keys and values. A lock's key is in its lease's row too.
    pub fn lease_row_bytes(&self) -> u64 {
        (2 * self.machine.leased_keys().1 + self.machine.waiters().1) as u64
    }

    pub fn needs(&self) -> StoreNeeds {
        let (sizes, unwritten_index) = (&self.file_sizes, self.recent.read().index_cost());
        let index = sizes.index - sizes.merging + unwritten_index;
        let (leased_keys, leased_bytes) = self.machine.leased_keys();
        let (waiters, waiter_bytes) = self.machine.waiters();
        let leases = deletes_cost(leased_keys, leased_bytes) + handovers_cost(waiters, waiter_bytes);
        let live_bytes =
            self.machine.usage(&Scope::Cluster)[Resource::LiveBytes].saturating_sub(self.unused_stream_bytes);
        StoreNeeds {
            file_bytes: sizes.all,
            log_bytes: sizes.log,
            trimmed_log_bytes: sizes.trimmed_log,
            request_bytes: sizes.tables.min(OUTCOME_FILE_BYTES_MAX * self.machine.outcomes_weight() as u64),
            staged_bytes: sizes.staged,
            live_bytes,
            promised: self.pending.unwritten_cost + unwritten_index + sizes.rewritten,
            workspace: index.saturating_sub(sizes.merging).max(sizes.largest_segment) + leases,
            // The index may be mostly of deleted keys, which a copy leaves out.
            state_bytes: live_bytes + (2 * index).min(3 * live_bytes) + 2 * sizes.rewritten + leases,
        }
    }
}

impl Store {
    /// The budget that this store pays from. The WAL beside it should pay from the same.
    pub fn budget(&self) -> &Budget {
        &self.0.folder.budget
    }

    /// What applying has taken from the space so far. Only the difference across a slot means anything.
    pub fn spent_bytes(&self) -> u64 {
        self.0.memory.read().pending.spent_bytes
    }

    /// The limits, with the sizes of files cut down to the space that the replica has now. No file is then larger than
    /// about half a unit.
    pub(super) fn fitted_limits(&self) -> Limits {
        let (limits, unit) = (self.wanted_limits(), self.budget().balance().free_space.unit);
        Limits {
            retained_bytes: self.retained_bytes(),
            segment_bytes: limits.segment_bytes.min(unit / budget::SEGMENTS_PER_UNIT),
            compacted_bytes: limits.compacted_bytes.min(unit / 2),
            unwritten_bytes_max: limits.unwritten_bytes_max.min(4 * unit),
            ..limits
        }
    }

    /// Whether it lacks some of the [uncompacted history](quorumline_state::Uncompacted), as after a time on a low disk.
    pub fn is_history_short(&self) -> bool {
        self.overview(|_, files, _, _| self.lacks_history_to(files)) > 0
    }

    pub(super) fn lacks_history_to(&self, files: &Files) -> u64 {
        let floor = self.0.memory.overview.read_recursive().summary.uncompacted_floor;
        let start = files.retention.floors.highest(super::Keys::default());
        if floor.is_some_and(|floor| start > floor) { start } else { 0 }
    }

    pub(super) fn is_short_of_space(&self) -> bool {
        self.budget().balance().is_short
    }
}
