//! A table for commands that are numbered in order, and leave in nearly that order.

use hashbrown::HashTable;

/// A table this small keeps its memory when it is empty.
const KEPT_CAPACITY: usize = 4096;

/// A ticket's low bits are its place, so the table is used like a ring: no step allocates or searches, and neighbouring
/// tickets share cache lines. Unlike a ring, it does not grow while one old ticket stays and many new ones come and go.
pub struct ByTicket<V>(HashTable<(u64, V)>);

impl<V> Default for ByTicket<V> {
    fn default() -> Self {
        Self(HashTable::new())
    }
}

/// The table compares the top seven bits before it reads an entry.
fn hash(ticket: u64) -> u64 {
    ticket ^ (ticket << 57)
}

impl<V> ByTicket<V> {
    pub fn insert(&mut self, ticket: u64, value: V) {
        self.0.entry(hash(ticket), |it| it.0 == ticket, |it| hash(it.0)).insert((ticket, value));
    }

    pub fn get(&self, ticket: u64) -> Option<&V> {
        self.0.find(hash(ticket), |it| it.0 == ticket).map(|it| &it.1)
    }

    pub fn get_mut(&mut self, ticket: u64) -> Option<&mut V> {
        self.0.find_mut(hash(ticket), |it| it.0 == ticket).map(|it| &mut it.1)
    }

    pub fn remove(&mut self, ticket: u64) -> Option<V> {
        let ((_, value), _) = self.0.find_entry(hash(ticket), |it| it.0 == ticket).ok()?.remove();
        if self.0.capacity() > KEPT_CAPACITY.max(8 * self.0.len()) {
            self.0.shrink_to(2 * self.0.len(), |it| hash(it.0));
        }
        Some(value)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// In no particular order, but in the same one in every run.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &V)> {
        self.0.iter().map(|(ticket, value)| (*ticket, value))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn its_memory_follows_what_it_holds_however_old_the_oldest_ticket() {
        let mut table = ByTicket::default();
        (0..100_000).for_each(|ticket| table.insert(ticket, ticket));
        for ticket in 1..1_000_000 {
            assert_eq!(table.remove(ticket), Some(ticket));
            if ticket >= 99_900 {
                table.insert(ticket + 100, ticket + 100);
            }
        }
        assert_eq!((table.get(0), table.get(1), table.len()), (Some(&0), None, 101));
        assert!(table.0.capacity() <= KEPT_CAPACITY);
    }
}
