//! A replica's machine: two disks that outlive the processes that run on them.

use std::sync::Arc;

use quorumline_disk::{Disk, File, SimDisk};
use quorumline_replica::Findings;
use quorumline_replica::consensus::{
    Checkpoint, DiskId, MemberId, Members, SimulatedKeyring, Start, vouch_record,
};
use quorumline_replica::{Anchor, AnchorPlace};
use quorumline_store::{self as store, Store};
use quorumline_wal::{OpenError, Wal};
use rand::RngExt;

use crate::disks::{Disks, Log};
use crate::driver::{self, Driver};
use crate::env::Env;
use crate::event::ProcessId;
use crate::process::{Exit, Process};
use crate::reference::Reference;
use crate::strategies;
use crate::volume::Volume;
use crate::wal_contents::WalContents;
use crate::witness;

/// More than an empty store and a start write.
const START_BYTES: u64 = 2048;

/// How a process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// What it wrote is still readable, and still unsynced.
    Kill,
    PowerLoss,
}

pub struct Host {
    id: MemberId,
    pub disks: Disks,
    /// The machine's own disk, which holds the anchor.
    pub anchors: SimDisk,
    boot: u64,
    /// What limits them, if anything does.
    volume: Option<Volume>,
    pub process: Option<Process>,
    /// Nobody will start it again until this is cleared.
    pub held_down: bool,
    /// A bit was flipped on it, so it may report damage.
    pub corrupted: bool,
    /// What its last process found wrong with the store.
    pub store_damage: Option<store::Error>,
    /// One of its processes was ready to vote, so the log may name its disk as a voter's at any time.
    pub has_been_voting: bool,
    /// Where its log began when that was last checked.
    pub checked_first: u64,
    /// The open files of the store that its last process has discarded, and the slot at which that was read.
    discarded: (Vec<Arc<dyn File>>, Option<u64>),
    /// What its last process had.
    last_log: Log,
    /// The members that its configuration names.
    contacts: Members,
    starts: u64,
}

impl Host {
    /// A machine with empty disks.
    pub fn new(id: MemberId, contacts: Members) -> Self {
        let disks = Disks::default();
        Self {
            id,
            disks,
            anchors: SimDisk::new(),
            boot: 0,
            volume: None,
            process: None,
            held_down: false,
            corrupted: false,
            store_damage: None,
            has_been_voting: false,
            checked_first: 1,
            discarded: Default::default(),
            last_log: Log::default(),
            contacts,
            starts: 0,
        }
    }

    /// A founder's machine, as `init` leaves it.
    pub fn founder(env: &Env, id: MemberId, disk: DiskId, genesis: &Checkpoint) -> Self {
        let host = Self {
            volume: env.plan.disk_bytes(id).map(Volume::new),
            ..Self::new(id, genesis.members().clone())
        };
        let [wal, store] = [&host.disks.wal, &host.disks.store].map(|it| Arc::new(it.clone()));
        driver::found(wal, u64::MAX, disk, store, env.plan.store, genesis, env.plan.mixes_releases);
        host
    }

    pub fn volume(&self) -> Option<Volume> {
        Some(self.volume.as_ref()?.holding([&self.disks.wal, &self.disks.store]))
    }

    /// The replica notices at once. A real one does so before its next write, or within 50 ms.
    pub fn set_foreign_bytes(&self, bytes: u64) {
        self.volume.as_ref().inspect(|volume| volume.set_foreign_bytes(bytes));
        self.process.as_ref().inspect(|process| process.store.budget().measure());
    }

    fn mount(&self, folder: &SimDisk) -> Arc<dyn Disk> {
        self.volume().map_or_else(|| Arc::new(folder.clone()) as _, |volume| volume.mount(folder))
    }

    /// Runs `work`, in which a write that does not fit on the volume fails.
    fn without_budget<T>(&self, work: impl FnOnce() -> T) -> T {
        match self.volume() {
            Some(volume) => volume.refusing(work),
            None => work(),
        }
    }

    /// Such a write reads back well until the next reboot, which a run may not have.
    pub fn check_no_write_is_lost(&self) {
        let has_lost_one = self.disks.wal.has_lost_a_write() || self.disks.store.has_lost_a_write();
        assert!(!has_lost_one, "replica {} has written over bytes whose sync had failed", self.id);
    }

    /// Recovers both disks as the server does, replacing whatever is damaged, and starts a process.
    pub fn start(&mut self, env: &mut Env, reference: &Reference) -> Result<(), Exit> {
        let (mut held, read_at) = std::mem::take(&mut self.discarded);
        // The server tries again with one file fewer for as long as a start finds the disk full.
        while self.volume().is_some_and(|volume| volume.free_bytes() < START_BYTES) && held.pop().is_some() {}
        let segment_bytes = env.plan.wal_segment_bytes;
        let open_wal = || self.without_budget(|| Wal::open(self.mount(&self.disks.wal), segment_bytes));
        let (mut wal, recovered) = match open_wal() {
            Err(OpenError::Damaged { file, problem }) => {
                assert!(self.corrupted, "replica {} takes a crash for damage: {file} {problem}", self.id);
                Wal::discard(&self.disks.wal)?;
                let opened = open_wal();
                env.note(self.id, "discards its WAL", format_args!("since {file} {problem}"));
                opened
            }
            opened => opened,
        }
        .map_err(|error| Exit::Disk(error.to_string()))?;
        let mut anchor = self.open_anchor(env, &wal)?;
        if wal.settle()? {
            anchor.handle_synced(wal.end())?;
        }

        let store = self.open_store(env)?;
        wal.pay_from(store.budget());
        match self.volume() {
            Some(volume) => volume.watch(&store),
            // It never fills, but the replicas must still give each other credit.
            None => store.budget().watch(Box::new(|| Some(1 << 40)), 0),
        }
        store.budget().hold(held);
        reference.check_store(&store)?;
        let checkpoint = Checkpoint::decode(&store.head().checkpoint).expect("a checkpoint decodes");
        env.note(
            self.id,
            "starts",
            format_args!(
                "at slot {} with {} records, {:?}",
                checkpoint.slot(),
                recovered.records.len(),
                anchor.verdict()
            ),
        );
        let mut wal_contents = WalContents::default();
        wal_contents.add(recovered.first_record, &recovered.records);
        let mut start = Start {
            me: self.id,
            keyring: Arc::new(SimulatedKeyring(self.id)),
            settings: env.plan.settings.clone(),
            seed: env.rng.random(),
            checkpoint,
            first_record: recovered.first_record,
            records: recovered.records,
            disk: anchor.verdict(),
        };
        witness::check_start_without_space(start.clone());
        // A server gets only the first part of a long WAL at once.
        start.records.truncate(start.records.len() / 2);
        let remembered = Findings { discarded_slot: read_at, ..Findings::default() };
        let mut driver = Driver::start(env.plan.age_at(env.now), start, (wal, anchor, store), remembered)?;
        if let Some(stand_in) = strategies::draw(env, self.id) {
            driver.replica.consensus_mut().set_stand_in(stand_in);
        }
        if (self.id.0 + self.starts as u32).is_multiple_of(2) {
            driver.replica.scatter_always();
        }
        self.starts += 1;
        let process = Process::new(env, ProcessId { host: self.id, start: self.starts }, driver);
        self.process.insert(process).wal_contents = wal_contents;
        Ok(())
    }

    fn open_store(&mut self, env: &mut Env) -> Result<Store, store::Error> {
        let disk = self.mount(&self.disks.store);
        if self.store_damage.is_none() {
            match Store::open(disk.clone(), env.plan.store) {
                Err(store::Error::Missing) => {}
                opened => return opened,
            }
        }
        env.note(self.id, "makes an empty store", format_args!(""));
        let (limits, unknown) = (env.plan.store, Checkpoint::unknown(self.contacts.clone()).encode());
        let create = || match &self.store_damage {
            Some(damage) => Store::replace_damaged(disk, limits, damage, 0, unknown),
            None => Store::create(disk, limits, 0, unknown),
        };
        let store = self.without_budget(create)?;
        self.store_damage = None;
        Ok(store)
    }

    fn anchor_place(&self) -> AnchorPlace {
        driver::anchor_place(Arc::new(self.anchors.clone()), self.boot)
    }

    fn open_anchor(&self, env: &mut Env, wal: &Wal) -> std::io::Result<Anchor> {
        // The note and the tag have no budget, so a full volume refuses them as a real one would.
        let mount =
            |part| self.volume().map_or_else(|| self.mount(part), |volume| volume.mount_refusing(part));
        let (folder, store) = (mount(&self.disks.wal), mount(&self.disks.store));
        Anchor::open(self.anchor_place(), folder, Some(store), wal.end(), env.rng.random())
    }

    /// Boots another machine, or an image of this one, with these anchors.
    pub fn replace_machine(&mut self, anchors: SimDisk) {
        (self.anchors, self.boot) = (anchors, self.boot + 1);
    }

    /// What `quorumline vouch` does to a stopped replica's folder. The clock is set to just after 1970, since
    /// the checks visit every position. In every other run the moves count as losses.
    pub fn vouch(&self, env: &mut Env) {
        let is_lossy = env.plan.seed % 2 == 1;
        [&self.disks.wal, &self.disks.store].into_iter().for_each(SimDisk::heal);
        let (mut wal, _) =
            Wal::open(self.mount(&self.disks.wal), env.plan.wal_segment_bytes).expect("its WAL is sound");
        let mut anchor = self.open_anchor(env, &wal).expect("its disk works");
        wal.append(&[vouch_record(env.rng.random_range(0..1_000), is_lossy)]).expect("its disk works");
        anchor.handle_synced(wal.end()).expect("its disk works");
    }

    pub fn log(&self) -> Log {
        self.process.as_ref().map_or_else(|| self.last_log.clone(), Process::log)
    }

    /// Until the next start shows otherwise, its store counts as empty.
    /// Unlike the loss of a store, this excuses no hole in the log.
    pub fn discard_store(&mut self, read_at: Option<u64>) {
        let store = std::mem::take(&mut self.disks.store);
        let files =
            Vec::from_iter(store.list().into_iter().flatten().filter_map(|name| store.open(&name).ok()));
        self.volume.iter().for_each(|volume| volume.handle_removed(&files));
        self.discarded = (files, read_at);
        self.forget_log();
    }

    pub fn forget_log(&mut self) {
        self.last_log = Log::default();
    }

    pub fn stop(&mut self, env: &mut Env, how: Stop) {
        self.check_no_write_is_lost();
        self.last_log = self.log();
        if let Some(process) = &mut self.process {
            process.die_at_work(env, &self.disks);
        }
        let Disks { wal, store } = &self.disks;
        self.disks = match how {
            Stop::Kill => self.disks.copy(),
            Stop::PowerLoss => Disks {
                wal: wal.after_power_loss(env.rng.random()),
                store: store.after_power_loss(env.rng.random()),
            },
        };
        match how {
            Stop::Kill => self.anchors = self.anchors.copy(),
            Stop::PowerLoss => self.replace_machine(self.anchors.after_power_loss(env.rng.random())),
        }
        // Only now, so that no destructor gets to tidy the disk.
        self.process = None;
    }
}
