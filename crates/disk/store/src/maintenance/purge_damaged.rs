//! Erasing purged values from a damaged store that was set aside, which may still hold the last copy of other entries.
//!
//! Its manifest may be the damaged file, so this goes by the files alone. A segment or a file of rows that has a purged value is replaced by
//! a copy of its other blocks. A part that cannot be read may hide such a value, so the copy leaves that out too. No file is
//! changed in place, since the new store shares the sound ones.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use quorumline_budget::Purpose;
use quorumline_disk::{Disk, File, is_decay};
use quorumline_state::Change;

use crate::Store;
use crate::blocks::{Block, Frame, is_numbered_file, kind};
use crate::error::{Error, Result};
use crate::purge_pass::Pass;

/// The copy's name until it is synced. If a crash leaves it, it is purged and deleted like any segment.
const DRAFT: &str = "log-999999999999";
/// A sector that cannot be read costs this much of its file.
const PIECE_BYTES: usize = 64 << 10;
/// After a broken header, a block counts as the next one only if it claims a position this near to the last.
const POSITION_GAP_MAX: u64 = 1 << 32;
/// How many checksums the search for that block may try in one file. The rest of the file is then left out.
const GUESSES_MAX: usize = 256;

/// How far the purges of a store have been carried out in one damaged folder.
#[derive(Default)]
pub struct DamagedPurge {
    pass: Pass,
    /// The folder, and the files that the pass has yet to read.
    left: Option<(Arc<dyn Disk>, Vec<String>)>,
}

impl DamagedPurge {
    /// Reads one file, and says whether any was left. `open` is called only when there is a new purge. After an error, or
    /// without space for the copy, the next call tries the same file again.
    pub fn step(&mut self, store: &Store, open: impl FnOnce() -> io::Result<Arc<dyn Disk>>) -> Result<bool> {
        let Some((disk, names)) = &mut self.left else {
            let pass = store.memory()?.written_purges.clone();
            if pass.last == self.pass.last {
                return Ok(false);
            }
            let disk = open()?;
            let mut names = disk.list()?;
            names.retain(|name| {
                is_numbered_file(name)
                    && matches!(kind::of(name), Some(kind::LOG | kind::COMPACTED | kind::ROWS))
            });
            if let Some(index) = names.iter().position(|name| name == DRAFT) {
                disk.remove(&names.remove(index))?;
            }
            self.pass = pass;
            self.left = Some((disk, names));
            return Ok(true);
        };
        match names.last() {
            Some(name) => {
                erase_in(&**disk, name, &self.pass, store).map(|()| names.truncate(names.len() - 1))?
            }
            None => self.left = None,
        }
        Ok(true)
    }
}

fn erase_in(disk: &dyn Disk, name: &str, pass: &Pass, store: &Store) -> Result<()> {
    let old = read_what_is_left(&*disk.open(name)?)?;
    let (mut kept, mut has_erased) = (Vec::new(), false);
    for block in sound_blocks(old.clone()) {
        let erased = match kind::of(name) {
            Some(kind::ROWS) => without_purged_rows(&block, pass),
            _ => Frame::parse(block.clone()).and_then(|frame| Some(pass.erased(&frame)?.block().clone())),
        };
        has_erased |= erased.is_some();
        kept.push(erased.unwrap_or(block));
    }
    let bytes: usize = kept.iter().map(|block| block.bytes().len()).sum();
    if !has_erased && bytes == old.len() {
        return Ok(());
    }
    if bytes as u64 > store.budget().balance().free_space.spare(Purpose::Free) {
        return Err(Error::OutOfSpace);
    }
    let (draft, new) =
        (disk.create(DRAFT)?, Vec::from_iter(kept.iter().map(|block| &block.bytes()[..])).concat());
    draft.write_at(0, &new).and_then(|()| draft.sync()).inspect_err(|_| _ = disk.remove(DRAFT))?;
    disk.rename(DRAFT, name)?;
    Ok(disk.sync()?)
}

/// A copy of a block of rows, in which those with a purged value are deleted, if it has any.
fn without_purged_rows(block: &Block, pass: &Pass) -> Option<Block> {
    let mut changes: Vec<Change> = block.decode()?;
    let erased =
        changes.iter_mut().filter(|change| pass.is_in_row(change)).map(|change| change.1 = None).count();
    (erased > 0).then(|| Block::encode(&changes))
}

/// The whole file, with zeros where the disk cannot read it.
fn read_what_is_left(file: &dyn File) -> io::Result<Bytes> {
    let mut bytes = vec![0; file.size()? as usize];
    for (piece, offset) in bytes.chunks_mut(PIECE_BYTES).zip((0..).step_by(PIECE_BYTES)) {
        match file.read_at(offset, piece) {
            Err(error) if is_decay(&error) => piece.fill(0),
            read => read?,
        }
    }
    Ok(bytes.into())
}

/// The blocks whose checksums are right, in order.
fn sound_blocks(mut rest: Bytes) -> impl Iterator<Item = Block> {
    let (mut last, mut guesses) = (None, GUESSES_MAX);
    std::iter::from_fn(move || {
        let block = Block::split_from(&mut rest).or_else(|| {
            rest = rest.slice(next_sound_block(&rest, last, &mut guesses)?..);
            Block::split_from(&mut rest)
        })?;
        last = Frame::claimed_position(block.bytes()).or(last);
        Some(block)
    })
}

/// Where the first sound block begins, in `bytes` that begin with a broken one. `last` is the position before that.
fn next_sound_block(bytes: &[u8], last: Option<u64>, guesses: &mut usize) -> Option<usize> {
    let is_sound = |offset: &usize| bytes.get(*offset..).and_then(Block::checked_length).is_some();
    let is_plausible = |offset: &usize| {
        let (rest, position) = (&bytes[*offset..], Frame::claimed_position(&bytes[*offset..]));
        Block::claimed_length(rest).is_some_and(|length| length <= rest.len())
            && position
                .is_some_and(|it| last.map_or(it > 0, |last| it > last && it - last < POSITION_GAP_MAX))
    };
    let may_guess = |_: &usize| guesses.checked_sub(1).inspect(|left| *guesses = *left).is_some();
    let mut guessed = (1..bytes.len()).filter(is_plausible).take_while(may_guess);
    Block::claimed_length(bytes).filter(is_sound).or_else(|| guessed.find(is_sound))
}

#[cfg(test)]
mod tests {
    use quorumline_disk::SimDisk;
    use quorumline_state::{ClientId, Operation, Request, RequestId, Write};

    use super::*;
    use crate::Limits;

    /// Ten entries, of which the odd ones are values of the key `secret`, and then a purge of that key.
    fn purged_store(disk: &SimDisk) -> Store {
        let store = Store::found(Arc::new(disk.clone()), Limits::new(1 << 30), 0, Bytes::new()).unwrap();
        for sequence in 1..=11 {
            let (key, value) = if sequence % 2 == 1 { ("secret", "HUSH") } else { ("other", "KEPT") };
            let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence };
            let mut request = Request::append(id, vec![Write::put(Some(key.into()), value.into())]);
            if sequence == 11 {
                request.operation = Operation::Purge { key: key.into() };
            }
            store
                .apply(sequence, None, Bytes::new(), [&request.encode_at(store.versions().cluster).1])
                .unwrap();
        }
        store.checkpoint().unwrap();
        store
    }

    #[test]
    fn a_flipped_bit_in_any_byte_costs_its_own_entry_and_hides_no_purged_value() {
        let disk = SimDisk::new();
        let store = purged_store(&disk);
        let name = disk.list().unwrap().into_iter().find(|name| name.starts_with(kind::LOG)).unwrap();
        let sound = disk.open(&name).unwrap().read_all().unwrap();
        for flipped in (0..sound.len()).map(Some).chain([None]) {
            let (aside, mut bytes) = (SimDisk::new(), sound.clone());
            flipped.inspect(|offset| bytes[*offset] ^= 0x10);
            let shared = aside.create(&name).unwrap();
            shared.write_at(0, &bytes).unwrap();
            let mut purge = DamagedPurge::default();
            while purge.step(&store, || Ok(Arc::new(aside.clone()))).unwrap() {}

            let left = aside.after_power_loss(0).open(&name).unwrap().read_all().unwrap();
            assert!(!left.windows(4).any(|it| it == b"HUSH"), "with a flip at {flipped:?}");
            let entries = sound_blocks(left.into()).filter_map(Frame::parse).map(|frame| frame.entry());
            let entries = Vec::from_iter(entries);
            assert_eq!(entries.len(), 11 - flipped.iter().len(), "with a flip at {flipped:?}");
            assert!(entries.iter().all(|it| it.position % 2 == 1 || it.value.as_deref() == Some(b"KEPT")));
            assert!(shared.read_all().unwrap() == bytes, "a file that the new store may share has changed");
        }
    }
}
