//! A queue that serves writers equally by weight (self-clocked fair queueing), and keeps each writer's appends in order.
//!
//! Only a writer's first append has a virtual finish time. So one that expires costs those behind it nothing.

use std::collections::{BTreeMap, VecDeque};

pub(super) trait Weighted {
    fn weight(&self) -> u64;
}

/// One writer's appends, with their tickets.
type Line<T> = VecDeque<(u64, T)>;

pub(super) struct FairQueue<W, T> {
    /// The writers, by the finish time and the ticket of their first appends.
    turns: BTreeMap<(u64, u64), W>,
    /// None is empty.
    lines: BTreeMap<W, Line<T>>,
    virtual_time: u64,
}

impl<W, T> Default for FairQueue<W, T> {
    fn default() -> Self {
        Self { turns: BTreeMap::new(), lines: BTreeMap::new(), virtual_time: 0 }
    }
}

impl<W: Clone + Ord, T: Weighted> FairQueue<W, T> {
    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    pub fn writers(&self) -> usize {
        self.lines.len()
    }

    pub fn push(&mut self, writer: W, ticket: u64, append: T) {
        let line = self.lines.entry(writer.clone()).or_insert_with(|| VecDeque::with_capacity(1));
        if line.is_empty() {
            self.turns.insert((self.virtual_time + append.weight(), ticket), writer);
        }
        line.push_back((ticket, append));
    }

    pub fn first(&self) -> Option<&T> {
        self.turns.values().next().map(|writer| &self.lines[writer][0].1)
    }

    pub fn pop(&mut self) -> Option<(u64, T)> {
        let ((finish, _), writer) = self.turns.pop_first()?;
        self.virtual_time = self.virtual_time.max(finish);
        let first = self.lines.get_mut(&writer)?.pop_front();
        self.line_up(writer, finish);
        first
    }

    /// Takes out the old appends at the front of each line. The next one starts where the first did.
    pub fn expire(&mut self, is_old: impl Fn(&T) -> bool) -> Vec<(u64, T)> {
        let late = Vec::from_iter(self.turns.extract_if(.., |_, writer| is_old(&self.lines[writer][0].1)));
        let mut expired = Vec::new();
        for ((finish, _), writer) in late {
            let line = self.lines.get_mut(&writer).expect("a writer with a turn has a line");
            let start = finish - line[0].1.weight();
            let count = line.iter().take_while(|(_, append)| is_old(append)).count();
            expired.extend(line.drain(..count));
            self.line_up(writer, start);
        }
        expired
    }

    fn line_up(&mut self, writer: W, start: u64) {
        let line = self.lines.get_mut(&writer).expect("a writer with a turn has a line");
        if line.capacity() > 4 * line.len() {
            line.shrink_to(2 * line.len());
        }
        match line.front() {
            Some((ticket, next)) => _ = self.turns.insert((start + next.weight(), *ticket), writer),
            None => _ = self.lines.remove(&writer),
        }
    }
}
