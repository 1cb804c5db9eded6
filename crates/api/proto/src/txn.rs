//! Building transactions: `Txn::new().when(Compare::absent("k")).then(PutOp::new("k", "v"))`.

use std::time::Duration;

use bytes::Bytes;

use crate::compare::{Operand, Relation};
use crate::{Compare, DeleteOp, KeyRange, Keys, Op, PrefixList, PutOp, ReadOp, Txn, keys, op};

fn copy(bytes: impl AsRef<[u8]>) -> Bytes {
    Bytes::copy_from_slice(bytes.as_ref())
}

impl Keys {
    pub fn one(key: impl AsRef<[u8]>) -> Self {
        Self { kind: Some(keys::Kind::Key(copy(key))) }
    }

    pub fn prefix(prefix: impl AsRef<[u8]>) -> Self {
        Self { kind: Some(keys::Kind::Prefix(copy(prefix))) }
    }

    /// For a watch, which then has the entries of all of them in one order. More than one takes nodes of release 0.4.0.
    pub fn prefixes(prefixes: impl IntoIterator<Item = impl Into<String>>) -> Self {
        let mut prefixes = Vec::from_iter(prefixes.into_iter().map(Into::into));
        prefixes.sort();
        prefixes.dedup();
        match &prefixes[..] {
            [only] => Self::prefix(only),
            _ => Self { kind: Some(keys::Kind::Prefixes(PrefixList { prefixes })) },
        }
    }

    /// From `start` on and before `end`. An empty `end` is no bound.
    pub fn range(start: impl AsRef<[u8]>, end: impl AsRef<[u8]>) -> Self {
        Self { kind: Some(keys::Kind::Range(KeyRange { start: copy(start), end: copy(end) })) }
    }

    /// From `start` on, without end. Unlike an empty bound, this cannot come from a variable that was never set.
    pub fn from_key(start: impl AsRef<[u8]>) -> Self {
        Self::range(start, [u8::MAX; crate::limits::BOUND_BYTES_MAX])
    }

    pub fn all() -> Self {
        Self::from_key([0])
    }

    /// The key, the prefix or the start of the range.
    pub fn first(&self) -> &[u8] {
        match &self.kind {
            Some(
                keys::Kind::Key(first)
                | keys::Kind::Prefix(first)
                | keys::Kind::Range(KeyRange { start: first, .. }),
            ) => first,
            Some(keys::Kind::Prefixes(list)) => list.prefixes.first().map_or(b"", |first| first.as_bytes()),
            None => b"",
        }
    }

    /// The keys from `next_key` on, which must be one of these keys.
    #[must_use]
    pub fn from_next(&self, next_key: &[u8]) -> Self {
        match &self.kind {
            Some(keys::Kind::Range(range)) => Self::range(next_key, &range.end),
            Some(keys::Kind::Prefix(prefix)) => match prefix.iter().rposition(|byte| *byte < u8::MAX) {
                Some(last) => Self::range(next_key, [&prefix[..last], &[prefix[last] + 1]].concat()),
                None => Self::range(next_key, ""),
            },
            Some(keys::Kind::Key(_) | keys::Kind::Prefixes(_)) | None => self.clone(),
        }
    }
}

impl From<&str> for Keys {
    fn from(key: &str) -> Self {
        Self::one(key)
    }
}

impl Compare {
    pub fn new(keys: impl Into<Keys>, relation: Relation, operand: Operand) -> Self {
        Self { keys: Some(keys.into()), relation: relation.into(), operand: Some(operand) }
    }

    /// None of the keys exists.
    pub fn absent(keys: impl Into<Keys>) -> Self {
        Self::new(keys, Relation::Equal, Operand::Version(0))
    }

    pub fn exists(keys: impl Into<Keys>) -> Self {
        Self::new(keys, Relation::Greater, Operand::Version(0))
    }

    pub fn value_is(keys: impl Into<Keys>, value: impl Into<Bytes>) -> Self {
        Self::new(keys, Relation::Equal, Operand::Value(value.into()))
    }

    /// The key was last written at this revision, or for 0, is absent.
    pub fn revision_is(keys: impl Into<Keys>, revision: u64) -> Self {
        Self::new(keys, Relation::Equal, Operand::Revision(revision.cast_signed()))
    }
}

impl ReadOp {
    pub fn new(keys: impl Into<Keys>) -> Self {
        Self { keys: Some(keys.into()), ..Self::default() }
    }
}

impl PutOp {
    pub fn new(key: impl AsRef<[u8]>, value: impl Into<Bytes>) -> Self {
        Self { key: copy(key), value: value.into(), ..Self::default() }
    }

    /// A time under a millisecond is refused like any that is too short, and is not taken for none.
    #[must_use]
    pub fn expiring(self, ttl: Duration) -> Self {
        Self { ttl_ms: ttl.as_millis().clamp(1, u64::MAX.into()) as u64, ..self }
    }
}

impl DeleteOp {
    pub fn new(keys: impl Into<Keys>) -> Self {
        Self { keys: Some(keys.into()), ..Self::default() }
    }
}

macro_rules! is_op {
    ($($message:ident as $kind:ident),*) => {$(
        impl From<$message> for Op {
            fn from(op: $message) -> Self {
                Self { kind: Some(op::Kind::$kind(op)) }
            }
        }
    )*};
}

is_op!(ReadOp as Read, PutOp as Put, DeleteOp as Delete, Txn as Txn);

impl Txn {
    pub fn new() -> Self {
        Self::default()
    }

    #[must_use]
    pub fn when(mut self, compare: Compare) -> Self {
        self.compares.push(compare);
        self
    }

    #[must_use]
    pub fn then(mut self, op: impl Into<Op>) -> Self {
        self.then.push(op.into());
        self
    }

    #[must_use]
    pub fn otherwise(mut self, op: impl Into<Op>) -> Self {
        self.otherwise.push(op.into());
        self
    }

    /// Whether this is true of an operation on any branch, at any depth.
    pub fn any_op(&self, is_wanted: &impl Fn(&op::Kind) -> bool) -> bool {
        self.then.iter().chain(&self.otherwise).filter_map(|op| op.kind.as_ref()).any(|kind| match kind {
            op::Kind::Txn(nested) => nested.any_op(is_wanted),
            kind => is_wanted(kind),
        })
    }

    /// Whether it can be sent as a query.
    /// The key that stands for it in logs and statistics.
    pub fn first_key(&self) -> &[u8] {
        let keys = match self.then.iter().chain(&self.otherwise).next().and_then(|op| op.kind.as_ref()) {
            Some(op::Kind::Put(put)) => return &put.key,
            Some(op::Kind::Txn(nested)) => return nested.first_key(),
            Some(op::Kind::Read(ReadOp { keys, .. }) | op::Kind::Delete(DeleteOp { keys, .. })) => {
                keys.as_ref()
            }
            None => self.compares.first().and_then(|compare| compare.keys.as_ref()),
        };
        keys.map_or(b"", Keys::first)
    }

    pub fn is_read_only(&self) -> bool {
        !self.any_op(&|kind| matches!(kind, op::Kind::Put(_) | op::Kind::Delete(_)))
    }

    /// How many comparisons and operations the transaction has, at any depth.
    pub fn parts(&self) -> usize {
        let parts = |op: &Op| if let Some(op::Kind::Txn(nested)) = &op.kind { 1 + nested.parts() } else { 1 };
        self.compares.len() + self.then.iter().chain(&self.otherwise).map(parts).sum::<usize>()
    }
}

impl crate::TxnResult {
    /// How many results and entries there are, at any depth.
    pub fn parts(&self) -> usize {
        self.results.iter().map(|it| 1 + it.entries.len() + it.txn.as_ref().map_or(0, Self::parts)).sum()
    }
}
