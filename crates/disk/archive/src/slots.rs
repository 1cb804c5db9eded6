//! The body of a log piece: one record for each slot.

use std::io::{self, Read, Write};

use bytes::Bytes;
use quorumline_state::{History, Parting};

use crate::error::{Error, Result};
use crate::name::Name;
use crate::piece::{decode, encode, read_record, write_record};

const SLOT_BYTES_MAX: usize = 1 << 30;

/// All that a store needs to apply one decided slot.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Slot {
    pub number: u64,
    /// As in the [`crate::Point`] after it.
    pub checksum: u64,
    pub parting: Option<Parting>,
    pub commands: Vec<Bytes>,
}

/// The format names its own fields, so that no change to another crate's types changes it.
type Stored<Command> = (u64, u64, Option<(u64, bool, Option<(u64, u64)>, bool)>, Vec<Command>);

impl Slot {
    pub fn write(self, out: &mut impl Write) -> io::Result<()> {
        let parting = self.parting.map(|Parting { checksum, is_restart, history, is_lossy }| {
            (checksum, is_restart, history.map(|it| (it.id, it.began_at_micros)), is_lossy)
        });
        write_record(out, &encode(&((self.number, self.checksum, parting, self.commands) as Stored<Bytes>)))
    }

    fn from_record(record: Bytes) -> Result<Self> {
        let (number, checksum, parting, commands): Stored<&[u8]> = decode(&record)?;
        let parting = parting.map(|(checksum, is_restart, history, is_lossy)| {
            let history = history.map(|(id, began_at_micros)| History { id, began_at_micros });
            Parting { checksum, is_restart, history, is_lossy }
        });
        Ok(Self {
            number,
            checksum,
            parting,
            commands: commands.iter().map(|it| record.slice_ref(it)).collect(),
        })
    }
}

/// Reads a log piece's slots, and checks that they are exactly those that its name says.
pub struct Slots<R> {
    body: R,
    last: (u64, u64),
    end: (u64, u64),
}

impl<R: Read> Slots<R> {
    pub fn new(Name { start, end, .. }: &Name, body: R) -> Self {
        Self { body, last: (start.slot, start.checksum), end: (end.slot, end.checksum) }
    }

    pub fn read(&mut self) -> Result<Option<Slot>> {
        let slot = read_record(&mut self.body, SLOT_BYTES_MAX)?.map(|it| Slot::from_record(it.into()));
        match slot.transpose()? {
            None if self.last == self.end => Ok(None),
            Some(slot) if self.last.0 < self.end.0 && slot.number == self.last.0 + 1 => {
                self.last = (slot.number, slot.checksum);
                Ok(Some(slot))
            }
            _ => Err(Error::Damaged("its slots are not those that its name says")),
        }
    }
}
