//! What a transaction's answer needs to know of it: its shape and its reads, without values or comparisons.

use std::slice::Iter;

use quorumline_api::{self as api, Error, OpResult, TxnResult, op};
use quorumline_state::{Keys, Step};

use super::translate;
use crate::limits::PART_OVERHEAD_BYTES;

#[derive(Clone)]
pub struct Outline {
    then: Vec<Item>,
    otherwise: Vec<Item>,
}

#[derive(Clone)]
enum Item {
    Read(Read),
    /// Each with the read of its previous entries, if they are wanted.
    Put(Option<Read>),
    /// With a limit it always has a read, which finds its last key.
    Delete(Option<Read>),
    Txn(Outline),
}

#[derive(Clone)]
pub(super) struct Read {
    pub keys: Keys,
    pub entries_max: usize,
    pub keys_only: bool,
    pub counts: bool,
    pub at_revision: Option<u64>,
}

impl Read {
    fn of(keys: Keys) -> Self {
        Self { keys, entries_max: usize::MAX, keys_only: false, counts: false, at_revision: None }
    }
}

impl Outline {
    pub fn of(txn: &api::Txn) -> Result<Self, Error> {
        let items = |ops: &[api::Op]| {
            ops.iter().filter_map(|op| op.kind.as_ref()).map(item).collect::<Result<_, _>>()
        };
        Ok(Self { then: items(&txn.then)?, otherwise: items(&txn.otherwise)? })
    }

    pub fn memory_bytes(&self) -> usize {
        let bytes = |item: &Item| match item {
            Item::Read(read) | Item::Put(Some(read)) | Item::Delete(Some(read)) => read.keys.bytes(),
            Item::Txn(nested) => nested.memory_bytes(),
            Item::Put(None) | Item::Delete(None) => 0,
        };
        self.then.iter().chain(&self.otherwise).map(|item| PART_OVERHEAD_BYTES + bytes(item)).sum()
    }

    /// The results of a transaction that saw the log at `position` and took these steps, without what it read.
    pub fn results(&self, mut position: u64, steps: &[Step]) -> TxnResult {
        self.place(&mut position, &mut steps.iter())
    }

    fn place(&self, position: &mut u64, steps: &mut Iter<Step>) -> TxnResult {
        let succeeded = steps.next() == Some(&Step::Chose(true));
        let results = self.branch(succeeded).iter().map(|item| {
            let mut result = OpResult { position: *position, ..OpResult::default() };
            match item {
                Item::Read(_) => {}
                Item::Put(_) => *position += 1,
                Item::Delete(_) => {
                    if let Some(&Step::Deleted { count, more }) = steps.next() {
                        (result.count, result.more) = (count.into(), more);
                        *position += result.count;
                    }
                }
                Item::Txn(nested) => result.txn = Some(nested.place(position, steps)),
            }
            result
        });
        TxnResult { succeeded, results: results.collect() }
    }

    pub fn has_reads(&self, txn: &mut TxnResult) -> bool {
        !self.reads(txn).is_empty()
    }

    pub fn reads_at_revision(&self, txn: &mut TxnResult) -> bool {
        self.reads(txn).iter().any(|(read, _)| read.at_revision.is_some())
    }

    /// In order, each of these results that has something to read.
    pub(super) fn reads<'a>(&self, txn: &'a mut TxnResult) -> Vec<(Read, &'a mut OpResult)> {
        let mut reads = Vec::new();
        for (item, result) in self.branch(txn.succeeded).iter().zip(&mut txn.results) {
            match item {
                Item::Read(read) | Item::Put(Some(read)) => reads.push((read.clone(), result)),
                Item::Delete(Some(read)) if result.more || result.count > 0 && read.entries_max > 0 => reads
                    .push((
                        Read { entries_max: read.entries_max.min(result.count as usize), ..read.clone() },
                        result,
                    )),
                Item::Txn(nested) => reads.extend(result.txn.iter_mut().flat_map(|txn| nested.reads(txn))),
                Item::Put(None) | Item::Delete(_) => {}
            }
        }
        reads
    }

    fn branch(&self, succeeded: bool) -> &[Item] {
        if succeeded { &self.then } else { &self.otherwise }
    }
}

fn item(op: &op::Kind) -> Result<Item, Error> {
    Ok(match op {
        op::Kind::Read(read) => Item::Read(Read {
            keys: translate::keys(read.keys.as_ref())?,
            entries_max: match read.limit {
                _ if read.count_only => 0,
                0 => usize::MAX,
                limit => limit as usize,
            },
            keys_only: read.keys_only,
            counts: read.count || read.count_only,
            at_revision: Some(read.at_revision).filter(|revision| *revision != 0),
        }),
        op::Kind::Put(put) => {
            Item::Put(put.with_previous.then(|| Read::of(Keys::One(put.key.to_vec().into()))))
        }
        op::Kind::Delete(delete) if delete.with_previous || delete.limit > 0 => Item::Delete(Some(Read {
            entries_max: if delete.with_previous { usize::MAX } else { 0 },
            ..Read::of(translate::keys(delete.keys.as_ref())?)
        })),
        op::Kind::Delete(_) => Item::Delete(None),
        op::Kind::Txn(nested) => Item::Txn(Outline::of(nested)?),
    })
}
