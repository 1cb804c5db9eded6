//! The body of a log piece: one record for each slot. They may be [packed](quorumline_pack).

use std::io::{self, Read, Write};

use bytes::Bytes;
use quorumline_pack::{self as pack, Item};
use quorumline_state::{Command, History, Parting};

use crate::error::{Error, Result};
use crate::name::Name;
use crate::piece::{decode, encode, read_record};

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
type Stored<Commands> = (u64, u64, Option<(u64, bool, Option<(u64, u64)>, bool)>, Commands);

impl Slot {
    pub fn write(self, out: &mut pack::Writer<impl Write>) -> io::Result<()> {
        let parting = self.parting.map(|Parting { checksum, is_restart, history, is_lossy }| {
            (checksum, is_restart, history.map(|it| (it.id, it.began_at_micros)), is_lossy)
        });
        // A list is encoded as its length and then its elements, and each command is packed under its author's name.
        let head = encode(&((self.number, self.checksum, parting, self.commands.len()) as Stored<usize>));
        let commands = Vec::from_iter(self.commands.iter().map(encode));
        let length = u32::try_from(commands.iter().chain([&head]).map(Vec::len).sum::<usize>());
        out.push(Item {
            author: b"",
            bytes: &[&length.map_err(io::Error::other)?.to_le_bytes(), &head[..]].concat(),
        })?;
        self.commands.iter().zip(&commands).try_for_each(|(command, bytes)| match Command::decode(command) {
            Ok(Command::Request(request)) => {
                out.push(Item { author: request.service.as_str().as_bytes(), bytes })
            }
            _ => out.push(Item { author: b"", bytes }),
        })
    }

    fn from_record(record: Bytes) -> Result<Self> {
        let (number, checksum, parting, commands): Stored<Vec<&[u8]>> = decode(&record)?;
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
    body: pack::Reader<R>,
    last: (u64, u64),
    end: (u64, u64),
}

impl<R: Read> Slots<R> {
    pub fn new(Name { start, end, .. }: &Name, body: R) -> Self {
        Self {
            body: pack::Reader::new(body),
            last: (start.slot, start.checksum),
            end: (end.slot, end.checksum),
        }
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
