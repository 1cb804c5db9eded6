//! A whole store as one stream: its manifest, the blocks of each of its files, and a checksum of it all.
//!
//! The bytes that a manifest lists never change, and open files stay readable after removal. So a backup is a
//! consistent snapshot, and costs the replica no pause. Trimmed files keep their disk space until it ends, so on a low
//! disk a backup that holds much must be aborted.
//!
//! From cluster version 4 on, all of that stream is [packed](quorumline_pack).

use std::collections::BTreeSet;
use std::io::{ErrorKind, Read, Write};
use std::sync::{Arc, Weak};

use bytes::{Bytes, BytesMut};
use quorumline_disk::Disk;
use quorumline_pack::{self as pack, Item};
use quorumline_state::{Cause, ClusterVersion, History};

use super::blocks::{Block, Folder, Frame, HEADER_BYTES, kind};
use super::error::{Error, Result};
use super::files::{Files, Manifest};
use super::head::Head;
use super::index::Memtable;
use super::memory::Memory;
use super::rows::RowTable;
use super::{Limits, Store};

const MAGIC: &[u8; 8] = b"QLBACKUP";
const GUESSES_MAGIC: &[u8; 8] = b"QLGUESS1";
const DOUBTS_MAGIC: &[u8; 8] = b"QLDOUBTS";
const ORIGIN_MAGIC: &[u8; 8] = b"QLORIGIN";
const NAME: &str = "the backup";

/// Which positions a backup holds. It always has each key's latest entry as of `position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BackupContents {
    /// The first position that its source had not trimmed.
    pub retained_from: u64,
    /// It holds every entry in `first..=position`, and a restore keeps the log from here.
    pub first: u64,
    pub position: u64,
}

impl BackupContents {
    /// Reads the start of a backup, and does not check the rest.
    pub fn read(backup: impl Read) -> Result<Self> {
        Ok(Reader::start(backup)?.1.contents())
    }

    /// Like [`Self::read`], but verifies the whole backup.
    pub fn verify(backup: impl Read) -> Result<Self> {
        Ok(verified_manifest(backup)?.contents())
    }

    /// Whether its source had yet to backfill some of the retained log.
    pub fn is_partial(&self) -> bool {
        self.first > self.retained_from
    }
}

/// One instant of a store, which can be examined before it is written as a backup.
pub struct Export {
    store: Store,
    files: Arc<Files>,
}

impl Export {
    pub fn head(&self) -> &Head {
        &self.files.head
    }

    pub fn contents(&self) -> BackupContents {
        Manifest::of(&self.files).contents()
    }

    /// See [`Store::are_exports_in_the_way`].
    pub fn is_in_the_way(&self) -> bool {
        self.store.are_exports_in_the_way()
    }

    /// Whether the store has a later purge, whose values these files may hold.
    pub fn is_before_a_purge(&self) -> bool {
        self.store.last_written_purge().is_ok_and(|position| position > self.files.head.position)
    }

    /// Writes the backup, verifying each block on the way. A failure of `out` does the store no harm.
    pub fn write(&self, out: impl Write) -> Result<()> {
        let mut out = pack::Writer::new(out)?;
        let mut checksum = 0;
        let mut write = |block: &Block, author: &[u8]| {
            checksum = crc32c::crc32c_append(checksum, block.payload());
            out.push(Item { author, bytes: block.bytes() })
        };
        write(&Block::new(&[MAGIC]), b"")?;
        write(&Manifest::of(&self.files).encode(), b"")?;
        for (file, length) in self.files.all() {
            // The index and the rows mix all services' keys.
            let has_frames = matches!(kind::of(&file.name), Some(kind::LOG | kind::COMPACTED));
            let mut blocks = file.blocks(0..length);
            while let Some(block) = self.store.watch(|| blocks.next().transpose())? {
                let frame = has_frames.then(|| Frame::parse(block.clone())).flatten();
                write(&block, frame.as_ref().map_or(b"", |frame| frame.item().author))?;
            }
        }
        out.push(Item { author: b"", bytes: Block::encode(&checksum).bytes() })?;
        Ok(out.finish()?.flush()?)
    }
}

impl Store {
    /// Takes a snapshot of all that has been applied, with any purged values that have yet to be erased.
    pub fn start_export(&self) -> Result<Export> {
        Ok(self.export_of(&*self.watch(|| self.write_applied(&mut self.0.committer.lock(), None, false))?))
    }

    /// The same, once no file holds a value that has been purged by now. That may take a read of the whole store, during which
    /// this calls `on_step` often, and space to rewrite a segment.
    pub fn start_purged_export(&self, on_step: impl FnMut() -> std::io::Result<()>) -> Result<Export> {
        self.watch(|| self.write_applied(&mut self.0.committer.lock(), None, false))?;
        Ok(self.export_of(&*self.files_after_purges(on_step)?))
    }

    fn export_of(&self, files: &Files) -> Export {
        let files = Arc::new(Files { staged: None, ..files.clone() });
        let mut exports = self.0.exports.lock();
        exports.retain(|earlier| earlier.strong_count() > 0);
        exports.push(Arc::downgrade(&files));
        Export { store: self.clone(), files }
    }

    /// The head, with the hash of all results up to it, and the log's time there.
    pub fn head_with_results(&self) -> Result<(Head, u64, u64)> {
        let memory = self.memory()?;
        Ok((memory.head.clone(), memory.machine.results_hash(), memory.machine.revisions().time_ms))
    }

    /// Writes a backup of all that has been applied, even a partial one, and returns where it stands.
    pub fn export(&self, out: impl Write) -> Result<Head> {
        let export = self.start_purged_export(|| Ok(()))?;
        export.write(out).map(|()| export.head().clone())
    }

    /// Whether the disk is low, and the backups that are under way keep more than a unit of removed files on it.
    pub fn are_exports_in_the_way(&self) -> bool {
        let room = self.budget().balance().free_space;
        let Some(present) = self.files().ok().filter(|_| room.is_low()) else { return false };
        let present: BTreeSet<u64> = present.all().map(|(file, _)| file.number).collect();
        let exports: Vec<_> = self.0.exports.lock().iter().filter_map(Weak::upgrade).collect();
        let removed =
            exports.iter().flat_map(|files| files.all()).filter(|(file, _)| !present.contains(&file.number));
        removed.map(|(_, bytes)| bytes).sum::<u64>() > room.unit
    }

    /// Makes a store from a backup, standing at the `slot` and `checkpoint` of a new cluster. Whatever
    /// store the disk holds is replaced only once the whole backup has been verified.
    pub fn import(
        disk: Arc<dyn Disk>,
        limits: Limits,
        backup: impl Read,
        slot: u64,
        checkpoint: Bytes,
    ) -> Result<Self> {
        let folder = Folder::new(disk)?;
        let (mut reader, mut manifest) = Reader::start(backup)?;
        let mut drafts = Vec::new();
        for (name, length) in manifest.names_mut() {
            let kind =
                kind::of(name).ok_or_else(|| Error::damaged(NAME, "it names a file that is not ours"))?;
            let mut writer = folder.create(kind)?;
            reader.read_file(length, |block| writer.push(block).map(drop))?;
            let file = writer.finish()?;
            name.clone_from(&file.name);
            drafts.push(file);
        }
        reader.finish()?;
        let first = manifest.contents().first;
        let mut files = manifest.open(&folder, &limits)?;
        files.head = Head { slot, checkpoint, ..files.head };
        // Every member of the new cluster lacks what the backup lacks, so none could backfill it.
        files.bounds.first = first;
        files.begin_with_a_request()?;
        drafts.iter().for_each(|file| file.adopt());
        folder.disk.sync()?;
        files.publish(&folder)?;
        Self::load(folder, limits, files)
    }

    /// See [`quorumline_state::Machine::remember_ttls`]. Call it before [`Self::begin_history`].
    pub fn remember_ttls(&self, ttls_ms: (u64, u64)) {
        self.0.memory.write().machine.remember_ttls(ttls_ms);
    }

    /// See [`quorumline_state::Machine::note_repeated_purge`]. The next slot stores it.
    pub fn note_repeated_purge(&self, key: &Bytes) {
        self.0.memory.write().machine.note_repeated_purge(key);
    }

    /// Begins a new history in a store that has just been imported, at `version` or else at the store's own cluster version.
    /// The store stays at its slot.
    pub fn begin_history(
        &self,
        history: History,
        cause: Cause,
        version: Option<ClusterVersion>,
    ) -> Result<()> {
        let (folder, committer) = (&self.0.folder, &mut *self.0.committer.lock());
        self.write_applied(committer, None, true)?;
        {
            let memory = &mut *self.0.memory.write();
            version.map_or(Ok(()), |version| memory.machine.adopt_cluster_version(version))?;
            let mut keys = std::iter::empty();
            let (mut ledger, machine) = self.appender(memory, &mut keys);
            machine.begin_history(history, cause, &mut ledger)?;
            drop(ledger);
            memory.head.position = memory.machine.position();
        }
        let mut files = Files::clone(&*self.write_applied(committer, None, true)?);
        let mut machine = self.with_machine(Clone::clone)?;
        machine.retain_restored_log(files.log_bytes());
        // The imported rows are marked with the old cluster's slots.
        let rows = RowTable::new(machine.rows(), files.head.slot);
        files.rows = rows.rewrite().write(folder)?;
        let mut table = self.0.rows.lock();
        self.commit(committer, files, |memory| {
            *memory = Memory::new(Arc::clone(&memory.files), machine, Memtable::default());
            *table = rows;
        })?;
        Ok(())
    }
}

/// Ends a survivor's backup with a line of text for each request that it has applied on a guess. The lines follow the final checksum,
/// where earlier releases stop reading.
pub fn write_guesses(mut out: impl Write, lines: &[String]) -> Result<()> {
    out.write_all(GUESSES_MAGIC)?;
    write_lines(&mut out, lines)?;
    Ok(out.flush()?)
}

fn write_lines(out: &mut impl Write, lines: &[String]) -> std::io::Result<()> {
    out.write_all(Block::encode(&lines.len()).bytes())?;
    lines.iter().try_for_each(|line| out.write_all(Block::encode(line).bytes()))
}

/// Whose a backup is. A replica writes it last, after any guesses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Origin {
    pub cluster: String,
    /// The ID of the source's [`History`], which the backup's guesses come after.
    pub history: u64,
}

impl Origin {
    pub fn write(&self, mut out: impl Write) -> Result<()> {
        out.write_all(ORIGIN_MAGIC)?;
        out.write_all(Block::encode(&(&self.cluster, self.history)).bytes())?;
        Ok(out.flush()?)
    }
}

/// Follows the origin with what the guesses leave open: lines for an operator, and the values that were in question.
pub fn write_doubts(mut out: impl Write, notes: &[String], values: &[String]) -> Result<()> {
    out.write_all(DOUBTS_MAGIC)?;
    write_lines(&mut out, notes)?;
    write_lines(&mut out, values)?;
    Ok(out.flush()?)
}

/// What follows a backup's final checksum.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Trailer {
    /// See [`write_guesses`]. An ordinary backup has none.
    pub guesses: Vec<String>,
    /// Backups of releases up to 0.3.0 have none.
    pub origin: Option<Origin>,
    /// See [`write_doubts`].
    pub doubts: (Vec<String>, Vec<String>),
}

impl Trailer {
    /// Reads what is left of a backup that has been verified or imported.
    pub fn read(rest: impl Read) -> Result<Self> {
        let (mut trailer, mut reader) = (Self::default(), Reader { input: rest, checksum: 0 });
        let garbled = || Error::damaged(NAME, "what follows its data is garbled");
        let lines = |reader: &mut Reader<_>| -> Result<Vec<String>> {
            let count = reader.block()?.decode::<usize>().ok_or_else(garbled)?;
            (0..count).map(|_| reader.block()?.decode().ok_or_else(garbled)).collect()
        };
        let mut magic = reader.magic()?;
        if !magic.is_empty() && GUESSES_MAGIC.starts_with(&magic) {
            trailer.guesses = lines(&mut reader)?;
            magic = reader.magic()?;
        }
        if magic == ORIGIN_MAGIC {
            let (cluster, history) = reader.block()?.decode().ok_or_else(garbled)?;
            trailer.origin = Some(Origin { cluster, history });
            magic = reader.magic()?;
        }
        if !magic.is_empty() && DOUBTS_MAGIC.starts_with(&magic) {
            trailer.doubts = (lines(&mut reader)?, lines(&mut reader)?);
        }
        Ok(trailer)
    }
}

/// Where a backup stands. It reads only the start.
pub fn backup_head(backup: impl Read) -> Result<Head> {
    Ok(Reader::start(backup)?.1.head)
}

/// Checks that a backup is whole, and returns where it stands.
pub fn verify_backup(backup: impl Read) -> Result<Head> {
    Ok(verified_manifest(backup)?.head)
}

fn verified_manifest(backup: impl Read) -> Result<Manifest> {
    let (mut reader, mut manifest) = Reader::start(backup)?;
    manifest.names_mut().try_for_each(|(_, length)| reader.read_file(length, |_| Ok(())))?;
    reader.finish()?;
    Ok(manifest)
}

struct Reader<R> {
    input: R,
    checksum: u32,
}

impl<R: Read> Reader<pack::Reader<R>> {
    fn start(input: R) -> Result<(Self, Manifest)> {
        let mut reader = Self { input: pack::Reader::new(input), checksum: 0 };
        match reader.block() {
            Ok(block) if block.payload() == MAGIC => {}
            Err(error) if matches!(error, Error::Io(_)) || reader.input.is_packed() => return Err(error),
            _ => return Err(Error::damaged(NAME, "it does not begin as a Quorumline backup does")),
        }
        let manifest = Manifest::decode(&reader.block()?, NAME)?;
        Ok((reader, manifest))
    }
}

impl<R: Read> Reader<R> {
    fn read_file(&mut self, mut length: u64, mut keep: impl FnMut(&Block) -> Result<()>) -> Result<()> {
        while length > 0 {
            let block = self.block()?;
            let left = length.checked_sub(block.bytes().len() as u64);
            length = left.ok_or_else(|| Error::damaged(NAME, "a block is out of place"))?;
            keep(&block)?;
        }
        Ok(())
    }

    /// The next eight bytes, or all that are left.
    fn magic(&mut self) -> Result<Vec<u8>> {
        let mut magic = Vec::new();
        self.input.by_ref().take(MAGIC.len() as u64).read_to_end(&mut magic)?;
        Ok(magic)
    }

    fn finish(mut self) -> Result<()> {
        let checksum = self.checksum;
        let is_whole = self.block()?.decode() == Some(checksum);
        is_whole.then_some(()).ok_or_else(|| Error::damaged(NAME, "its final checksum is wrong"))
    }

    fn block(&mut self) -> Result<Block> {
        let wrong = || Error::damaged(NAME, "a checksum is wrong");
        let mut bytes = BytesMut::zeroed(HEADER_BYTES);
        self.fill(&mut bytes)?;
        bytes.resize(Block::claimed_length(&bytes).ok_or_else(wrong)?, 0);
        self.fill(&mut bytes[HEADER_BYTES..])?;
        self.checksum = crc32c::crc32c_append(self.checksum, &bytes[HEADER_BYTES..]);
        Block::split_from(&mut bytes.freeze()).ok_or_else(wrong)
    }

    fn fill(&mut self, buffer: &mut [u8]) -> Result<()> {
        self.input.read_exact(buffer).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => Error::damaged(NAME, "it has been cut short"),
            _ if error.get_ref().is_some_and(|it| it.is::<pack::Garbled>()) => {
                Error::damaged(NAME, "a checksum is wrong")
            }
            _ => error.into(),
        })
    }
}

impl Manifest {
    /// What a restore from these files would hold.
    pub fn contents(&self) -> BackupContents {
        let retained = self.bounds.first..self.head.position.saturating_add(1);
        let log = self.log.iter().map(|(_, extent, _)| extent.positions.clone());
        let first = super::files::holes(retained, log).last().map_or(self.bounds.first, |hole| hole.end);
        let oldest = self.log.iter().find(|(_, extent, _)| extent.positions.start == first);
        let first = oldest.map_or(first, |(.., rest)| rest.end);
        BackupContents { retained_from: self.bounds.first, first, position: self.head.position }
    }
}
