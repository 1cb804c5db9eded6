//! `retire` and `vouch`, with which an operator moves a majority of the data folders.
//!
//! A move is *clean* if the folder's source can serve nobody any more, and the folder has all that the source had. `retire`'s mark says
//! what that was, and so does an anchor of this host. Leases then go on. Any other move counts as a loss, which [ends them](super::losses).

use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use quorumline_disk::{Disk, make_durable};
use quorumline_replica::Anchor;
use quorumline_replica::consensus::{Checkpoint, DiskState, Doubt, Survey, vouch_record};
use quorumline_state::{ClusterVersion, Machine};
use quorumline_store::Store;
use quorumline_wal::{self as wal, Wal};
use serde::{Deserialize, Serialize};

use super::anchors::{OtherAnchor, lock_other_anchors};
use super::data::{DataFolder, RETIRED, STORE, WAL};
use super::losses::{LeaseChoice, refusal_to_end};
use super::{first_position, store_limits};
use crate::config::Config;

/// An empty file, which lasts from `vouch` until the next start has retired the replica's other folders on this host.
const VOUCHED: &str = "vouched";

/// What the operator says of a folder.
#[derive(Clone, Copy, Debug, Default)]
pub struct Vouch {
    /// It may be known to lack acknowledged appends.
    pub accepts_loss: bool,
    /// Its source cannot be retired.
    pub is_source_lost: bool,
    pub leases: Option<LeaseChoice>,
    /// Stands in for the clock.
    pub first_position: Option<u64>,
}

/// What the move will do to the locks and the granted leases.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vouched {
    LeasesGoOn,
    LeasesEnd,
    /// The store is from before cluster version 4, where every move only holds leases back.
    LeasesAreHeldBack,
}

/// What `retire` has found a folder to be, as TOML. A mark that was cut off, or that release 0.4.0 left, shows nothing.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mark {
    /// It is its replica's latest folder, and held this much.
    Latest(Extent),
    /// It may lack acknowledged appends.
    Old {},
    /// It is a copy, or its WAL is damaged.
    #[default]
    Unknown,
}

/// How much a folder holds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Extent {
    /// `None` if the store does not open.
    store_slot: Option<u64>,
    /// The numbers of the WAL's first record, and of the one after its last. It comes last, so a mark that has it is whole.
    wal: (u64, u64),
}

/// What a stopped folder and this host's anchor show.
struct Findings {
    wal: Wal,
    anchor: Anchor,
    survey: Survey,
    extent: Extent,
    /// `None` if the store is empty or does not open.
    stored: Option<Machine>,
    may_have_long_leases: bool,
}

impl Extent {
    fn covers(self, source: Self) -> bool {
        self.wal.0 <= source.wal.0 && self.wal.1 >= source.wal.1 && self.store_slot >= source.store_slot
    }
}

impl Findings {
    fn is_moved(&self) -> bool {
        self.survey.doubt == Some(Doubt::Moved) || self.anchor.verdict() == DiskState::Moved
    }

    /// Whether an anchor of this host knows the folder, or the one that it was copied from. A restart does without an anchor that
    /// was not in a lasting place, but that shows nothing.
    fn is_proven(&self) -> bool {
        self.survey.doubt != Some(Doubt::Moved)
            && (self.anchor.is_matched() || self.anchor.is_copy_of_another_folder())
    }
}

impl DataFolder {
    /// Keeps this folder from starting again, and likewise each copy of it until an operator vouches for that.
    pub fn retire(config: &Config, config_path: &Path) -> Result<Mark> {
        let folder = Self::claim(config, config_path)?;
        let mut mark = folder.read_mark()?;
        // A copy that was cut off keeps the mark of its source.
        if matches!(mark, Mark::Unknown) {
            mark = match folder.examine(config) {
                Ok(found) if folder.is_old(&found) || found.anchor.is_retired() => Mark::Old {},
                Ok(found) if !found.is_moved() || found.is_proven() => Mark::Latest(found.extent),
                _ => Mark::Unknown,
            };
            let file = folder.root.create(RETIRED)?;
            if !matches!(mark, Mark::Unknown) {
                file.write_at(0, toml::to_string(&mark)?.as_bytes())?;
            }
            file.sync()?;
        }
        folder.root.sync()?;
        Ok(mark)
    }

    fn read_mark(&self) -> Result<Mark> {
        match self.path.join(RETIRED).exists() {
            true => Ok(toml::from_slice(&self.root.open(RETIRED)?.read_all()?).unwrap_or_default()),
            false => Ok(Mark::Unknown),
        }
    }

    fn examine(&self, config: &Config) -> Result<Findings> {
        let (disk, store) = (self.part(WAL)?, self.part(STORE)?);
        let (wal, recovered) = Wal::open(disk.clone(), wal::SEGMENT_BYTES)?;
        ensure!(
            wal.end() > 0,
            "{} holds no votes, so there is nothing to vouch for. Start the replica as it is",
            self.path.display()
        );
        let anchor = self.open_anchor(config, disk, store.clone(), &wal)?;
        // A store that does not open is repaired from peers, whose own `vouch` has checked the clock against their logs.
        let store = Store::open(store, store_limits(config.storage.retained_bytes)).ok();
        let extent = Extent {
            store_slot: store.as_ref().map(|store| store.head().slot),
            wal: (recovered.first_record, wal.end()),
        };
        let checkpoint = store.as_ref().and_then(|store| Checkpoint::decode(&store.head().checkpoint).ok());
        let stored = store.and_then(|store| store.with_machine(Machine::clone).ok());
        let stored = stored.filter(|_| checkpoint.as_ref().is_some_and(Checkpoint::is_known));

        let (mut survey, mut may_have_long_leases) = (Survey::new(checkpoint.as_ref()), stored.is_none());
        let (mut next, mut records) = (recovered.first_record, recovered.records);
        while !records.is_empty() {
            for command in records.iter().flat_map(|record| survey.read(record)) {
                may_have_long_leases |= stored.as_ref().is_some_and(|it| it.may_add_long_lease(&command));
            }
            next += records.len() as u64;
            records = wal.read_from(next)?;
        }
        Ok(Findings { wal, anchor, survey, extent, stored, may_have_long_leases })
    }

    fn is_old(&self, found @ Findings { anchor, survey, .. }: &Findings) -> bool {
        survey.doubt.is_some_and(Doubt::is_old)
            || anchor.verdict() == DiskState::Old
            || ((found.is_moved() || self.is_vouched()) && anchor.is_behind_another_folder())
    }

    /// Records an operator's assurance that this folder has every vote that its replica has made, and that no other
    /// copy of it will run.
    pub fn vouch(config: &Config, config_path: &Path, vouch: Vouch) -> Result<Vouched> {
        let folder = Self::claim(config, config_path)?;
        // The operator may delete the original next.
        folder.parts().try_for_each(|part| make_durable(&folder.path.join(part)))?;
        let found = folder.examine(config)?;
        ensure!(
            folder.lock_other_anchors(config)?.is_some(),
            "another folder of the same replica is in use on this host. If this is a move, stop that replica and copy its \
             folder again. For staging, use `quorumline backup` and `quorumline restore`"
        );
        let is_loss = folder.judge_move(&found, vouch)?;
        let Findings { mut wal, mut anchor, stored, may_have_long_leases, .. } = found;
        let is_before_version_4 = stored.as_ref().is_some_and(|it| it.cluster_version() < ClusterVersion::V4);
        let machine = stored.unwrap_or_default();
        let is_lossy = vouch.leases.map_or(is_loss, |choice| choice == LeaseChoice::End);
        if is_lossy && vouch.leases.is_none() {
            refusal_to_end(machine.long_leases(), may_have_long_leases).map_or(Ok(()), Err)?;
        }
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let first_position = first_position(machine.position(), now, vouch.first_position)?;
        machine.check_revision_jump(first_position, first_position)?;

        folder.root.create(VOUCHED)?;
        folder.root.sync()?;
        wal.append(&[vouch_record(first_position, is_lossy)])?;
        anchor.handle_synced(wal.end())?;
        if let Some(problem) = anchor.take_problem().filter(|_| folder.has_anchor_place()) {
            return Err(problem).context("cannot write the data folder's anchor. Make room, and vouch again");
        }
        if folder.path.join(RETIRED).exists() {
            folder.root.remove(RETIRED)?;
        }
        folder.root.sync()?;
        Ok(match is_lossy {
            _ if is_before_version_4 => Vouched::LeasesAreHeldBack,
            true => Vouched::LeasesEnd,
            false => Vouched::LeasesGoOn,
        })
    }

    /// Whether the move counts as a loss. Fails if it does, and the operator has not said so.
    fn judge_move(
        &self,
        found @ Findings { anchor, survey, extent, .. }: &Findings,
        vouch: Vouch,
    ) -> Result<bool> {
        if vouch.accepts_loss {
            return Ok(true);
        }
        let (path, is_marked) = (self.path.display(), self.path.join(RETIRED).exists());
        let mark = self.read_mark()?;
        ensure!(
            !self.is_old(found) && !matches!(mark, Mark::Old {}),
            "{path} is old: this host or a peer has seen its replica come further, so it may lack acknowledged appends. \
             Bring back the latest folder, or start the other replicas, which then repair this one. If nothing newer is left, \
             add --accept-data-loss"
        );
        ensure!(
            !(anchor.is_retired() || (is_marked && anchor.is_matched())),
            "{path} was retired, so it lacks whatever a copy of it has acknowledged since. If no copy has run, or none will \
             again and you can do without its appends, add --accept-data-loss"
        );
        ensure!(
            !matches!(mark, Mark::Latest(source) if !extent.covers(source)),
            "{path} holds less than the folder that was retired, so its copy is incomplete. Copy that folder again. If it is \
             gone, add --accept-data-loss"
        );
        ensure!(
            matches!(mark, Mark::Latest(_)) || found.is_proven() || vouch.is_source_lost,
            "nothing shows that {path} is its replica's latest folder, or that its source has stopped for good. Run this \
             release's `quorumline retire` on the old host, and copy the folder again. If the old host is gone, add --source-lost for every folder \
             of this move. That counts as a loss, and ends all locks and granted leases"
        );
        Ok(vouch.is_source_lost || survey.awaits_lossy_move)
    }

    /// At the first start after `vouch`, retires the replica's other folders on this host. A majority of those would serve the log
    /// as it was. Call it once the peer port is open, so that a start that fails beside its source decides nothing.
    pub fn take_over(&self, config: &Config, anchor: &Anchor) -> Result<()> {
        // A copy of a vouched folder has the marker file too, so check the anchor as well.
        if !self.is_vouched() || matches!(anchor.verdict(), DiskState::Moved | DiskState::Old) {
            return Ok(());
        }
        if let Some(others) = self.lock_other_anchors(config)? {
            ensure!(
                !anchor.is_behind_another_folder(),
                "another folder of the same replica has run on this host since an operator vouched for {}, so this one may lack \
                 acknowledged appends. Copy that folder again, and vouch for the new copy",
                self.path.display()
            );
            let retired = others
                .iter()
                .try_for_each(|other| anchor.retire(&other.disk, other.echo.as_ref().map(|it| it as _)));
            retired.context("cannot retire the replica's other folders on this host")?;
        } else {
            tracing::warn!(
                "another folder of the same replica is running on this host, so this is a copy of the cluster and no move"
            );
        }
        self.root.remove(VOUCHED)?;
        Ok(self.root.sync()?)
    }

    fn is_vouched(&self) -> bool {
        self.path.join(VOUCHED).exists()
    }

    fn lock_other_anchors(&self, config: &Config) -> Result<Option<Vec<OtherAnchor>>> {
        lock_other_anchors(&self.owner(), &self.path, config.anchor_dir.as_deref())
            .context("cannot take hold of the anchors of the replica's other folders")
    }
}
