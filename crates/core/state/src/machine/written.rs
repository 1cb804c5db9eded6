//! The state of one request while its writes are carried out.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::format::Rules;
use crate::rights_changes::Undos;
use crate::{Entry, Latest, Ledger, Payer, Place};

/// What a request's writes have come to so far.
pub(super) struct Written {
    pub first: u64,
    pub rules: Rules,
    pub is_transaction: bool,
    pub purges_object: bool,
    /// `None` while the entries are held back.
    pub length: Option<u64>,
    pub held: Vec<(Entry, Option<Payer>)>,
    /// What the held entries have made of their keys.
    pub held_keys: BTreeMap<Bytes, Option<Latest>>,
    /// The values that the writes have replaced, and the deletes themselves.
    pub history_bytes: u64,
    pub rights_undos: Option<Undos>,
}

impl Written {
    /// The key's latest version, with this request's writes so far.
    pub fn latest<L: Ledger>(&self, key: &[u8], ledger: &mut L) -> Result<Option<Latest>, L::Error> {
        self.held_keys.get(key).map_or_else(|| ledger.latest(key), |latest| Ok(*latest))
    }

    pub fn place(&self, position: u64, length: u64) -> Place {
        let (index, is_of_batch) = ((position - self.first) as u32, length > 1 && !self.is_transaction);
        match self.rules {
            rules if rules >= Rules::V0_4 => {
                Place { index, is_of_batch, length: length as u32, purges_object: false }
            }
            rules if rules >= Rules::V0_3 => Place { index, is_of_batch, ..Place::default() },
            _ => Place::default(),
        }
    }
}
