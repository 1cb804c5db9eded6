//! Numbers symbols, and makes repairs of the latest.

use std::collections::VecDeque;
use std::time::Duration;

use super::{coefficient, field};
use crate::limits::WINDOW_SYMBOLS_MAX;
use crate::link::symbol::Symbol;
use crate::link::wire::Repair;

/// An older symbol is not worth rebuilding, and would only make the repairs of a quiet link longer.
const WINDOW_AGE_MAX: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Encoder {
    window: VecDeque<(Duration, Symbol)>,
    end: u64,
    row: u8,
}

impl Encoder {
    /// The number that the next symbol will get.
    pub fn end(&self) -> u64 {
        self.end
    }

    /// Returns the symbol's number.
    pub fn push(&mut self, now: Duration, symbol: Symbol) -> u64 {
        while self.window.len() == WINDOW_SYMBOLS_MAX
            || self.window.front().is_some_and(|(sent, _)| now - *sent > WINDOW_AGE_MAX)
        {
            self.window.pop_front();
        }
        self.window.push_back((now, symbol));
        self.end += 1;
        self.end - 1
    }

    /// No later repair covers the symbols so far.
    pub fn forget(&mut self) {
        self.window.clear();
    }

    pub fn repair(&mut self) -> Repair {
        assert!(!self.window.is_empty(), "a repair follows a symbol");
        self.row = self.row.wrapping_add(1);
        let first = self.end - self.window.len() as u64;
        let pieces = || {
            (first..).zip(&self.window).flat_map(|(number, (_, symbol))| {
                let (factor, mut end) = (coefficient(self.row, number), 0);
                symbol.pieces().map(move |(header, bytes)| {
                    let at = end;
                    end += header.len() + bytes.len();
                    (factor, at, header, bytes)
                })
            })
        };
        let mut sum = vec![0; self.window.iter().map(|(_, symbol)| symbol.len()).max().unwrap_or(0)];
        field::add(&mut sum, pieces().map(|(factor, at, header, _)| (factor, at, header)));
        field::add(&mut sum, pieces().map(|(factor, at, header, bytes)| (factor, at + header.len(), bytes)));
        Repair { first, count: self.window.len() as u8, row: self.row, combination: sum.into() }
    }
}
