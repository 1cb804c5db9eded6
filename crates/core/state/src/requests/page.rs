//! The outcomes of one client's neighbouring sequence numbers.
//!
//! Few are ever looked at again, so they are kept encoded, at about 17 bytes each. From a checkpoint until its next request,
//! a page shares those bytes with the row that the store keeps.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::by_source::{Age, Source, decode_row, encode_row};
use crate::{Malformed, Outcome, rows};

/// The memory of an empty page and its index entries, counted in outcomes.
pub const PAGE_WEIGHT: usize = quorumline_version::same_at_every_version!(constants.page_weight);

/// An unsealed page grows by at least this much. Sealing gives back what it has not used.
const GROWTH_BYTES: usize = 256;

#[derive(Clone, Debug)]
pub struct Page {
    encoded: Encoded,
    /// A bit for each record's sequence number.
    recorded: u64,
    weight: usize,
    pub(super) age: Age,
    /// The source of the page's first request.
    pub source: Source,
}

#[derive(Clone, Debug)]
enum Encoded {
    Records(Vec<u8>),
    /// The number of records in one byte, the records up to `end`, `written_at` and the source.
    Row {
        row: Bytes,
        end: usize,
    },
}

#[derive(Serialize, Deserialize)]
pub struct Record {
    pub sequence: u64,
    #[serde(with = "postcard::fixint::le")]
    pub fingerprint: u64,
    pub outcome: Outcome,
}

/// How outcomes count against the table's size. It follows the cluster version, for the outcomes from before a raise too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Scale {
    /// By what they take when decoded, which makes each transaction three or more.
    #[default]
    Decoded,
    /// By what they take here.
    Encoded,
}

impl Record {
    /// As the page's record of this `number`, from 1. A page gives its own weight back as it fills.
    fn weight(&self, scale: Scale, number: usize) -> usize {
        let is_free = scale == Scale::Encoded && number.is_multiple_of(u64::BITS as usize / PAGE_WEIGHT);
        usize::from(!is_free)
            + match (scale, &self.outcome) {
                (Scale::Decoded, outcome) => outcome.words().div_ceil(4),
                (Scale::Encoded, Outcome::Transacted(trace)) => trace.steps.len() / 8,
                (Scale::Encoded, outcome) => outcome.words() / 4,
            }
    }
}

fn bit_of(sequence: u64) -> u64 {
    1 << (sequence % u64::from(u64::BITS))
}

impl Page {
    pub fn new(written_at: u64, source: Source) -> Self {
        Self {
            encoded: Encoded::Records(Vec::new()),
            recorded: 0,
            weight: PAGE_WEIGHT,
            age: written_at.into(),
            source,
        }
    }

    pub fn load(row: &[u8]) -> Result<Self, Malformed> {
        let ((records, written_at), source) = decode_row::<(Vec<Record>, u64)>(row)?;
        let mut page = Self {
            encoded: Encoded::Records(Vec::with_capacity(row.len())),
            ..Self::new(written_at, source)
        };
        records.iter().for_each(|record| _ = page.push(record, Scale::default()));
        Ok(page)
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn prefetch(&self) {
        let records = self.encoded_records();
        prefetch_index::prefetch_index(records, records.len());
    }

    pub fn has(&self, sequence: u64) -> bool {
        self.recorded & bit_of(sequence) != 0
    }

    pub fn records(&self) -> impl Iterator<Item = Record> {
        let mut rest = self.encoded_records();
        std::iter::from_fn(move || {
            let record;
            (record, rest) = rows::decode_prefix(rest).ok()?;
            Some(record)
        })
    }

    /// Returns the weight that it adds.
    pub fn push(&mut self, record: &Record, scale: Scale) -> usize {
        if let Encoded::Row { .. } = self.encoded {
            let mut records = Vec::with_capacity(self.encoded_records().len() + GROWTH_BYTES);
            records.extend_from_slice(self.encoded_records());
            self.encoded = Encoded::Records(records);
        }
        let Encoded::Records(records) = &mut self.encoded else { unreachable!("it has been unsealed") };
        if records.capacity() - records.len() < GROWTH_BYTES / 8 {
            records.reserve_exact(records.len().max(GROWTH_BYTES));
        }
        // Nearly every record fits the buffer, which is several times quicker to fill than a vector.
        match postcard::to_slice(record, &mut [0; 64]) {
            Ok(encoded) => records.extend_from_slice(encoded),
            Err(_) => records.extend_from_slice(&rows::encode(record)),
        }
        self.recorded |= bit_of(record.sequence);
        let added = record.weight(scale, self.recorded.count_ones() as usize);
        self.weight += added;
        added
    }

    /// Returns how much lighter it has become.
    pub fn reweigh(&mut self) -> usize {
        let weight = PAGE_WEIGHT
            + self
                .records()
                .zip(1..)
                .map(|(record, number)| record.weight(Scale::Encoded, number))
                .sum::<usize>();
        std::mem::replace(&mut self.weight, weight) - weight
    }

    pub fn seal(&mut self) {
        self.encoded = Encoded::Row { end: 1 + self.encoded_records().len(), row: self.row() };
    }

    pub fn row(&self) -> Bytes {
        match &self.encoded {
            Encoded::Row { row, .. } => row.clone(),
            Encoded::Records(records) => {
                let count = [self.recorded.count_ones() as u8];
                [&count[..], records, &encode_row(&self.age, &self.source)].concat().into()
            }
        }
    }

    fn encoded_records(&self) -> &[u8] {
        match &self.encoded {
            Encoded::Records(records) => records,
            Encoded::Row { row, end } => &row[1..*end],
        }
    }
}
