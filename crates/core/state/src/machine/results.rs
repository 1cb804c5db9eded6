//! Adding each result to the [hash chain](crate::chain), and looking its checkpoints up.

use bytes::Bytes;

use super::Machine;
use crate::format::Rules;
use crate::rows::Row;
use crate::{Answer, Cause, Entry, Epoch, Latest, Ledger, Parting, Payer, Verdict, View, chain};

/// A ledger that hashes the entries on their way to another.
pub(super) struct Hashing<'a, L> {
    ledger: &'a mut L,
    hash: u64,
}

impl<L: Ledger> View for Hashing<'_, L> {
    type Error = L::Error;

    fn latest(&mut self, key: &[u8]) -> Result<Option<Latest>, L::Error> {
        self.ledger.latest(key)
    }

    fn value(&mut self, key: &[u8], latest: &Latest) -> Result<Bytes, L::Error> {
        self.ledger.value(key, latest)
    }

    fn range(
        &mut self,
        start: &[u8],
        end: Option<&[u8]>,
        count: usize,
    ) -> Result<Vec<(Bytes, Latest)>, L::Error> {
        self.ledger.range(start, end, count)
    }
}

impl<L: Ledger> Ledger for Hashing<'_, L> {
    fn append(&mut self, entry: Entry, payer: Option<Payer>) -> Result<(), L::Error> {
        self.hash = chain::after_entry(self.hash, &entry);
        self.ledger.append(entry, payer)
    }

    #[inline]
    fn append_lent(&mut self, entry: &Entry<&[u8]>, payer: Option<Payer>) -> Result<(), L::Error> {
        self.hash = chain::after_entry(self.hash, entry);
        self.ledger.append_lent(entry, payer)
    }
}

impl Machine {
    /// The hash of every entry and outcome so far. Two machines that have applied the same slots must have the same.
    pub fn results_hash(&self) -> u64 {
        self.chain.hash
    }

    /// The epoch that holds `position`, unless that is forgotten.
    pub fn epoch_at(&self, position: u64) -> Option<Epoch> {
        self.chain.at(position)
    }

    /// The epochs that hold the positions from `from` to `to`, less those that are forgotten.
    pub fn epochs(&self, from: u64, to: u64) -> Vec<Epoch> {
        self.chain.between(from, to)
    }

    /// Compares our log with one that has this name for its epoch at `position`, which we must have reached.
    pub fn compare(&self, position: u64, name: Option<u64>) -> Verdict {
        match position {
            // Every log begins empty.
            0 if name.is_some() => Verdict::Same,
            _ => Verdict::of(self.epoch_at(position).map(|epoch| epoch.name), name),
        }
    }

    /// Call it before each slot's commands.
    pub fn begin_slot(&mut self, parting: Option<Parting>) {
        if let Some(parting) = parting {
            self.chain.part(parting, self.position, self.limits.recent_epochs_max(), &mut self.dirty);
        }
    }

    /// Call it after each slot's commands.
    pub fn end_slot<L: Ledger>(&mut self, parting: Option<Parting>, ledger: &mut L) -> Result<(), L::Error> {
        if let Some(Parting { history: Some(history), is_lossy, .. }) = parting {
            self.begin_history(history, if is_lossy { Cause::LossyMove } else { Cause::Move }, ledger)?;
        }
        Ok(())
    }

    /// Runs a command that was made under these `rules`, and adds its entries and its outcome to the chain.
    pub(super) fn with_results_hashed<L: Ledger, E>(
        &mut self,
        rules: Rules,
        ledger: &mut L,
        run: impl FnOnce(&mut Self, &mut Hashing<L>) -> Result<Option<Answer>, E>,
    ) -> Result<Option<Answer>, E> {
        let mut hashing = Hashing { ledger, hash: self.chain.hash };
        let answer = run(self, &mut hashing)?;
        let hash =
            answer.iter().fold(hashing.hash, |hash, answer| chain::after_outcome(hash, &answer.outcome));
        // Release 0.1.0 may have applied an older command at another replica, where it left no hash.
        if rules >= Rules::V0_2 && hash != self.chain.hash {
            self.chain.hash = hash;
            self.dirty.insert(Row::ChainHash);
        }
        Ok(answer)
    }
}
