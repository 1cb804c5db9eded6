//! The first half of a restore from an archive: replaying it into a scratch store, from which the members' stores are copied.

use std::collections::BTreeSet;
use std::io::{self, BufReader, BufWriter, Read};
use std::path::Path;
use std::thread;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use bytes::Bytes;
use indicatif::DecimalBytes;
use quorumline_archive::{Catalog, Enforced, Listed, Replay, Restrictions, Target, show_time};
use quorumline_client::Past;
use quorumline_setup::limits::RETAINED_BYTES_DEFAULT;
use quorumline_setup::{Backup, ClusterFolder, Scratch, store_limits};
use quorumline_store::{BackupContents, Store, Trailer};

use super::bucket::Bucket;
use super::reader::{Progress, Reader};
use super::trust::Trust;
use crate::text;

pub fn target_of(to: Option<Past>) -> Target {
    match to {
        None => Target::Latest,
        Some(Past::Position(position)) => Target::Position(position),
        Some(Past::Time(time)) => {
            Target::TimeMs(time.duration_since(UNIX_EPOCH).map_or(0, |it| it.as_millis() as u64))
        }
    }
}

pub struct Restored {
    pub store: Store,
    pub(super) restrictions: Restrictions,
    pub contents: BackupContents,
    /// The last position that the archive knows to have been used.
    pub used_to: u64,
    /// It comes after the store, and so is removed after that is closed.
    _folder: Scratch,
}

/// An archive that has been listed, and not replayed.
pub struct Opened {
    reader: Reader,
    catalog: Catalog,
}

impl Opened {
    /// The archive must be that of `cluster`, if one is given.
    pub fn new(path: &Path, trust: Trust, cluster: Option<u64>) -> Result<Self> {
        let reader = Reader::new(Bucket::open(path)?, trust)?;
        let catalog = reader.list()?;
        anyhow::ensure!(
            cluster.zip(catalog.cluster()).is_none_or(|(ours, theirs)| ours == theirs),
            "it is the archive of another cluster"
        );
        Ok(Self { reader, catalog })
    }

    /// The position and the slot at which its log ends, unless it is empty.
    pub fn end(&self) -> Option<(u64, u64)> {
        self.catalog.newest().map(|it| it.name.end.order())
    }

    /// The name of the epoch there, as its newest piece states it.
    pub fn last_epoch(&self) -> Result<Option<u64>> {
        let Some(newest) = self.catalog.newest() else { return Ok(None) };
        Ok(self.reader.fetch(&[newest], None).read(newest, |_| Ok(()))?.1.seal.epoch)
    }
}

impl Restored {
    /// Takes a single backup, and its trailer. `archive` is one that it reaches beyond, but whose restrictions still hold.
    pub fn import(
        mut backup: impl Read,
        bytes: u64,
        archive: Option<&Opened>,
        out: &Path,
    ) -> Result<(Self, Trailer)> {
        let restrictions = archive.map(|it| newest_restrictions(&it.reader, &it.catalog)).transpose()?;
        let (restrictions, _) = restrictions.unwrap_or_default();
        let folder = scratch_in(out)?;
        let store = import(&folder, &mut backup, bytes)?;
        let contents = store.start_export()?.contents();
        let used_to = restrictions.position.max(contents.position);
        Ok((Self { store, restrictions, contents, used_to, _folder: folder }, Trailer::read(backup)?))
    }

    /// The scratch store lies in `out`, which is to hold the members' folders.
    pub fn replay(archive @ Opened { reader, catalog }: &Opened, target: Target, out: &Path) -> Result<Self> {
        let plan = catalog.plan(target)?;
        let (mut restrictions, cluster) = newest_restrictions(reader, catalog)?;
        restrictions.check(target)?;

        let pieces = [&[plan.snapshot][..], &plan.log].concat();
        eprintln!(
            "Replaying {}: the snapshot of {}, and {} pieces of log. That is {}.",
            cluster.map_or("an archive whose signatures are not checked".into(), |it| format!(
                "the cluster {it}"
            )),
            plan.snapshot.name.end,
            plan.log.len(),
            DecimalBytes(pieces.iter().map(|it| it.bytes).sum())
        );
        let (folder, progress) = (scratch_in(out)?, Progress::of(&pieces));
        let mut fetched = reader.fetch(&pieces, Some(&progress));
        let (store, _) = fetched.read(plan.snapshot, |body| import(&folder, body, plan.snapshot.bytes))?;
        let mut replay = Replay::new(&store, &plan.snapshot.name.end, target);
        for piece in &plan.log {
            let ((), vouched) = fetched.read(piece, |body| Ok(replay.apply(&piece.name, body)?))?;
            replay
                .check(&piece.name, &vouched.seal)
                .with_context(|| format!("cannot use the piece {}", piece.path))?;
        }
        replay.finish()?;
        drop(fetched);
        drop(progress);

        let contents = store.start_export()?.contents();
        for earlier in catalog.restrictions.iter().rev().skip(1) {
            if !restrictions.may_lack_purges_after(contents.position) {
                break;
            }
            restrictions.add_purges_of(read_restrictions(reader, earlier)?);
        }
        let time_ms = store.with_machine(|it| it.revisions().time_ms)?;
        eprintln!("Reached position {}, where the log's time is {}.", contents.position, show_time(time_ms));
        let used_to = restrictions.position.max(archive.end().unwrap_or_default().0);
        Ok(Self { store, restrictions, contents, used_to, _folder: folder })
    }

    /// The restrictions among which a survivor's guesses must find their places.
    pub fn later(&self) -> quorumline_succession::Later {
        let (rights, purges) = self.restrictions.rights_and_purges();
        quorumline_succession::Later { position: self.restrictions.position, rights, purges }
    }

    /// Begins the new history, and then repeats the archive's later restrictions in it, except for the `spared` keys.
    pub fn begin_history(&self, backup: &Backup, spared: &BTreeSet<Bytes>) -> Result<()> {
        self.store.remember_ttls(self.restrictions.longest_ttls_ms);
        backup.begin_history(&self.store, io::empty())?;
        let Enforced { purges, rights } =
            self.restrictions.enforce(&self.store, self.contents.position, spared)?;
        if purges > 0 {
            eprintln!("Keys that were purged later are purged again ({purges}).");
        }
        if !rights.is_empty() {
            let keys = Vec::from_iter(rights.iter().map(text::field)).join(", ");
            eprintln!("Later revocations and removals of rights still hold, in {keys}.");
        }
        Ok(())
    }

    /// The scratch store as an ordinary backup.
    pub fn open(&self) -> Result<Box<dyn Read>> {
        let ((reader, writer), export) = (io::pipe()?, self.store.start_export()?);
        // If this fails, the reader finds the backup cut short.
        thread::spawn(move || export.write(BufWriter::with_capacity(1 << 16, writer)));
        Ok(Box::new(BufReader::with_capacity(1 << 16, reader)))
    }
}

fn scratch_in(out: &Path) -> Result<Scratch> {
    ClusterFolder::make_scratch(out).with_context(|| format!("cannot write to {}", out.display()))
}

/// At cluster version 3 a backup does not say how much log its cluster retained, so the store keeps as many `bytes` as it has.
fn import(folder: &Scratch, backup: impl Read, bytes: u64) -> Result<Store> {
    let limits = store_limits(RETAINED_BYTES_DEFAULT.max(bytes));
    Ok(Store::import(folder.disk.clone(), limits, backup, 0, Bytes::new())?)
}

/// The last restrictions, and the name of the cluster. The newest piece vouches that none later has been deleted.
fn newest_restrictions(reader: &Reader, catalog: &Catalog) -> Result<(Restrictions, Option<String>)> {
    let newest = catalog.log.iter().max_by_key(|it| it.name.end.order()).or(catalog.newest());
    let newest = newest.expect("a plan has a snapshot");
    let ((), vouched) = reader.fetch(&[newest], None).read(newest, |_| Ok(()))?;
    let last = catalog.restrictions_from(vouched.seal.restrictions_at)?;
    Ok((read_restrictions(reader, last)?, vouched.cluster))
}

fn read_restrictions(reader: &Reader, piece: &Listed) -> Result<Restrictions> {
    Ok(reader.fetch(&[piece], None).read(piece, |body| Ok(Restrictions::read(body)?))?.0)
}
