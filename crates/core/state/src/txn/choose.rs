//! Evaluating a transaction's comparisons, at a bounded cost.

use std::cmp::Ordering;

use bytes::Bytes;

use super::{Compare, Field, Op, Operand, Relation, Txn};
use crate::limits::{ALLOWANCE_PER_KEY, COMPARED_BYTES_FREE};
use crate::{Keys, Latest, LeaseId, Outcome, View, key_after};

/// How many keys to ask a view for at once.
const SCAN_KEYS: usize = 128;

/// How much a transaction may still look at and write beyond what its own bytes show. A key of a range costs its length
/// and [`ALLOWANCE_PER_KEY`], and a value that is kept or compared costs its length.
///
/// A command names its allowance, so that admission and the disks can price it before it runs.
#[derive(Debug)]
pub struct Allowance(pub u64);

/// Why a transaction goes no further.
#[derive(Debug)]
pub enum Halt<E> {
    OverAllowance,
    Refused(Outcome),
    View(E),
}

impl<E> From<E> for Halt<E> {
    fn from(error: E) -> Self {
        Self::View(error)
    }
}

impl Allowance {
    pub(super) fn spend<E>(&mut self, bytes: u64) -> Result<(), Halt<E>> {
        self.0 = self.0.checked_sub(bytes).ok_or(Halt::OverAllowance)?;
        Ok(())
    }

    /// Visits the keys that exist, in order, for as long as `visit` says to go on. Returns whether it always did.
    pub(super) fn scan<V: View>(
        &mut self,
        view: &mut V,
        keys: &Keys,
        mut visit: impl FnMut(&mut Self, &mut V, &Bytes, Latest) -> Result<bool, Halt<V::Error>>,
    ) -> Result<bool, Halt<V::Error>> {
        if let Keys::One(key) = keys {
            return view.latest(key)?.map_or(Ok(true), |latest| visit(self, view, key, latest));
        }
        for mut part in keys.parts() {
            // A comparison often ends at its first key, which must not cost a read of many.
            let mut count = 2;
            loop {
                let found = view.range(&part.start, part.end.as_deref(), count)?;
                for (key, latest) in &found {
                    self.spend(key.len() as u64 + ALLOWANCE_PER_KEY)?;
                    if !visit(self, view, key, *latest)? {
                        return Ok(false);
                    }
                }
                let Some((last, _)) = found.get(count - 1) else { break };
                (part.start, count) = (key_after(last), SCAN_KEYS.min(4 * count));
            }
        }
        Ok(true)
    }
}

impl Txn {
    /// Says of itself, and then of each nested transaction that is reached, whether its comparisons hold.
    pub fn choose<V: View>(
        &self,
        view: &mut V,
        allowance: &mut Allowance,
    ) -> Result<Vec<bool>, Halt<V::Error>> {
        let mut holds = true;
        for compare in &self.compares {
            holds = holds && compare.holds(view, allowance)?;
        }
        let mut choices = vec![holds];
        for op in self.branch(holds) {
            if let Op::Txn(nested) = op {
                choices.extend(nested.choose(view, allowance)?);
            }
        }
        Ok(choices)
    }

    pub fn branch(&self, holds: bool) -> &[Op] {
        if holds { &self.then } else { &self.otherwise }
    }
}

impl Compare {
    fn holds<V: View>(&self, view: &mut V, allowance: &mut Allowance) -> Result<bool, Halt<V::Error>> {
        let (mut is_empty, mut free_bytes) = (true, COMPARED_BYTES_FREE);
        let all_hold = allowance.scan(view, &self.keys, |allowance, view, key, latest| {
            let order = match &self.operand {
                Operand::Number(field, number) => field.of(&latest).cmp(number),
                Operand::Value(operand) => {
                    let value = view.value(key, &latest)?;
                    free_bytes += if is_empty { operand.len() } else { 0 };
                    allowance.spend(value.len().saturating_sub(free_bytes) as u64)?;
                    free_bytes = free_bytes.saturating_sub(value.len());
                    value.cmp(operand)
                }
            };
            is_empty = false;
            Ok(self.relation.accepts(order))
        })?;
        Ok(match &self.operand {
            _ if !is_empty => all_hold,
            Operand::Number(_, number) => self.relation.accepts(0.cmp(number)),
            Operand::Value(_) => false,
        })
    }
}

impl Field {
    fn of(self, latest: &Latest) -> i64 {
        let number = match (self, latest.lease) {
            (Self::Version, _) => latest.version,
            (Self::CreateRevision, _) => latest.create_revision,
            (Self::Revision, _) => latest.revision,
            (Self::Position, _) => latest.position,
            (Self::Lease, Some(LeaseId::Granted(id))) => id,
            (Self::Lease, _) => 0,
        };
        number.cast_signed()
    }
}

impl Relation {
    fn accepts(self, order: Ordering) -> bool {
        match self {
            Self::Equal => order.is_eq(),
            Self::NotEqual => order.is_ne(),
            Self::Less => order.is_lt(),
            Self::Greater => order.is_gt(),
        }
    }
}
