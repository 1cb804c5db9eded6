//! A mirror's file: its keys as of some position, and then each later event. `clients/PORTING.md` has the format.
//!
//! Events are not synced. A crash can cost the last of them, which are then fetched again.

use std::fs::{self, File, TryLockError};
use std::io::{self, BufReader, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use prost::Message;
use quorumline_api::subscribe_response::Part;
use quorumline_api::{Ancestry, Entry, Keys, Mark, SubscribeRequest, SubscribeResponse};

use super::contents::{Change, Contents, Values};
use crate::Session;
use crate::limits::{MIRROR_RECORD_BYTES, MIRROR_SLACK_BYTES};

const MAGIC: &[u8] = b"quorumline mirror 1\n";

pub struct MirrorFile {
    path: PathBuf,
    keys: Keys,
    /// `None` while the file must be written afresh before it takes another event.
    appending: Option<File>,
    bytes: u64,
    bytes_max: u64,
    lock: File,
}

impl Drop for MirrorFile {
    /// A child process shares the lock between its fork and its exec, so closing alone might not release it.
    fn drop(&mut self) {
        _ = self.lock.unlock();
    }
}

impl MirrorFile {
    /// A file that is absent, damaged at its start or of other prefixes gives no copy.
    pub fn open(path: &Path, keys: Keys) -> io::Result<(Self, Contents)> {
        let path = std::path::absolute(path)?;
        let lock = create(&path.with_added_extension("lock"))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other("another mirror is using it"),
            TryLockError::Error(error) => error,
        })?;
        let mut file = Self { path, keys, appending: None, bytes: 0, bytes_max: 0, lock };
        let contents = match File::options().read(true).append(true).open(&file.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Contents::default(),
            found => file.load(found?)?,
        };
        Ok((file, contents))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    fn load(&mut self, file: File) -> io::Result<Contents> {
        let (mut input, mut contents) = (BufReader::new(&file), Contents::default());
        let magic = read_up_to(&mut input, MAGIC.len() as u64)?;
        if !MAGIC.starts_with(&magic) {
            return Err(io::Error::other("it is not a mirror's file; name another, or delete it"));
        }
        let Some((header, bytes)) = read_record::<SubscribeRequest>(&mut input)? else { return Ok(contents) };
        if header.keys.as_ref() != Some(&self.keys) {
            return Ok(contents);
        }
        let (mut read, mut event, mut has_purge) = (MAGIC.len() as u64 + bytes, Vec::new(), false);
        while let Some((record, bytes)) = read_record::<SubscribeResponse>(&mut input)? {
            read += bytes;
            has_purge |= record.entries.iter().any(|entry| entry.purged_by != 0);
            event.extend(record.entries.iter().map(Change::of));
            if record.part() == Part::Tail {
                event.drain(..).for_each(|change| _ = change.apply_to(&mut contents.values));
                let (position, mark) = (record.position, record.mark.unwrap_or_default());
                if contents.session.replace(Session { cluster: header.cluster, position, mark }).is_none() {
                    self.bytes_max = 2 * read + MIRROR_SLACK_BYTES;
                }
                contents.origin = record.ancestry.and_then(|it| it.origin).unwrap_or_default();
                self.bytes = read;
            }
        }
        let is_whole = self.bytes == file.metadata()?.len();
        self.appending = (is_whole && !has_purge).then_some(file);
        Ok(contents)
    }

    /// Whether to call [`Self::rewrite`] before the next [`Self::append`]. A purged value must leave the file too.
    pub fn needs_rewrite(&self) -> bool {
        self.appending.is_none() || self.bytes > self.bytes_max
    }

    pub fn append(&mut self, entries: &[Entry], session: Session, origin: Mark) -> io::Result<()> {
        let mut file = self.appending.take().expect("it needs no rewrite");
        // Part of an event would keep a full disk full.
        self.bytes += write_event(&mut file, entries.iter().cloned(), session, origin)
            .inspect_err(|_| _ = file.set_len(self.bytes))?;
        self.appending = entries.iter().all(|entry| entry.purged_by == 0).then_some(file);
        Ok(())
    }

    pub fn rewrite(&mut self, values: &Values, session: Session, origin: Mark) -> io::Result<()> {
        let draft = self.path.with_added_extension("part");
        let entry = |(key, value): (&Bytes, &Bytes)| Entry { value: value.clone(), ..Entry::with_key(key) };
        let header = SubscribeRequest {
            keys: Some(self.keys.clone()),
            cluster: session.cluster,
            ..Default::default()
        };
        let write = || {
            let mut file = create(&draft)?;
            file.write_all(MAGIC)?;
            let bytes = MAGIC.len() as u64
                + write_record(&mut file, &header)?
                + write_event(&mut file, values.iter().map(entry), session, origin)?;
            file.sync_all()?;
            fs::rename(&draft, &self.path).map(|()| (file, bytes))
        };
        let (file, bytes) = write().inspect_err(|_| _ = fs::remove_file(&draft))?;
        (self.appending, self.bytes, self.bytes_max) = (Some(file), bytes, 2 * bytes + MIRROR_SLACK_BYTES);
        Ok(())
    }
}

/// The values may be secrets.
fn create(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    options.write(true).create(true).truncate(true).open(path)
}

fn write_event(
    file: &mut File,
    entries: impl Iterator<Item = Entry>,
    session: Session,
    origin: Mark,
) -> io::Result<u64> {
    let mut record = SubscribeResponse { part: Part::Snapshot.into(), ..Default::default() };
    let (mut written, mut held) = (0, 0);
    for entry in entries {
        held += entry.encoded_len();
        record.entries.push(entry);
        if held > MIRROR_RECORD_BYTES {
            (written, held) = (written + write_record(file, &record)?, 0);
            record.entries.clear();
        }
    }
    (record.part, record.position, record.mark) = (Part::Tail.into(), session.position, Some(session.mark));
    record.ancestry = Some(Ancestry { origin: Some(origin), resumed_at: 0 });
    Ok(written + write_record(file, &record)?)
}

fn write_record(file: &mut File, record: &impl Message) -> io::Result<u64> {
    let body = record.encode_to_vec();
    let bytes =
        [&(body.len() as u32).to_le_bytes()[..], &crc32fast::hash(&body).to_le_bytes(), &body].concat();
    file.write_all(&bytes).map(|()| bytes.len() as u64)
}

/// With its size. `None` at the end and at damage, which includes the zeros that a crash can leave.
fn read_record<M: Message + Default>(input: &mut impl Read) -> io::Result<Option<(M, u64)>> {
    let head = read_up_to(input, 8)?;
    let ([length, checksum], _) = head.as_chunks() else { return Ok(None) };
    let body = read_up_to(input, u32::from_le_bytes(*length).into())?;
    let (is_sound, bytes) =
        (!body.is_empty() && crc32fast::hash(&body).to_le_bytes() == *checksum, 8 + body.len() as u64);
    Ok(is_sound.then(|| M::decode(Bytes::from(body)).ok()).flatten().map(|record| (record, bytes)))
}

fn read_up_to(input: &mut impl Read, count: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    input.take(count).read_to_end(&mut bytes).map(|_| bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn put(key: &str, value: impl Into<Bytes>) -> Entry {
        Entry { key: key.into(), value: value.into(), ..Entry::default() }
    }

    fn at(position: u64) -> Session {
        Session { cluster: 7, position, ..Session::default() }
    }

    fn open(path: &Path) -> (MirrorFile, Contents) {
        MirrorFile::open(path, Keys::prefix("")).unwrap()
    }

    #[test]
    fn a_dropped_file_opens_again_while_a_child_has_its_descriptors() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("copy");
        let (file, _) = open(&path);
        let _inherited = file.lock.try_clone().unwrap();
        assert!(MirrorFile::open(&path, Keys::prefix("")).is_err());
        drop(file);
        open(&path);
    }

    #[test]
    fn a_file_that_is_cut_short_or_changed_anywhere_gives_whole_events_only() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("copy");
        let (mut file, _) = open(&path);
        file.rewrite(&Values::from(["a", "b"].map(|key| (key.into(), "1".into()))), at(1), Mark::default())
            .unwrap();
        for (position, value) in [(2, "2"), (3, "3")] {
            file.append(&[put("a", value), put("b", value)], at(position), Mark::default()).unwrap();
        }
        drop(file);
        let (whole, mut positions) = (fs::read(&path).unwrap(), std::collections::BTreeSet::new());
        for index in MAGIC.len()..whole.len() {
            let flipped = [&whole[..index], &[!whole[index]], &whole[index + 1..]].concat();
            for damaged in [whole[..index].to_vec(), [&whole[..index], &[0; 64]].concat(), flipped] {
                fs::write(&path, damaged).unwrap();
                let (_, contents) = open(&path);
                let value = contents.is_ready().then(|| Bytes::from(contents.position().to_string()));
                assert_eq!([contents.get("a"), contents.get("b")], [value.as_ref(); 2]);
                positions.insert(contents.position());
            }
        }
        assert!(positions.into_iter().take(3).eq([0, 1, 2]));
    }

    #[test]
    fn an_event_of_several_records_counts_only_with_its_last_and_a_grown_file_is_rewritten() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("copy");
        let (mut file, _) = open(&path);
        file.rewrite(&Values::new(), at(1), Mark::default()).unwrap();
        assert!(!file.needs_rewrite());
        file.append(&[put("a", vec![1; 2 * MIRROR_RECORD_BYTES]), put("b", "")], at(2), Mark::default())
            .unwrap();
        assert!(file.needs_rewrite());
        drop(file);
        assert_eq!(open(&path).1.values.len(), 2);
        let whole = fs::read(&path).unwrap();
        fs::write(&path, &whole[..whole.len() - 1]).unwrap();
        let (file, contents) = open(&path);
        assert_eq!((contents.position(), contents.values.len(), file.needs_rewrite()), (1, 0, true));
    }
}
