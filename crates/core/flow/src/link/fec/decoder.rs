//! Rebuilds lost symbols by Gaussian elimination, one equation at a time.
//!
//! Invariants: an equation names only missing symbols within the history. Its *pivot* is the oldest
//! of them, has the coefficient 1, and appears in no other equation. So an equation that names
//! nothing but its pivot is that symbol, and one that can never be solved holds up no other.

use std::ops::Range;

use bytes::Bytes;

use super::{coefficient, field};
use crate::limits::{EQUATIONS_MAX, HISTORY_SYMBOLS};
use crate::link::wire::Repair;

pub struct Decoder {
    /// The latest symbols, each at its [`place`].
    history: Vec<Option<Bytes>>,
    /// One past the highest symbol that we know to have been sent.
    end: u64,
    equations: Vec<Equation>,
}

struct Equation {
    pivot: u64,
    /// A coefficient for each place in the history, then the value of their combination.
    row: Vec<u8>,
}

fn place(number: u64) -> usize {
    (number % HISTORY_SYMBOLS as u64) as usize
}

/// Clears one of a row's coefficients, by means of a row in which that coefficient is 1.
fn eliminate(row: &mut Vec<u8>, number: u64, other: &[u8]) {
    let factor = row[place(number)];
    if factor != 0 {
        *row = field::combine(&[(1, row), (factor, other)]);
    }
}

impl Default for Decoder {
    fn default() -> Self {
        Decoder { history: vec![None; HISTORY_SYMBOLS], end: 0, equations: Vec::new() }
    }
}

impl Decoder {
    /// Returns whether the symbol is new, and not too old to tell.
    pub fn handle_source(&mut self, number: u64, symbol: &Bytes) -> bool {
        self.advance(number + 1);
        if number < self.numbers().start || self.history[place(number)].is_some() {
            return false;
        }
        self.history[place(number)] = Some(symbol.clone());
        if self.equations.iter().any(|equation| equation.row[place(number)] != 0) {
            // The symbol was late and not lost. It may have been a pivot, so the equations are inserted again.
            let mut known = [&[0; HISTORY_SYMBOLS], &symbol[..]].concat();
            known[place(number)] = 1;
            for Equation { mut row, .. } in std::mem::take(&mut self.equations) {
                eliminate(&mut row, number, &known);
                self.insert(row);
            }
        }
        true
    }

    pub fn handle_repair(&mut self, repair: &Repair) {
        let covered = repair.first..repair.first + u64::from(repair.count);
        self.advance(covered.end);
        if covered.start < self.numbers().start || covered.clone().all(|n| self.history[place(n)].is_some()) {
            return;
        }
        let mut row = vec![0; HISTORY_SYMBOLS];
        let mut terms = vec![(1, &repair.combination[..])];
        for number in covered {
            match &self.history[place(number)] {
                Some(symbol) => terms.push((coefficient(repair.row, number), symbol)),
                None => row[place(number)] = coefficient(repair.row, number),
            }
        }
        row.extend(field::combine(&terms));
        self.insert(row);
    }

    /// A symbol that can now be rebuilt, with its number. It may be padded with zeros.
    pub fn poll_recovered(&mut self) -> Option<(u64, Bytes)> {
        let unknowns =
            |equation: &Equation| equation.row[..HISTORY_SYMBOLS].iter().filter(|c| **c != 0).count();
        let solved = self.equations.iter().position(|equation| unknowns(equation) == 1)?;
        let Equation { pivot, row } = self.equations.remove(solved);
        let symbol = Bytes::from(row).slice(HISTORY_SYMBOLS..);
        self.history[place(pivot)] = Some(symbol.clone());
        Some((pivot, symbol))
    }

    fn numbers(&self) -> Range<u64> {
        self.end.saturating_sub(HISTORY_SYMBOLS as u64)..self.end
    }

    fn advance(&mut self, end: u64) {
        for number in (self.end..end).take(HISTORY_SYMBOLS) {
            self.history[place(number)] = None;
        }
        self.end = self.end.max(end);
        let oldest = self.numbers().start;
        self.equations.retain(|equation| equation.pivot >= oldest);
    }

    fn insert(&mut self, mut row: Vec<u8>) {
        for equation in &self.equations {
            eliminate(&mut row, equation.pivot, &equation.row);
        }
        let Some(pivot) = self.numbers().find(|number| row[place(*number)] != 0) else { return };
        let row = field::combine(&[(field::inverse(row[place(pivot)]), &row)]);
        if self.equations.len() == EQUATIONS_MAX {
            self.equations.remove(0);
        }
        for equation in &mut self.equations {
            eliminate(&mut equation.row, pivot, &row);
        }
        self.equations.push(Equation { pivot, row });
    }
}
