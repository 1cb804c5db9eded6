//! What a store knows of how long its log is to be.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;

use quorumline_state::Machine;

use crate::limits::Limits;

pub(super) struct LogSize {
    /// The retention as of the head.
    pub wanted_bytes: AtomicU64,
    pub file_system_bytes: OnceLock<u64>,
    /// The least by which the log has exceeded the retention since that last changed, or 0 if it has not changed.
    pub excess_bytes: AtomicU64,
}

impl LogSize {
    pub fn new(machine: &Machine, limits: &Limits) -> Self {
        let wanted_bytes = machine.log_retention().bytes_for(limits.retained_bytes).into();
        Self { wanted_bytes, file_system_bytes: OnceLock::new(), excess_bytes: 0.into() }
    }
}
