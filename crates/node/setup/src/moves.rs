//! `retire` and `vouch`, with which an operator moves a majority of the data folders.
//!
//! A move is *clean* if the folder's source can serve nobody any more, and the folder has all that the source had. `retire`'s mark shows
//! that, and so does an anchor of this host. Leases then go on. Any other move counts as a loss, which [ends them](super::losses).

use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use quorumline_disk::{Disk, make_durable};
use quorumline_replica::Anchor;
use quorumline_replica::consensus::{Checkpoint, DiskState, Doubt, Survey, vouch_record};
use quorumline_state::{ClusterVersion, Machine};
use quorumline_store::Store;
use quorumline_wal::{self as wal, Wal};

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

impl DataFolder {
    /// Keeps this folder from starting again, and likewise each copy of it until an operator vouches for that.
    pub fn retire(config: &Config, config_path: &Path) -> Result<()> {
        let folder = Self::claim(config, config_path)?;
        folder.root.create(RETIRED)?.sync()?;
        Ok(folder.root.sync()?)
    }

    /// Records an operator's assurance that this folder has every vote that its replica has made, and that no other
    /// copy of it will run.
    pub fn vouch(config: &Config, config_path: &Path, vouch: Vouch) -> Result<Vouched> {
        let folder = Self::claim(config, config_path)?;
        // The operator may delete the original next.
        folder.parts().try_for_each(|part| make_durable(&folder.path.join(part)))?;
        let (disk, store) = (folder.part(WAL)?, folder.part(STORE)?);
        let (mut wal, recovered) = Wal::open(disk.clone(), wal::SEGMENT_BYTES)?;
        ensure!(
            wal.end() > 0,
            "{} holds no votes, so there is nothing to vouch for. Start the replica as it is",
            folder.path.display()
        );
        let mut anchor = folder.open_anchor(config, disk, store.clone(), &wal)?;
        ensure!(
            folder.lock_other_anchors(config)?.is_some(),
            "another folder of the same replica is in use on this host. If this is a move, stop that replica and copy its \
             folder again. For staging, use `quorumline backup` and `quorumline restore`"
        );
        // A store that does not open is repaired from peers, whose own `vouch` has checked the clock against their logs.
        let store = Store::open(store, store_limits(config.storage.retained_bytes)).ok();
        let checkpoint = store.as_ref().and_then(|store| Checkpoint::decode(&store.head().checkpoint).ok());
        let stored = store.and_then(|store| store.with_machine(Machine::clone).ok());
        let stored = stored.filter(|_| checkpoint.as_ref().is_some_and(Checkpoint::is_known));

        let (mut survey, mut may_have_long_leases) = (Survey::new(checkpoint.as_ref()), stored.is_none());
        let is_before_version_4 = stored.as_ref().is_some_and(|it| it.cluster_version() < ClusterVersion::V4);
        let machine = stored.unwrap_or_default();
        let (mut next, mut records) = (recovered.first_record, recovered.records);
        while !records.is_empty() {
            for command in records.iter().flat_map(|record| survey.read(record)) {
                may_have_long_leases |= machine.may_add_long_lease(&command);
            }
            next += records.len() as u64;
            records = wal.read_from(next)?;
        }
        let is_loss = folder.judge_move(&anchor, &survey, vouch)?;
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
    fn judge_move(&self, anchor: &Anchor, survey: &Survey, vouch: Vouch) -> Result<bool> {
        if vouch.accepts_loss {
            return Ok(true);
        }
        let (path, is_marked) = (self.path.display(), self.path.join(RETIRED).exists());
        let was_moved = survey.doubt == Some(Doubt::Moved);
        let is_moved = was_moved || anchor.verdict() == DiskState::Moved;
        let is_old = survey.doubt.is_some_and(Doubt::is_old)
            || anchor.verdict() == DiskState::Old
            || ((is_moved || self.is_vouched()) && anchor.is_behind_another_folder());
        ensure!(
            !is_old,
            "{path} is old: this host or a peer has seen its replica come further, so it may lack acknowledged appends. \
             Bring back the latest folder, or start the other replicas, which then repair this one. If nothing newer is left, \
             add --accept-data-loss"
        );
        ensure!(
            !(anchor.is_retired() || (is_marked && anchor.is_matched())),
            "{path} was retired, so it lacks whatever a copy of it has acknowledged since. If no copy has run, or none will \
             again and you can do without its appends, add --accept-data-loss"
        );
        let is_proven = !is_moved || (!was_moved && anchor.is_copy_of_another_folder());
        ensure!(
            is_marked || is_proven || vouch.is_source_lost,
            "nothing shows that {path} is its replica's latest folder, or that its source has stopped for good. Run `quorumline \
             retire` on the old host, and copy the folder again. If the old host is gone, add --source-lost for every folder \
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
