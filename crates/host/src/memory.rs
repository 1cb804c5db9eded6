//! One limit on all of the process's memory, enforced by measuring the resident set.
//!
//! Each queue and table has a bound of its own, but those add up to more than the limit, and none of them sees what
//! libraries and the allocator add. So a thread reads the resident set size, and whatever can be given up follows it:
//!
//! ```text
//! free = limit − resident
//! ```
//!
//! | with less free than | this happens |
//! |---|---|
//! | 768 MiB | The client port may hold only `free / 3`, and at least 32 MiB. The subscriptions' pages and copies shrink in proportion. |
//! | half of the limit | The allocator returns unused pages to the system whenever the process has grown by a 32nd of the limit. |
//! | a quarter of the limit | The store's cache of keys gives up all but its least size, until half of the limit is free again. |
//! | an eighth of the limit | Memory is **short**. Unused pages go at once, a replica keeps no slot that it has stored, and its store writes before it applies more. |
//!
//! What cannot be given up must fit by its own bounds. The tests in the server's `memory_sums.rs` add those up.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::unistd::{SysconfVar, sysconf};
use tokio::sync::watch;
use tracing::{info, warn};

use crate::limits::{CONNECTIONS_BYTES_MAX, CONNECTIONS_BYTES_MIN, CONNECTIONS_MAX, MEMORY_BYTES_DEFAULT};

/// A byte that the port has counted can take this many: up to two with the libraries' buffers, and half as much again
/// in the allocator. So the port cannot use up what was free, however late the next measurement is.
const PORT_COST_FACTOR: usize = 3;
/// The next measurement is due before growth at this rate could take what is free, so a small process seldom wakes.
const GROWTH_BYTES_PER_MS_MAX: usize = 8 << 20;
const PAUSE_MS_MIN: usize = 10;
const COLLECTION_INTERVAL_MAX: Duration = Duration::from_secs(1);

/// What the latest measurement allows. Clones share the thread, which ends with the last of them.
#[derive(Clone)]
pub struct Memory(watch::Receiver<Allowance>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Allowance {
    port_bytes: usize,
    is_short: bool,
    has_spare: bool,
    connections_max: usize,
}

impl Allowance {
    fn of(free: usize, limit: usize) -> Self {
        let scaled = |by_default: usize| by_default.max(limit / (MEMORY_BYTES_DEFAULT / by_default));
        let port_bytes =
            (free / PORT_COST_FACTOR).clamp(CONNECTIONS_BYTES_MIN, scaled(CONNECTIONS_BYTES_MAX));
        Self {
            port_bytes,
            connections_max: scaled(CONNECTIONS_MAX),
            is_short: free < limit / 8,
            has_spare: free >= limit / 2,
        }
    }

    /// What follows this one. The cache's own memory is less than the gap between its two thresholds, so it does not flap.
    fn next(self, free: usize, limit: usize) -> Self {
        let next = Self::of(free, limit);
        Self { has_spare: next.has_spare || self.has_spare && free >= limit / 4, ..next }
    }
}

impl Memory {
    pub fn watch(limit: usize) -> Result<Self> {
        let resident = resident_bytes().context("cannot read this process's memory use: mount /proc")?;
        // Start as not short, so that the thread is the first to find a shortage and logs it.
        let first = Allowance { is_short: false, ..Allowance::of(limit.saturating_sub(resident), limit) };
        let (allowance, memory) = watch::channel(first);
        let thread = std::thread::Builder::new().name("memory".into());
        thread.spawn(move || measure(limit, resident, &allowance)).context("cannot start a thread")?;
        Ok(Self(memory))
    }

    pub fn is_short(&self) -> bool {
        self.0.borrow().is_short
    }

    /// Whether caches may grow.
    pub fn has_spare(&self) -> bool {
        self.0.borrow().has_spare
    }

    /// What the client port may hold.
    pub fn port_bytes(&self) -> usize {
        self.0.borrow().port_bytes
    }

    pub fn connections_max(&self) -> usize {
        self.0.borrow().connections_max
    }

    /// Returns when the allowance has changed.
    pub async fn changed(&mut self) {
        self.0.changed().await.expect("the thread outlives every handle");
    }
}

/// Whether the allocator should return its unused pages. The last time, `since` ago, left `kept` resident. Each page that is used again
/// then costs a fault, and buffers come and go all the time.
fn is_collection_due(limit: usize, resident: usize, kept: usize, since: Duration) -> bool {
    let is_short = Allowance::of(limit.saturating_sub(resident), limit).is_short;
    resident > limit / 2 && (is_short || resident > kept + limit / 32 || since >= COLLECTION_INTERVAL_MAX)
}

/// From now on the allocator returns each unused page at once. That halves an idle process's own memory, and makes values of
/// hundreds of kilobytes cost half as much again, so only a proxy does it. See `journal/proxy.md`.
pub fn keep_no_unused_pages() {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 0);
}

fn measure(limit: usize, mut resident: usize, allowance: &watch::Sender<Allowance>) {
    let (mut shortages, mut collected) = (0_u64, (0, Instant::now()));
    while !allowance.is_closed() {
        // If the reading fails, as when the process is out of file descriptors, keep the last one.
        resident = resident_bytes().unwrap_or(resident);
        if is_collection_due(limit, resident, collected.0, collected.1.elapsed()) {
            mimalloc::collect(true);
            resident = resident_bytes().unwrap_or(resident);
            collected = (resident, Instant::now());
        }
        let free = limit.saturating_sub(resident);
        let before = *allowance.borrow();
        let now = before.next(free, limit);
        if now != before {
            allowance.send_replace(now);
        }
        shortages += u64::from(now.is_short && !before.is_short);
        match (before.is_short, now.is_short) {
            _ if !shortages.is_power_of_two() => {}
            (false, true) => {
                warn!(resident, limit, shortages, "memory is short: keeping less for peers that lag")
            }
            (true, false) => info!(resident, limit, "memory is no longer short"),
            _ => {}
        }
        std::thread::sleep(Duration::from_millis((free / GROWTH_BYTES_PER_MS_MAX).max(PAUSE_MS_MIN) as u64));
    }
}

/// The `VmRSS` of `/proc/self/status`, from a file that takes Linux far less time to write.
pub fn resident_bytes() -> Option<usize> {
    let sizes = std::fs::read_to_string("/proc/self/statm").ok()?;
    let pages: usize = sizes.split(' ').nth(1)?.parse().ok()?;
    Some(pages * sysconf(SysconfVar::PAGE_SIZE).ok()?? as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn caches_may_grow_until_a_quarter_is_free_and_again_once_half_is() {
        let mut allowance = Allowance::of(MEMORY_BYTES_DEFAULT, MEMORY_BYTES_DEFAULT);
        let has_spare = [600, 256, 255, 511, 512].map(|free_mib| {
            allowance = allowance.next(free_mib * MIB, MEMORY_BYTES_DEFAULT);
            allowance.has_spare
        });
        assert_eq!(has_spare, [true, true, false, false, true]);
    }

    #[test]
    fn unused_pages_are_returned_before_they_can_make_memory_short_and_otherwise_seldom() {
        let is_due = |(resident, kept, ms): (usize, usize, u64)| {
            is_collection_due(MEMORY_BYTES_DEFAULT, resident * MIB, kept * MIB, Duration::from_millis(ms))
        };
        assert_eq!([(500, 0, 5000), (830, 800, 900)].map(is_due), [false; 2]);
        assert_eq!([(840, 800, 0), (800, 800, 1000), (900, 895, 0)].map(is_due), [true; 3]);
    }

    #[test]
    fn the_port_gets_a_third_of_what_is_free_and_memory_is_short_in_the_last_eighth() {
        let allowed = |free_mib| {
            let Allowance { port_bytes, is_short, .. } = Allowance::of(free_mib * MIB, MEMORY_BYTES_DEFAULT);
            (port_bytes / MIB, is_short)
        };
        assert_eq!(
            [1000, 600, 128, 127, 0].map(allowed),
            [(256, false), (200, false), (42, false), (42, true), (32, true)]
        );
    }
}
