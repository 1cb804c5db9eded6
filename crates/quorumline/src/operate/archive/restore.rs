//! The first half of a restore from an archive: replaying it into a scratch store, from which the members' stores are copied.

use std::collections::BTreeSet;
use std::io::{self, BufReader, BufWriter, Read};
use std::path::Path;
use std::thread;
use std::time::UNIX_EPOCH;

use anyhow::Result;
use bytes::Bytes;
use indicatif::DecimalBytes;
use quorumline_archive::{Archive, Enforced, Import, Later, Target, show_time};
use quorumline_client::Past;
use quorumline_setup::Backup;
use quorumline_setup::limits::RETAINED_BYTES_DEFAULT;
use quorumline_store::{BackupContents, Store, Trailer};

use super::bucket::Bucket;
use super::reader::Reader;
use super::scratch::Place;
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
    pub(super) later: Later,
    pub contents: BackupContents,
    /// The last position that the archive knows to have been used.
    pub used_to: u64,
    /// It comes after the store, and so is removed after that is closed.
    _folder: Place,
}

/// An archive that has been listed, and not replayed.
pub struct Opened(Archive<Reader>);

impl Opened {
    /// The archive must be that of `cluster`, if one is given.
    pub fn new(path: &Path, trust: Trust, cluster: Option<u64>) -> Result<Self> {
        let archive = Archive::open(Reader::new(Bucket::open(path)?, trust)?)?;
        anyhow::ensure!(
            cluster.zip(archive.catalog.cluster()).is_none_or(|(ours, theirs)| ours == theirs),
            "it is the archive of another cluster"
        );
        Ok(Self(archive))
    }

    /// The position and the slot at which its log ends, unless it is empty.
    pub fn end(&self) -> Option<(u64, u64)> {
        self.0.end()
    }

    /// The name of the epoch there, as its newest piece states it.
    pub fn last_epoch(&self) -> Result<Option<u64>> {
        let Some(newest) = self.0.catalog.newest() else { return Ok(None) };
        Ok(self.0.seal_of(newest, &Later::default())?.epoch)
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
        let folder = Place::within(out)?;
        let later = archive.map(|it| it.0.later(None, &folder)).transpose()?.unwrap_or_default();
        // At cluster version 3 a backup does not say how much log its cluster retained, so the store keeps as much as it has.
        let store = folder.import(&mut backup, RETAINED_BYTES_DEFAULT.max(bytes))?;
        let contents = store.start_export()?.contents();
        let used_to = later.position().max(contents.position);
        Ok((Self { store, later, contents, used_to, _folder: folder }, Trailer::read(backup)?))
    }

    /// The scratch store lies in `out`, which is to hold the members' folders.
    pub fn replay(archive: &Opened, target: Target, out: &Path) -> Result<Self> {
        archive.0.catalog.plan(target)?;
        Self::replay_in(archive, target, Place::within(out)?)
    }

    pub(super) fn replay_in(Opened(archive): &Opened, target: Target, folder: Place) -> Result<Self> {
        let plan = archive.catalog.plan(target)?;
        let later = archive.later(Some(plan.snapshot), &folder)?;
        eprintln!(
            "Replaying {}: the snapshot of {}, and {} pieces of log. That is {}.",
            archive.cluster().map_or("an archive whose signatures are not checked".into(), |it| format!(
                "the cluster {it}"
            )),
            plan.snapshot.name.end,
            plan.log.len(),
            DecimalBytes(plan.log.iter().map(|it| it.bytes).sum::<u64>() + plan.snapshot.bytes)
        );
        let store = archive.replay(&plan, target, &later, &folder)?;
        let contents = store.start_export()?.contents();
        let time_ms = store.with_machine(|it| it.revisions().time_ms)?;
        eprintln!("Reached position {}, where the log's time is {}.", contents.position, show_time(time_ms));
        if target == Target::Latest && later.position() > contents.position {
            eprintln!(
                "Warning: the log went on to position {} at least, which the archive lacks.",
                later.position()
            );
        }
        let used_to = later.position().max(archive.end().unwrap_or_default().0);
        Ok(Self { store, later, contents, used_to, _folder: folder })
    }

    /// The restrictions among which a survivor's guesses must find their places.
    pub fn later(&self) -> quorumline_succession::Later {
        let (rights, purges) = self.later.rights_and_purges();
        quorumline_succession::Later { position: self.later.position(), rights, purges }
    }

    /// Begins the new history, and then repeats the archive's later restrictions in it, except for the `spared` keys.
    pub fn begin_history(&self, backup: &Backup, spared: &BTreeSet<Bytes>) -> Result<()> {
        self.store.remember_ttls(self.later.longest_ttls_ms());
        backup.begin_history(&self.store, io::empty())?;
        let Enforced { purges, rights, open_rights } =
            self.later.enforce(&self.store, self.contents.position, spared)?;
        if purges > 0 {
            eprintln!("Keys that were purged later are purged again ({purges}).");
        }
        if !rights.is_empty() {
            let keys = Vec::from_iter(rights.iter().map(text::field)).join(", ");
            eprintln!("Later revocations and removals of rights still hold, in {keys}.");
        }
        if !open_rights.is_empty() {
            let keys = Vec::from_iter(open_rights.iter().map(text::field)).join(", ");
            eprintln!(
                "Warning: the archive does not show all that a successor has revoked or granted. Check these: {keys}."
            );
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
