//! Transactions as bytes.
//!
//! ```text
//! transaction  count, comparisons, count, operations, count, operations
//! comparison   keys, relation, VALUE and a string, or a field and a number
//! operation    READ, keys, revision?  |  PUT, flags, write, origin?  |  DELETE, keys, limit?  |  NESTED, transaction
//! keys         ONE, key  |  RANGE, start, end?
//! ```

use super::{Reader, Writer};
use crate::format::{Malformed, Rules};
use crate::limits::TXN_DEPTH_MAX;
use crate::{Compare, Field, KeyRange, Keys, Op, Operand, Origin, Relation, Txn, Write};

const READ: u64 = 0;
const PUT: u64 = 1;
const DELETE: u64 = 2;
const NESTED: u64 = 3;

const ONE: u64 = 0;
const RANGE: u64 = 1;
const VALUE: u64 = 0;

const KEEPS_VALUE: u64 = 1;
const KEEPS_LEASE: u64 = 2;
const HAS_ORIGIN: u64 = 4;

const RELATIONS: [Relation; 4] = [Relation::Equal, Relation::NotEqual, Relation::Less, Relation::Greater];
const FIELDS: [Field; 5] =
    [Field::Version, Field::CreateRevision, Field::Revision, Field::Position, Field::Lease];

impl Writer {
    pub(super) fn txn(&mut self, txn: &Txn) -> &mut Self {
        self.number(txn.compares.len() as u64);
        for Compare { keys, relation, operand } in &txn.compares {
            self.keys(keys).number(*relation as u64);
            match operand {
                Operand::Value(value) => self.number(VALUE).string(value),
                Operand::Number(field, number) => self.number(*field as u64).number(number.cast_unsigned()),
            };
        }
        for ops in [&txn.then, &txn.otherwise] {
            ops.iter().fold(self.number(ops.len() as u64), Self::op);
        }
        self
    }

    fn op(&mut self, op: &Op) -> &mut Self {
        match op {
            Op::Read { keys, revision } => self.number(READ).keys(keys).optional_number(*revision),
            Op::Put { write, keeps_value, keeps_lease } => {
                let flags = KEEPS_VALUE * u64::from(*keeps_value) + KEEPS_LEASE * u64::from(*keeps_lease);
                self.number(PUT).number(flags + HAS_ORIGIN * u64::from(write.origin.is_some())).write(write);
                write.origin.iter().fold(self, |out, it| out.number(it.create_revision).number(it.version))
            }
            Op::Delete { keys, limit } => {
                self.number(DELETE).keys(keys).optional_number(limit.map(u64::from))
            }
            Op::Txn(nested) => self.number(NESTED).txn(nested),
        }
    }

    pub(super) fn keys(&mut self, keys: &Keys) -> &mut Self {
        match keys {
            Keys::One(key) => self.number(ONE).string(key),
            Keys::Range(KeyRange { start, end }) => {
                self.number(RANGE).string(start).optional_string(end.as_deref())
            }
        }
    }
}

impl Reader<'_> {
    pub(super) fn txn(&mut self, depth: usize, rules: Rules) -> Result<Txn, Malformed> {
        if depth > TXN_DEPTH_MAX {
            return Err(Malformed::Garbled);
        }
        Ok(Txn {
            compares: self.list(Self::compare)?,
            then: self.list(|input| input.op(depth, rules))?,
            otherwise: self.list(|input| input.op(depth, rules))?,
        })
    }

    fn compare(&mut self) -> Result<Compare, Malformed> {
        let (keys, number) = (self.keys()?, self.number()?);
        let relation = RELATIONS.into_iter().find(|relation| *relation as u64 == number);
        let relation = relation.ok_or(Malformed::Unknown { what: "relation", number })?;
        let operand = match self.number()? {
            VALUE => Operand::Value(self.string()?),
            number => {
                let field = FIELDS.into_iter().find(|field| *field as u64 == number);
                Operand::Number(
                    field.ok_or(Malformed::Unknown { what: "field", number })?,
                    self.number()?.cast_signed(),
                )
            }
        };
        Ok(Compare { keys, relation, operand })
    }

    fn op(&mut self, depth: usize, rules: Rules) -> Result<Op, Malformed> {
        Ok(match self.number()? {
            READ => Op::Read { keys: self.keys()?, revision: self.optional_number()? },
            PUT => match self.number()? {
                flags if flags < if rules >= Rules::V0_4 { 2 * HAS_ORIGIN } else { HAS_ORIGIN } => Op::Put {
                    write: self.put(flags, rules)?,
                    keeps_value: flags & KEEPS_VALUE != 0,
                    keeps_lease: flags & KEEPS_LEASE != 0,
                },
                number => return Err(Malformed::Unknown { what: "flags", number }),
            },
            DELETE => {
                let (keys, limit) = (self.keys()?, self.optional_number()?.map(u32::try_from));
                Op::Delete { keys, limit: limit.transpose().map_err(|_| Malformed::Garbled)? }
            }
            NESTED => Op::Txn(self.txn(depth + 1, rules)?),
            number => return Err(Malformed::Unknown { what: "step", number }),
        })
    }

    fn put(&mut self, flags: u64, rules: Rules) -> Result<Write, Malformed> {
        let mut write = self.write(rules)?;
        if flags & HAS_ORIGIN != 0 {
            write.origin =
                Some(Box::new(Origin { create_revision: self.number()?, version: self.number()? }));
        }
        Ok(write)
    }

    pub(super) fn keys(&mut self) -> Result<Keys, Malformed> {
        match self.number()? {
            ONE => Ok(Keys::One(self.string()?)),
            RANGE => Ok(Keys::Range(KeyRange { start: self.string()?, end: self.optional_string()? })),
            number => Err(Malformed::Unknown { what: "kind of keys", number }),
        }
    }
}
