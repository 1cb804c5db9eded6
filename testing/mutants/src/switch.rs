//! Copied into each mutated crate. The variable `MUTANT` holds the number of the one mutant that is alive.
//!
//! With none alive, a run lists in the file `TRACE` each mutant that would have changed something.

use std::fs::File;
use std::io::Write;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

static ALIVE: LazyLock<Option<usize>> = LazyLock::new(|| std::env::var("MUTANT").ok()?.parse().ok());
static TRACE: LazyLock<File> =
    LazyLock::new(|| File::options().append(true).open(std::env::var("TRACE").unwrap()).unwrap());
static LISTED: [AtomicBool; 1 << 14] = [const { AtomicBool::new(false) }; 1 << 14];
static STEPS: AtomicU64 = AtomicU64::new(0);

/// Asked only where the mutant would make a difference.
#[inline]
pub fn on(id: usize) -> bool {
    ALIVE.map_or_else(|| trace(id), |alive| alive == id)
}

#[cold]
fn trace(id: usize) -> bool {
    if !LISTED[id].swap(true, Relaxed) {
        (&*TRACE).write_all(format!("{id}\n").as_bytes()).unwrap();
    }
    // A measure of the run's cost that, unlike its time, is the same on every machine.
    if STEPS.fetch_add(1, Relaxed) % 50_000 == 0 {
        (&*TRACE).write_all(b"step\n").unwrap();
    }
    false
}

#[inline]
pub fn force(id: usize, forced: bool, actual: bool) -> bool {
    actual != (actual != forced && on(id))
}

#[inline]
pub fn less<T: PartialOrd>(id: usize, or_equal: bool, left: &T, right: &T) -> bool {
    if left == right { or_equal != on(id) } else { left < right }
}

#[inline]
pub fn greater<T: PartialOrd>(id: usize, or_equal: bool, left: &T, right: &T) -> bool {
    less(id, or_equal, right, left)
}

#[inline]
pub fn extreme<T: PartialOrd>(id: usize, max: bool, left: T, right: T) -> T {
    if (max != (left != right && on(id))) == (left > right) { left } else { right }
}
