//! A real store that stands for the cluster, and the pieces that its replica sends.

use std::collections::VecDeque;
use std::io::{Cursor, Read, Write as _};
use std::sync::Arc;

use bytes::Bytes;
use quorumline_archive::{Import, Kind, Name, PieceWriter, Point, Restrictions, Result, Seal, Slot, Spool};
use quorumline_disk::SimDisk;
use quorumline_pack as pack;
use quorumline_state::*;
use quorumline_store::{Limits, Store};

/// How many slots a replica remembers.
const HISTORY_SLOTS: usize = 12;
pub const RETAINED_BYTES: u64 = 1 << 33;

pub struct InMemory;

impl Import for InMemory {
    fn spool(&self) -> Box<dyn Spool> {
        Box::new(Cursor::new(Vec::new()))
    }

    fn import(&self, backup: &mut dyn Read, retained_bytes: u64) -> Result<Store> {
        assert!(retained_bytes >= RETAINED_BYTES, "the restore would trim the log");
        Ok(Store::import(Arc::new(SimDisk::new()), Limits::new(retained_bytes), backup, 0, Bytes::new())?)
    }
}

#[derive(Clone)]
pub struct Piece {
    pub name: Name,
    pub bytes: Bytes,
}

pub struct Cluster {
    pub store: Store,
    /// The fingerprint of the key that signs.
    pub key: String,
    /// It writes pieces as release 0.4.0 did.
    is_old: bool,
    checksum: u64,
    /// The checksum before each slot, and the slot.
    history: VecDeque<(u64, Slot)>,
}

/// One call for the log.
pub struct Session {
    start: Point,
    archived_to: u64,
    sent: Restrictions,
}

impl Cluster {
    pub fn new(backup: Option<&[u8]>, key: String, is_old: bool, checksum: u64) -> Self {
        let store = match backup {
            Some(mut backup) => InMemory.import(&mut backup, RETAINED_BYTES).unwrap(),
            None => {
                Store::found(Arc::new(SimDisk::new()), Limits::new(RETAINED_BYTES), 0, Bytes::new()).unwrap()
            }
        };
        let mut cluster = Self { store, key, is_old, checksum, history: VecDeque::new() };
        if backup.is_none() {
            let cause = Cause::Restore { first_position: 2, leases: OldLeases::Kept };
            let founding = History { id: 1, began_at_micros: 1 };
            let version = if is_old { ClusterVersion::V4 } else { ClusterVersion::NEWEST };
            cluster.store.begin_history(founding, cause, Some(version)).unwrap();
        }
        cluster.decide(&[], checksum);
        cluster
    }

    pub fn decide(&mut self, commands: &[Command], checksum: u64) -> Option<Outcome> {
        let version = self.store.with_machine(Machine::cluster_version).unwrap();
        let commands = Vec::from_iter(commands.iter().map(|it| it.encode_at(version)));
        let number = self.store.head().slot + 1;
        let answer = self.store.apply(number, None, Bytes::new(), &commands).unwrap().pop().flatten();
        let before = std::mem::replace(&mut self.checksum, checksum);
        self.history.push_back((before, Slot { number, checksum, parting: None, commands }));
        self.history.drain(..self.history.len().saturating_sub(HISTORY_SLOTS));
        answer.map(|it| it.outcome)
    }

    pub fn restart(&mut self, checksum: u64) {
        self.history.clear();
        self.decide(&[], checksum);
    }

    pub fn head(&self) -> Point {
        let (head, _, time_ms) = self.store.head_with_results().unwrap();
        Point { position: head.position, slot: head.slot, time_ms, checksum: self.checksum }
    }

    pub fn export(&self) -> Vec<u8> {
        let mut backup = Vec::new();
        self.store.export(&mut backup).unwrap();
        backup
    }

    /// A signature here is the key, and then the statement.
    pub fn sign(&self, name: Name, body: &[u8], restrictions_at: u64) -> Piece {
        let (mut bytes, (_, results_hash, _)) = (Vec::new(), self.store.head_with_results().unwrap());
        let mut writer = PieceWriter::new(|chunk: Bytes| bytes.write_all(&chunk));
        writer.write_all(body).unwrap();
        let seal = Seal { restrictions_at, results_hash, epoch: None };
        writer.finish(&name, seal, |statement| Some([self.key.as_bytes(), statement].concat())).unwrap();
        Piece { name, bytes: bytes.into() }
    }

    fn restrictions(&self, archived_to: u64) -> (Restrictions, Piece) {
        let (present, mut body) = (Restrictions::of(&self.store, archived_to).unwrap(), Vec::new());
        present.write(&mut body).unwrap();
        if self.is_old {
            let end_of = |start: usize| {
                start + 4 + u32::from_le_bytes(body[start..][..4].try_into().unwrap()) as usize
            };
            body.truncate(end_of(end_of(0)));
        }
        (present, self.sign(Name::at(Kind::Restrictions, 1, self.head()), &body, 0))
    }

    pub fn snapshot(&self) -> [Piece; 2] {
        let head = self.head();
        [self.restrictions(0).1, self.sign(Name::at(Kind::Snapshot, 1, head), &self.export(), head.position)]
    }

    fn slots_after(&self, point: &Point) -> Option<Vec<Slot>> {
        let follows =
            |(before, slot): &(u64, Slot)| (*before, slot.number) == (point.checksum, point.slot + 1);
        let first = self.history.iter().position(follows);
        let first = first.or((point.checksum == self.checksum).then_some(self.history.len()))?;
        Some(self.history.iter().skip(first).map(|(_, slot)| slot.clone()).collect())
    }

    /// `None` if the slots are gone.
    pub fn open(&self, after: &[Point]) -> Option<(Session, Point, Piece)> {
        let start = if after.is_empty() {
            self.head()
        } else {
            *after.iter().find(|it| self.slots_after(it).is_some())?
        };
        let archived_to = if after.is_empty() { 0 } else { start.position };
        let (sent, piece) = self.restrictions(archived_to);
        Some((Session { start, archived_to, sent }, start, piece))
    }

    /// The pieces up to the head, or `None` if the slots are gone.
    pub fn cut(&self, session: &mut Session) -> Option<Vec<Piece>> {
        let (slots, mut pieces, end) = (self.slots_after(&session.start)?, Vec::new(), self.head());
        if slots.is_empty() {
            return Some(pieces);
        }
        let (present, piece) = self.restrictions(session.archived_to);
        if present.supersede(&session.sent) {
            session.sent = present;
            pieces.push(piece);
        }
        let mut body = pack::Writer::new(Vec::new()).unwrap();
        slots.into_iter().for_each(|slot| slot.write(&mut body).unwrap());
        let name = Name { kind: Kind::Log, cluster: 1, start: session.start, end };
        pieces.push(self.sign(name, &body.finish().unwrap(), session.sent.position));
        (session.start, session.archived_to) = (end, end.position);
        Some(pieces)
    }
}
