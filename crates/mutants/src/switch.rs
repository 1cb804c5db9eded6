//! Copied into each mutated crate. The variable `MUTANT` names the one mutant that is alive.

use std::sync::LazyLock;

static ALIVE: LazyLock<Option<u32>> = LazyLock::new(|| std::env::var("MUTANT").ok()?.parse().ok());

#[inline]
pub fn on(id: u32) -> bool {
    *ALIVE == Some(id)
}

pub fn force(id: u32, forced: bool, actual: bool) -> bool {
    if on(id) { forced } else { actual }
}

pub fn less<T: PartialOrd>(id: u32, or_equal: bool, left: &T, right: &T) -> bool {
    if or_equal != on(id) { left <= right } else { left < right }
}

pub fn greater<T: PartialOrd>(id: u32, or_equal: bool, left: &T, right: &T) -> bool {
    less(id, or_equal, right, left)
}

pub fn extreme<T: Ord>(id: u32, max: bool, left: T, right: T) -> T {
    if max != on(id) { left.max(right) } else { left.min(right) }
}
