//! How much of the log a store retains: what the cluster [asks for](LogRetention), as far as the file system can hold it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use quorumline_budget as budget;
use quorumline_state::{LogRetention, Machine};

use super::{Limits, Store};

impl Store {
    /// Lowers the retention if a file system of this size cannot hold it. Call it once, at the start.
    ///
    /// The current free space is ignored, since other programs and backups take it only for a while, and trimming
    /// cannot be undone.
    pub fn fit_retention(&self, size_bytes: u64) {
        self.0.log_size.file_system_bytes.get_or_init(|| size_bytes);
        self.budget().set_retention(size_bytes, self.retained_bytes());
    }

    /// The cluster's retention. A slot that is being applied is not waited for.
    pub fn log_retention(&self) -> Arc<LogRetention> {
        self.0.memory.overview.read_recursive().summary.log_retention.clone()
    }

    /// The retention in its [`Limits`], which counts only until the cluster has one.
    pub fn configured_retention(&self) -> u64 {
        self.0.limits.retained_bytes
    }

    /// How much of the log this store is asked to keep.
    pub fn wanted_retention(&self) -> u64 {
        self.0.log_size.wanted_bytes.load(Relaxed)
    }

    /// How much of the log this store keeps at least.
    pub fn retained_bytes(&self) -> u64 {
        self.fitting(self.wanted_retention())
    }

    /// What it would keep under another `retention`, such as that of a state which it is copying.
    pub(super) fn retained_bytes_under(&self, retention: &LogRetention) -> u64 {
        self.fitting(retention.bytes_for(self.configured_retention()))
    }

    fn fitting(&self, bytes: u64) -> u64 {
        self.0
            .log_size
            .file_system_bytes
            .get()
            .map_or(bytes, |size| budget::log_bytes_fitting(*size).min(bytes))
    }

    /// Whether the log has been trimmed to less than the retention, as it is on a file system that is too small.
    pub fn is_log_short(&self) -> bool {
        self.overview(|_, files, _, _| files.bounds.first > 1 && files.log_bytes() < self.wanted_retention())
    }

    pub(super) fn wanted_limits(&self) -> Limits {
        self.0.limits.retaining(self.wanted_retention())
    }

    /// Call it whenever the machine has advanced or been replaced, with the memory still locked.
    pub(super) fn follow_retention(&self, machine: &Machine) {
        let (size, wanted) =
            (&self.0.log_size, machine.log_retention().bytes_for(self.configured_retention()));
        if size.wanted_bytes.swap(wanted, Relaxed) == wanted {
            return;
        }
        size.excess_bytes.store(u64::MAX, Relaxed);
        size.file_system_bytes.get().inspect(|bytes| self.fit_retention(**bytes));
        tracing::info!(wanted, fitting = self.retained_bytes(), "the log's retention has changed");
    }

    /// Whether trimming has fallen so far behind that applying must wait for it. What a lowered retention has made
    /// surplus does not count, or all replicas would stop applying at once until they had trimmed it.
    pub(super) fn is_log_overgrown(&self, log_bytes: u64, limits: &Limits) -> bool {
        self.without_surplus(log_bytes, limits) >= limits.log_bytes_max()
    }

    fn without_surplus(&self, log_bytes: u64, limits: &Limits) -> u64 {
        let excess = log_bytes.saturating_sub(limits.retained_bytes);
        log_bytes - self.0.log_size.excess_bytes.fetch_min(excess, Relaxed).min(excess)
    }

    /// The most that should be applied in a second. It is infinite while trimming keeps up, and falls towards zero as the log nears
    /// the length at which [applying would stop](Self::has_room). So what room is left lasts until the next trim, however late.
    pub fn applying_bytes_per_s(&self) -> f64 {
        let limits = &self.fitted_limits();
        let bytes = self.overview(|_, files, unwritten_bytes, _| {
            let bytes = self.without_surplus(files.log_bytes(), limits) + unwritten_bytes;
            if files.can_trim(limits) { bytes } else { 0 }
        });
        let used =
            bytes.saturating_sub(limits.retained_bytes.saturating_add(limits.unwritten_bytes_max)) as f64;
        let left = limits.log_bytes_max().saturating_sub(bytes) as f64;
        if used == 0.0 || self.is_too_full_to_tidy() {
            f64::INFINITY
        } else {
            (used + left) * (left / used).powi(2)
        }
    }
}
