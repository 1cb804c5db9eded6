//! Whose listing a read belongs to, and how the owners share the places for listings.
//!
//! Many kinds of read open a listing, many calls deep. So the owner is a thread-local value rather than a parameter.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// The owner of reads that are made for no caller, such as those of a peer's catch-up.
const NOBODY: u64 = 0;

thread_local!(static OWNER: Cell<u64> = const { Cell::new(NOBODY) });

/// Runs a read of the store. A listing that it opens counts against `owner`, which is any number that stands for the caller.
pub fn on_behalf_of<T>(owner: u64, read: impl FnOnce() -> T) -> T {
    let outer = OWNER.replace(owner);
    let result = read();
    OWNER.set(outer);
    result
}

pub(super) fn current() -> u64 {
    OWNER.get()
}

#[derive(Clone, Copy)]
pub(super) struct Rank<C> {
    pub class: C,
    pub owner: u64,
    pub read_bytes: u64,
}

/// Puts the highest class first. Within a class comes each owner's longest listing, which has the most to lose, then each one's
/// second, and so on. Nobody's all count as firsts.
pub(super) fn sort_in_turns<T, C: Ord + Copy>(listings: &mut Vec<T>, rank: impl Fn(&T) -> Rank<C>) {
    listings.sort_by_key(|listing| Reverse(rank(listing).read_bytes));
    let mut counts = BTreeMap::<_, usize>::new();
    let mut placed = Vec::from_iter(listings.drain(..).map(|listing| {
        let Rank { class, owner, .. } = rank(&listing);
        let count = counts.entry((class, owner)).or_default();
        let turn = std::mem::replace(count, *count + usize::from(owner != NOBODY));
        ((Reverse(class), turn), listing)
    }));
    placed.sort_by_key(|(place, _)| *place);
    listings.extend(placed.into_iter().map(|(_, listing)| listing));
}
