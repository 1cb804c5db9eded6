//! The answers that a pipeline has yet to send. A follower's pipeline carries those of many authors, which take turns by size.

use std::cmp::Ordering;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeMap, BinaryHeap};

use quorumline_api::Call;
use quorumline_api::call::Request;
use xxhash_rust::xxh3::xxh3_64;

use crate::limits::{KEPT_ANSWERS, UNSENT_BYTES_MAX};

/// Tells apart those whose calls come over one pipeline. It is only the caller's word, which can harm no other pipeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Author(u64);

impl Author {
    pub const CALLER: Self = Self(0);

    /// A read names no author, but has its key.
    pub fn of(call: &Call) -> Self {
        match &call.request {
            Some(Request::Append(append)) if !append.forwarded_for.is_empty() => {
                Self(xxh3_64(append.forwarded_for.as_bytes()))
            }
            _ => call.forwarded_keys.first().copied().map_or(Self::CALLER, Self),
        }
    }
}

/// An answer's turn is its size after that of its author's previous one, or after the last that has left (self-clocked fair queueing).
pub struct Unsent<T> {
    answers: BinaryHeap<Queued<T>>,
    /// The latest turn of each, and its bytes. An empty tree keeps its root, so one author never allocates here.
    authors: BTreeMap<Author, (u64, usize)>,
    bytes: usize,
    turn: u64,
    arrived: u64,
}

struct Queued<T> {
    /// Its turn, and its order of arrival.
    place: (u64, u64),
    author: Author,
    bytes: usize,
    answer: T,
}

/// The first place is the greatest.
impl<T> Ord for Queued<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.place.cmp(&self.place)
    }
}

impl<T> PartialOrd for Queued<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Queued<T> {
    fn eq(&self, other: &Self) -> bool {
        self.place == other.place
    }
}

impl<T> Eq for Queued<T> {}

impl<T> Default for Unsent<T> {
    fn default() -> Self {
        Self { answers: BinaryHeap::new(), authors: BTreeMap::new(), bytes: 0, turn: 0, arrived: 0 }
    }
}

impl<T> Unsent<T> {
    pub fn is_empty(&self) -> bool {
        self.answers.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// One author alone may have [`UNSENT_BYTES_MAX`]. Several get less each, and leave room for the next.
    pub fn is_full_for(&self, author: Author) -> bool {
        let own = self.authors.get(&author).map_or(0, |(_, bytes)| *bytes);
        own + self.bytes > 2 * UNSENT_BYTES_MAX
    }

    pub fn push(&mut self, author: Author, bytes: usize, answer: T) {
        let (turn, own) = self.authors.entry(author).or_insert((self.turn, 0));
        *turn += bytes as u64;
        *own += bytes;
        self.bytes += bytes;
        self.arrived += 1;
        self.answers.push(Queued { place: (*turn, self.arrived), author, bytes, answer });
    }

    pub fn pop_if(&mut self, fits: impl FnOnce(&T) -> bool) -> Option<T> {
        let first = self.answers.peek_mut().filter(|first| fits(&first.answer))?;
        let Queued { place: (turn, _), author, bytes, answer } = PeekMut::pop(first);
        (self.turn, self.bytes) = (turn, self.bytes - bytes);
        match self.authors.get_mut(&author) {
            Some((_, own)) if *own > bytes => *own -= bytes,
            _ => _ = self.authors.remove(&author),
        }
        // Free the capacity that a burst of answers needed, since nobody is charged for it any more.
        if self.answers.capacity() > KEPT_ANSWERS.max(4 * self.answers.len()) {
            self.answers.shrink_to(KEPT_ANSWERS.max(self.answers.len()));
        }
        Some(answer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_authors_large_answers_neither_delay_nor_crowd_out_anothers() {
        let (mut unsent, greedy, modest) = (Unsent::default(), Author(1), Author(2));
        (0..5).for_each(|number| unsent.push(greedy, 2 << 20, number));
        assert_eq!([greedy, modest, Author::CALLER].map(|it| unsent.is_full_for(it)), [true, false, false]);
        assert_eq!(unsent.pop_if(|_| true), Some(0));
        unsent.push(modest, 100, 10);
        unsent.push(modest, 2 << 20, 11);
        assert!(std::iter::from_fn(|| unsent.pop_if(|_| true)).eq([10, 1, 11, 2, 3, 4]));
        assert!(unsent.bytes == 0 && unsent.authors.is_empty());
    }
}
