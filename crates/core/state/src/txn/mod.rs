//! Transactions: comparisons, and two lists of operations of which one is carried out.
//!
//! Every comparison, a nested one too, sees the keys as they were before the transaction. Each operation sees those before it.
//!
//! The machine does not carry out reads. It records a [`Trace`], from which any store can tell the position at which each
//! read happened, and make it afterwards. So an outcome stays small, and a retry gets the same answer.

mod choose;
mod plan;

use bytes::Bytes;
use quorumline_version::ClusterVersion;
use smallvec::{SmallVec, smallvec};

pub use self::choose::{Allowance, Halt};
pub(crate) use self::plan::plan;
use crate::invalid::{at_most, require};
use crate::limits::*;
use crate::{Invalid, Keys, Write, is_control_key};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Txn {
    pub compares: Vec<Compare>,
    /// Carried out if every comparison holds.
    pub then: Vec<Op>,
    pub otherwise: Vec<Op>,
}

/// Holds if it does for each of the keys that exist. If none does, a comparison of values fails, and any other sees 0.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Compare {
    pub keys: Keys,
    pub relation: Relation,
    pub operand: Operand,
}

/// How the key's side must stand to the operand. The numbers are part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relation {
    Equal = 0,
    NotEqual = 1,
    Less = 2,
    Greater = 3,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Operand {
    Value(Bytes),
    Number(Field, i64),
}

/// The numbers are part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Field {
    Version = 1,
    CreateRevision = 2,
    Revision = 3,
    Position = 4,
    /// The ID of a granted lease, or 0.
    Lease = 5,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Op {
    /// With a `revision`, the whole transaction is refused unless that can still be read.
    Read {
        keys: Keys,
        revision: Option<u64>,
    },
    /// The write has a value. If either flag is set the key must exist, and keeps what it has in place of what the write has.
    Put {
        write: Write,
        keeps_value: bool,
        keeps_lease: bool,
    },
    /// Deletes those of the keys that exist, or the first `limit` of them.
    Delete {
        keys: Keys,
        limit: Option<u32>,
    },
    Txn(Txn),
}

impl Op {
    pub fn put(write: Write) -> Self {
        Self::Put { write, keeps_value: false, keeps_lease: false }
    }
}

impl Txn {
    pub fn of(then: Vec<Op>) -> Self {
        Self { then, ..Self::default() }
    }

    /// Itself and every transaction within it, on either branch.
    fn all(&self) -> SmallVec<[&Self; 2]> {
        let (mut all, mut next): (SmallVec<[&Self; 2]>, _) = (smallvec![self], 0);
        while let Some(&txn) = all.get(next) {
            all.extend(txn.then.iter().chain(&txn.otherwise).filter_map(|op| match op {
                Op::Txn(nested) => Some(nested),
                _ => None,
            }));
            next += 1;
        }
        all
    }

    /// The operations of every branch, including those of nested transactions.
    pub fn all_ops(&self) -> impl Iterator<Item = &Op> {
        self.all().into_iter().flat_map(|txn| txn.then.iter().chain(&txn.otherwise))
    }

    pub fn all_compares(&self) -> impl Iterator<Item = &Compare> {
        self.all().into_iter().flat_map(|txn| &txn.compares)
    }

    pub fn all_puts(&self) -> impl Iterator<Item = &Write> {
        self.all_ops().filter_map(|op| match op {
            Op::Put { write, .. } => Some(write),
            _ => None,
        })
    }

    pub fn all_deleted(&self) -> impl Iterator<Item = &Keys> {
        self.all_ops().filter_map(|op| match op {
            Op::Delete { keys, .. } => Some(keys),
            _ => None,
        })
    }

    /// What it compares or reads.
    pub fn all_read(&self) -> impl Iterator<Item = &Keys> {
        let read = self.all_ops().filter_map(|op| match op {
            Op::Read { keys, .. } => Some(keys),
            _ => None,
        });
        self.all_compares().map(|compare| &compare.keys).chain(read)
    }

    pub fn is_read_only(&self) -> bool {
        self.all_ops().all(|op| matches!(op, Op::Read { .. } | Op::Txn(_)))
    }

    /// The [`Allowance`] to try first. Most transactions need none.
    pub fn first_allowance(&self) -> u64 {
        let for_ops = self.all_ops().map(|op| match op {
            Op::Delete { keys: Keys::Range(_), limit: Some(limit) } => {
                u64::from(*limit) * 2 * ALLOWANCE_PER_KEY
            }
            Op::Delete { keys: Keys::Range(_), .. } | Op::Put { keeps_value: true, .. } => ALLOWANCE_FIRST,
            _ => 0,
        });
        let for_compares =
            self.all_compares().any(|compare| is_range(&compare.keys)).then_some(ALLOWANCE_FIRST);
        for_ops.chain(for_compares).max().unwrap_or(0).min(ALLOWANCE_MAX)
    }

    /// How much of any [`Allowance`] it can spend on what it writes. It spends the rest on looking, which takes no space.
    pub fn written_allowance_max(&self) -> u64 {
        let for_ops = self.all_ops().map(|op| match op {
            Op::Delete { keys: Keys::Range(_), limit: Some(limit) } => {
                u64::from(*limit) * (KEY_BYTES_MAX as u64 + ALLOWANCE_PER_KEY)
            }
            Op::Delete { keys: Keys::Range(_), .. } | Op::Put { keeps_value: true, .. } => u64::MAX,
            _ => 0,
        });
        for_ops.fold(0, u64::saturating_add)
    }

    /// The highest [`Allowance`] that it may have.
    pub fn allowance_max(&self, version: ClusterVersion) -> u64 {
        let mut scanned = self.all_compares().map(|compare| &compare.keys).chain(self.all_deleted());
        if version < ClusterVersion::V3 || scanned.any(is_range) {
            return ALLOWANCE_MAX;
        }
        let own_bytes = self.payload_bytes() + self.all_ops().count() * TXN_OP_OVERHEAD_BYTES;
        ALLOWANCE_MAX.max(TXN_WITH_STORED_BYTES_MAX.saturating_sub(own_bytes) as u64)
    }

    pub fn payload_bytes(&self) -> usize {
        let puts = self.all_puts().flat_map(|write| [&write.key, &write.value]).flatten().map(Bytes::len);
        let operands = self.all_compares().map(|compare| match &compare.operand {
            Operand::Value(value) => value.len(),
            Operand::Number(..) => 0,
        });
        self.all_read().chain(self.all_deleted()).map(Keys::bytes).chain(puts).chain(operands).sum()
    }

    /// Checks all that depends neither on the state nor on the cluster version.
    pub fn validate(&self) -> Result<(), Invalid> {
        at_most("the depth of nested transactions", self.depth(), TXN_DEPTH_MAX)?;
        self.validate_at(ClusterVersion::NEWEST)?;
        self.all_read().chain(self.all_deleted()).try_for_each(Keys::validate)?;
        self.all_ops().try_for_each(validate_op)?;
        at_most("a transaction's size in bytes", self.payload_bytes(), BATCH_BYTES_MAX)
    }

    /// Checks what depends on the cluster version: the fields of its puts, and the numbers of its operations and comparisons.
    pub fn validate_at(&self, version: ClusterVersion) -> Result<(), Invalid> {
        require(
            version >= ClusterVersion::V4 || self.all_puts().all(|put| put.origin.is_none()),
            "a put's `create_revision` and `version` need cluster version 4: run `quorumline raise-version 4`",
        )?;
        let (ops, compares) = (self.all_ops().count(), self.all_compares().count());
        let within = |ops_max, compares_max| {
            at_most("the number of operations in a transaction", ops, ops_max)?;
            at_most("the number of comparisons", compares, compares_max)
        };
        let as_batch = within(BATCH_WRITES_MAX, BATCH_CONDITIONS_MAX);
        if as_batch.is_ok() || version < ClusterVersion::V3 || self.depth() == 1 {
            return as_batch;
        }
        within(NESTED_OPS_MAX, NESTED_COMPARES_MAX)?;
        let ranges = self.all_read().chain(self.all_deleted()).filter(|keys| is_range(keys)).count();
        at_most(
            "with over 1,000 operations or comparisons, the number of ranges",
            ranges,
            NESTED_RANGES_MAX,
        )?;
        at_most(
            "with over 1,000 operations or comparisons, the size in bytes",
            self.payload_bytes(),
            NESTED_BYTES_MAX,
        )
    }

    fn depth(&self) -> usize {
        let nested = self.then.iter().chain(&self.otherwise).map(|op| match op {
            Op::Txn(nested) => nested.depth(),
            _ => 0,
        });
        1 + nested.max().unwrap_or(0)
    }
}

fn is_range(keys: &Keys) -> bool {
    matches!(keys, Keys::Range(_))
}

fn validate_op(op: &Op) -> Result<(), Invalid> {
    match op {
        Op::Put { write, keeps_value, keeps_lease } => {
            let Some(value) = &write.value else { return Err(Invalid::Malformed("a put needs a value")) };
            require(!keeps_value || value.is_empty(), "a put that keeps the key's value cannot have one")?;
            require(
                !keeps_lease || write.lease.is_none(),
                "a put that keeps the key's lease cannot name one",
            )?;
            require(
                !(*keeps_value || *keeps_lease)
                    || write.key.as_deref().is_some_and(|key| !is_control_key(key)),
                "only an ordinary key can keep its value or its lease",
            )?;
            write.validate(TXN_VALUE_BYTES_MAX)
        }
        Op::Delete { keys: Keys::One(key), .. } => Write::delete(key.clone()).validate(0),
        Op::Delete { keys, .. } => {
            require(!is_control_key(keys.common_prefix()), "rights and quotas are deleted one key at a time")
        }
        Op::Read { .. } | Op::Txn(_) => Ok(()),
    }
}
