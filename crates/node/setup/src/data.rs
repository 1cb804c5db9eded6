//! A replica's data folder, and what a start makes of each state that it can be found in.
//!
//! | found                         | answer                                                          |
//! |-------------------------------|-----------------------------------------------------------------|
//! | held by another process       | refuse                                                          |
//! | no identity                   | refuse: it may be an unmounted disk. `rejoin` says that it is not |
//! | from before cluster version 4 | refuse, until `quorumline migrate` has run                      |
//! | marked as forked or succeeded | refuse: an operator must move it away                           |
//! | retired                       | refuse: a copy has taken its place, or is about to              |
//! | another's identity            | refuse                                                          |
//! | any part in an unknown format | refuse                                                          |
//! | a damaged identity            | set both parts aside, since they may be anyone's                |
//! | a damaged or missing WAL      | set it aside. The consensus takes a new disk ID, and does not vote until the log names it |
//! | a WAL that is old or moved    | the [`Anchor`] says so. It has no vote until a majority works without it, or `vouch` is run |
//! | a damaged or missing Store    | set it aside. The consensus finds itself behind and catches up  |
//! | either, with no other member  | refuse, and change nothing. Without its WAL it starts, so that a backup can be taken |
//! | a Store that has run with another WAL | as for an old WAL                                       |
//! | a Store that has gone back    | count it as lost, so that it is not read until it has caught up |
//!
//! Only [`DataFolder::found`] ever makes a voter out of an empty folder.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::{fs, io, thread};

use anyhow::{Context, Result, bail, ensure};
use quorumline_disk::{self as disk, Disk, RealDisk, make_durable};
use quorumline_host::{decay, space};
use quorumline_replica::consensus::{Checkpoint, Members, genesis_record};
use quorumline_replica::{Anchor, AnchorPlace};
use quorumline_store::{self as store, Store};
use quorumline_wal::{self as wal, Recovered, Wal};

use super::anchors::{empty_decayed_anchor, find_anchor};
use super::aside::{damaged, empty_part, move_part, remove_folder};
use super::ballast::Ballast;
use super::identity::{self, Membership, Unreadable, random_bytes};
use super::restore::Backup;
use crate::config::Config;
use crate::failure::{Failure, Forked, Succeeded};

pub(super) const IDENTITY: &str = "identity";
const FORKED: &str = "forked";
const SUCCEEDED: &str = "succeeded";
const FORKED_BACKUP: &str = "forked.backup";
pub(super) const WAL: &str = "wal";
pub(super) const STORE: &str = "store";
/// An empty file, which says that other voters hold the log too. A damaged Store cannot say so, and the configuration may be out of date.
const REPLICATED: &str = "replicated";
/// An empty file, which says the opposite. A member that has yet to serve has neither.
const ALONE: &str = "alone";
/// An empty file, which says that peers have told this member of its removal. They never send it the slot that removed it.
const REMOVED: &str = "removed";
/// An empty file, which says that the Store has damage that no peer can repair. Each start then reads all of it first.
const UNREPAIRED: &str = "unrepaired";
/// An empty file, which `retire` makes and only `vouch` removes. A copy that has it was taken after its source's last run.
pub(super) const RETIRED: &str = "retired";

/// A data folder that this process holds.
pub struct DataFolder {
    pub(super) path: PathBuf,
    pub(super) root: RealDisk,
    spares: Arc<disk::SpareInodes>,
    membership: Membership,
    /// Found and locked at the first need. `init` and `rejoin` may run on another host, and have none.
    anchor_place: OnceLock<AnchorPlace>,
    /// Whether this run's Store is a [stand-in](super::ballast).
    pub has_stand_in: AtomicBool,
}

impl DataFolder {
    /// Takes hold of the folder that the configuration at `config_path` names, if it is this replica's.
    pub fn claim(config: &Config, config_path: &Path) -> Result<DataFolder> {
        let path = config.data_dir.display();
        ensure!(
            config.data_dir.join(IDENTITY).exists(),
            "{path} holds no replica's data. If its disk is not mounted, mount it. If the data is lost, run \
             `quorumline rejoin --config {}`: the replica then starts without a vote, and catches up",
            config_path.display()
        );
        quorumline_migrate::Folder::of_replica(&config.data_dir).check()?;
        let folder = Self::lock(config)?;
        folder.ballast().make_private();
        // Sync the configuration and certificates, which were probably just copied here. Ignore failures, since their
        // file system may not support syncs.
        for path in [config_path, &config.tls_folder().0] {
            _ = make_durable(path);
        }
        if folder.path.join(FORKED).exists() {
            let evidence = folder.root.open(FORKED)?.read_all()?;
            return Err(Forked(String::from_utf8_lossy(&evidence).into()).into());
        }
        if folder.path.join(SUCCEEDED).exists() {
            let successor = folder.root.open(SUCCEEDED)?.read_all()?;
            return Err(Succeeded(String::from_utf8_lossy(&successor).into()).into());
        }
        let identity =
            decay::read(&folder.root, IDENTITY).with_context(|| format!("cannot read {path}/{IDENTITY}"))?;
        match Membership::decode(&identity) {
            Ok(owner) if owner == folder.membership => {}
            Ok(owner) => bail!(
                "{path} belongs to {owner}, but the certificate is for {}: check `data_dir` and `tls_dir`",
                folder.membership
            ),
            Err(Unreadable::UnknownVersion(version)) => bail!(
                "{path} has format version {version}, not {}; run the release that wrote it",
                identity::VERSION
            ),
            Err(Unreadable::Damaged) => folder.start_afresh(config, "the folder's identity is damaged")?,
        }
        Ok(folder)
    }

    /// Prepares an empty folder for a member that will take everything from its peers.
    pub fn rejoin(config: &Config) -> Result<()> {
        let folder = Self::lock(config)?;
        ensure!(
            !folder.path.join(IDENTITY).exists(),
            "{} already holds a replica's data, and `quorumline serve` repairs old or damaged data by \
             itself. To start from nothing, move the folder away first",
            folder.path.display()
        );
        folder.start_afresh(config, "the data folder has no identity")
    }

    pub(super) fn owner(&self) -> String {
        format!("{}-{}", self.membership.cluster, self.membership.member)
    }

    pub(super) fn has_anchor_place(&self) -> bool {
        self.anchor_place.get().is_some_and(|place| place.disk.is_some())
    }

    pub(super) fn open_anchor(
        &self,
        config: &Config,
        wal_folder: Arc<dyn Disk>,
        store_folder: Arc<dyn Disk>,
        wal: &Wal,
    ) -> Result<Anchor> {
        let place = match self.anchor_place.get() {
            Some(place) => place,
            None => {
                let found = find_anchor(
                    &self.owner(),
                    &self.path,
                    &self.path.join(WAL),
                    config.anchor_dir.as_deref(),
                )?;
                self.anchor_place.get_or_init(|| found)
            }
        };
        let random = u64::from_le_bytes(random_bytes());
        empty_decayed_anchor(place, &*wal_folder)
            .and_then(|()| Anchor::open(place.clone(), wal_folder, Some(store_folder), wal.end(), random))
            .context("cannot open the data folder's anchor, or its note of the last start")
    }

    /// Makes a founding member's folder, with an empty log or with a backup's.
    pub(super) fn found(config: &Config, founders: &Members, backup: Option<Backup>) -> Result<()> {
        let folder = Self::lock(config)?;
        let me = founders.list.iter().find(|member| member.id == folder.membership.member);
        let disk_id = me.and_then(|member| member.disk).expect("a founder votes");
        Wal::open(folder.part(WAL)?, wal::SEGMENT_BYTES)?.0.append(&[genesis_record(disk_id)])?;

        let genesis = Checkpoint::genesis(founders.clone());
        let (disk, limits) = (folder.part(STORE)?, super::store_limits(config.storage.retained_bytes));
        let store = match backup {
            None => Store::found(disk, limits, genesis.slot(), genesis.encode())?,
            Some(backup @ Backup { path, open, .. }) => {
                let mut file = open().with_context(|| format!("cannot read {}", path.display()))?;
                Store::import(disk, limits, &mut file, genesis.slot(), genesis.encode())
                    .map_err(anyhow::Error::from)
                    .and_then(|store| backup.begin_history(&store, file).map(|()| store))
                    .with_context(|| format!("cannot restore {}", path.display()))?
            }
        };
        store.note_whole(disk_id.0)?;
        folder.note_replicated(founders.list.len() > 1);
        Ok(folder.write_identity()?)
    }

    fn lock(config: &Config) -> Result<DataFolder> {
        let membership = Membership::of(&config.tls_folder())?;
        let (name, id) = (&config.name, config.me().id);
        ensure!(membership.member.0 == id, "the certificate is for {membership}, but {name} is member {id}");
        let root = RealDisk::lock(&config.data_dir).context("cannot take hold of the data folder")?;
        let spares = Arc::new(disk::SpareInodes::new(&config.data_dir));
        Ok(DataFolder {
            path: config.data_dir.clone(),
            root,
            spares,
            membership,
            anchor_place: OnceLock::new(),
            has_stand_in: false.into(),
        })
    }

    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    /// The folders of the WAL and of the store, which may be on different disks.
    pub fn part_paths(&self) -> [PathBuf; 2] {
        [WAL, STORE].map(|part| self.path.join(part))
    }

    /// Recovers both parts, side by side.
    pub fn open(&self, config: &Config) -> Result<(Store, Wal, Recovered, Anchor)> {
        let path = self.path.display();
        ensure!(
            !self.path.join(RETIRED).exists(),
            "{path} was retired for a move, or is a copy of a folder that was. If the replica is to run here from now on, \
             run `quorumline vouch` for it"
        );
        // A new Store would take the place of the only one, whose manifest may yet be found.
        let manifest = self.path.join(STORE).join(store::MANIFEST_NAME);
        if self.path.join(WAL).exists() && !manifest.exists() {
            self.check_has_peers(config, &format!("{} is missing", manifest.display()))?;
        }
        let (store, wal) = thread::scope(|scope| {
            let store = scope.spawn(|| self.open_store(config));
            let wal = self.open_wal(config);
            (store.join().expect("recovery does not panic"), wal)
        });
        let ((wal_folder, mut wal, recovered), (store_folder, store)) = (wal?, store?);
        let anchor = self.open_anchor(config, wal_folder, store_folder, &wal)?;
        ensure!(
            !anchor.is_retired(),
            "{path} was retired when another folder of the same replica, for which an operator had vouched, started on this host. Set `data_dir` \
             to that one, and delete this one. To go back to it instead, run `quorumline vouch` for it"
        );
        wal.pay_from(store.budget());
        let reserved_bytes = config.storage.reserved_bytes.unwrap_or(0);
        space::watch(&store, &self.path, &self.root, reserved_bytes).map_err(Failure::from)?;
        Ok((store, wal, recovered, anchor))
    }

    /// Whether other voters held the log when the replica last served. Otherwise its damaged parts may be all that is left.
    pub fn is_replicated(&self) -> bool {
        self.path.join(REPLICATED).exists()
    }

    pub fn note_replicated(&self, is_replicated: bool) {
        self.set_note(ALONE, !is_replicated);
        self.set_note(REPLICATED, is_replicated);
    }

    /// Whether the replica knew itself to be removed when it last ran.
    pub fn is_removed(&self) -> bool {
        self.path.join(REMOVED).exists()
    }

    pub fn note_removed(&self, is_removed: bool) {
        self.set_note(REMOVED, is_removed);
    }

    /// A failure is left to the next call. A full disk can keep the note from being made, but not from being removed.
    fn set_note(&self, name: &str, is_set: bool) {
        if is_set != self.path.join(name).exists() {
            let noted = if is_set { self.root.create(name).map(drop) } else { self.root.remove(name) };
            _ = noted.and_then(|()| self.root.sync());
        }
    }

    fn open_wal(&self, config: &Config) -> Result<(Arc<dyn Disk>, Wal, Recovered)> {
        let open = || {
            let disk = self.part(WAL)?;
            Wal::open(disk.clone(), wal::SEGMENT_BYTES).map(|opened| (disk, opened))
        };
        let mut opened = open();
        let is_damage = match &opened {
            Err(wal::OpenError::Damaged { .. }) => true,
            // A write or a sync fails with the same error.
            Err(wal::OpenError::Io(error)) if disk::is_decay(error) && self.has_decayed(WAL) => {
                let is_lasting =
                    decay::is_lasting(&self.root, || self.has_decayed(WAL)).map_err(Failure::from)?;
                if !is_lasting {
                    opened = open();
                }
                is_lasting
            }
            _ => false,
        };
        if let Some(damage) = opened.as_ref().err().filter(|_| is_damage) {
            self.set_aside(config, WAL, &damage.to_string())?;
            opened = open();
        }
        let (disk, (wal, recovered)) = opened.map_err(|error| match error {
            wal::OpenError::Io(error) => Failure::from(error).into(),
            other => anyhow::Error::from(other),
        })?;
        Ok((disk, wal, recovered))
    }

    fn open_store(&self, config: &Config) -> Result<(Arc<dyn Disk>, Store)> {
        let limits = super::store_limits(config.storage.retained_bytes);
        if self.has_stand_in.load(Relaxed) {
            return Ok(super::ballast::stand_in(config, limits)?);
        }
        let open = || {
            let disk = self.part(STORE)?;
            let store = match Store::open(disk.clone(), limits) {
                Err(store::Error::Missing) => {
                    let unknown = Checkpoint::unknown(config.contacts());
                    Store::create(disk.clone(), limits, unknown.slot(), unknown.encode())
                }
                opened => opened,
            }?;
            while self.path.join(UNREPAIRED).exists() && !store.scrub()? {}
            self.set_note(UNREPAIRED, false);
            Ok::<_, Failure>((disk, store))
        };
        match open() {
            Err(Failure::StoreDamaged(damage)) => self.set_store_aside(config, &damage)?,
            opened => return Ok(opened?),
        }
        Ok(open()?)
    }

    pub(super) fn part(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        Ok(Arc::new(RealDisk::lock(self.path.join(name))?.drawing_on(self.spares.clone())))
    }

    fn has_decayed(&self, part: &str) -> bool {
        let Ok(folder) = self.part(part) else { return false };
        folder.list().is_ok_and(|names| names.iter().any(|name| disk::has_decayed(&*folder, name)))
    }

    /// The WAL goes first. A Store that a crash leaves behind is checked again, but nothing can check a WAL alone.
    pub(super) fn parts(&self) -> impl Iterator<Item = &'static str> + '_ {
        [WAL, STORE].into_iter().filter(|part| self.path.join(part).exists())
    }

    fn start_afresh(&self, config: &Config, why: &str) -> Result<()> {
        self.parts().try_for_each(|part| self.set_aside(config, part, why).map(drop))?;
        Ok(self.write_identity()?)
    }

    /// Sets the WAL and the store aside because peers have rejected them. Those peers will dial again, even if the
    /// configuration does not list them.
    pub fn give_up(&self, why: &str) -> Result<()> {
        self.parts().try_for_each(|part| self.move_aside(part, why).map(drop))
    }

    fn write_identity(&self) -> io::Result<()> {
        let draft = self.root.create("identity.draft")?;
        draft.write_at(0, self.membership.encode().as_bytes())?;
        draft.sync()?;
        self.root.rename("identity.draft", IDENTITY)?;
        self.root.sync()
    }

    /// Makes every later start on this folder fail with the same error.
    pub fn mark_forked(&self, Forked(evidence): &Forked) -> io::Result<()> {
        self.mark(FORKED, evidence)
    }

    /// Likewise.
    pub fn mark_succeeded(&self, Succeeded(successor): &Succeeded) -> io::Result<()> {
        self.mark(SUCCEEDED, successor)
    }

    fn mark(&self, name: &str, text: &str) -> io::Result<()> {
        let mark = self.root.create(name)?;
        mark.write_at(0, text.as_bytes())?;
        mark.sync()?;
        self.root.sync()
    }

    /// Saves a forked replica's log in a form that an operator can read, and adds to the evidence where that log ends.
    pub fn save_forked_log(&self, store: &Store, Forked(evidence): &mut Forked) {
        evidence.push_str(&format!(". Its log ends at position {}", store.head().position));
        let path = self.path.join(FORKED_BACKUP);
        let save = || {
            self.root.create(FORKED_BACKUP)?;
            let mut file = io::BufWriter::new(fs::File::options().write(true).open(&path)?);
            store.export(&mut file)?;
            anyhow::Ok(file.into_inner()?.sync_all()?)
        };
        match save() {
            Ok(()) => evidence.push_str(&format!(", and {} is a backup of it", path.display())),
            Err(error) => {
                tracing::warn!(%error, "cannot write a backup of the forked log");
                _ = self.root.remove(FORKED_BACKUP);
            }
        }
    }

    /// Handles damage that was found while the replica ran, which a start need not meet.
    pub fn handle_damage(&self, config: &Config, damage: &store::Error) -> Result<()> {
        self.set_store_aside(config, damage).inspect_err(|_| self.set_note(UNREPAIRED, true))
    }

    /// The Store that takes its place shares its sound files, so that the peers need send only the rest.
    fn set_store_aside(&self, config: &Config, damage: &store::Error) -> Result<()> {
        if let Some(file) = damage.unreadable_file() {
            let store = self.part(STORE).map_err(Failure::from)?;
            if !decay::is_lasting(&self.root, || disk::has_decayed(&*store, file)).map_err(Failure::from)? {
                return Ok(());
            }
        }
        let aside = self.set_aside(config, STORE, &damage.to_string())?;
        let salvage = || {
            let (disk, unknown) = (self.part(STORE)?, Checkpoint::unknown(config.contacts()));
            super::links::link_store(&aside, &self.path.join(STORE))?;
            let limits = super::store_limits(config.storage.retained_bytes);
            Store::replace_damaged(disk, limits, damage, unknown.slot(), unknown.encode())
        };
        match salvage() {
            Ok(store) => {
                tracing::info!(kept_bytes = store.status().disk_bytes, "kept the Store's sound files")
            }
            Err(error) => {
                tracing::warn!(%error, "cannot keep the Store's sound files, so the peers must send all of it");
                empty_part(&self.path.join(STORE))?;
            }
        }
        Ok(())
    }

    /// Keeps a damaged part until its replacement is synced, in case the peers turn out to have none.
    fn set_aside(&self, config: &Config, part: &str, why: &str) -> Result<PathBuf> {
        self.check_has_peers(config, why)?;
        self.move_aside(part, why)
    }

    /// Members that were added later dial this one, though its configuration does not list them.
    fn check_has_peers(&self, config: &Config, why: &str) -> Result<()> {
        ensure!(
            self.is_replicated() || config.members.len() > 1 && !self.path.join(ALONE).exists(),
            "{why}, and this member knows of no other voter to repair it from. If there is one, list it in the \
             configuration, move the data folder away and run `quorumline rejoin`; otherwise put back what is \
             missing, or use `quorumline restore`"
        );
        Ok(())
    }

    /// Returns where the part is now. One whose repair has not ended stays, since its successor may hold next to nothing.
    fn move_aside(&self, part: &str, why: &str) -> Result<PathBuf> {
        tracing::error!(part, why, "setting damaged data aside, to be repaired from peers");
        let [first, latest] = damaged(part);
        let name = if self.path.join(&first).exists() { latest } else { first };
        remove_folder(&self.path.join(&name))?;
        move_part(&self.path, part, &name)?;
        Ok(self.path.join(name))
    }

    /// A crash halfway leaves what counts as a damaged part, and is deleted like one. The files stay open in `held`.
    pub fn discard_store(&self, held: &mut Vec<Arc<dyn disk::File>>) -> io::Result<()> {
        tracing::warn!("deleting the Store, to make room for a copy of the peers' state");
        self.delete_damaged(STORE)?;
        move_part(&self.path, STORE, &damaged(STORE)[0])?;
        let entries = fs::read_dir(self.path.join(&damaged(STORE)[0]))?.flatten();
        held.extend(entries.filter_map(|entry| Some(Arc::new(fs::File::open(entry.path()).ok()?) as _)));
        self.delete_damaged(STORE)
    }

    pub fn ballast(&self) -> Ballast {
        Ballast::of(&self.path)
    }

    pub fn has_damaged_parts(&self) -> bool {
        [WAL, STORE].into_iter().flat_map(damaged).any(|name| self.path.join(name).exists())
    }

    pub fn delete_damaged_parts(&self) -> io::Result<()> {
        tracing::info!("deleting the damaged data");
        [WAL, STORE].iter().try_for_each(|part| self.delete_damaged(part))
    }

    /// For a WAL whose records may hold a purged value. Unlike a store's entries, they cannot be told apart.
    pub fn delete_damaged_wal(&self) -> io::Result<()> {
        self.delete_damaged(WAL)
    }

    /// Where damaged stores are set aside.
    pub fn damaged_stores(&self) -> [PathBuf; 2] {
        damaged(STORE).map(|name| self.path.join(name))
    }

    fn delete_damaged(&self, part: &str) -> io::Result<()> {
        damaged(part).iter().try_for_each(|name| remove_folder(&self.path.join(name)))
    }
}
