//! The faults. Whatever loses data first asks the [`Promise`](crate::promise::Promise).

use std::time::Duration;

use quorumline_disk::{self as disk, Disk, SimDisk};
use quorumline_replica::AnchorPlace;
use quorumline_replica::consensus::{ChangeRefused, ChangeTerms, DiskId, MemberId};
use rand::RngExt;

use crate::disks::Disks;
use crate::host::Stop;
use crate::pick::Pick;
use crate::plan::{Fault, MOMENTS};
use crate::promise::Backup;
use crate::world::{World, member};

/// The nemesis adds no member beyond this, or the cluster's first size.
const MEMBERS_MAX: usize = 7;

impl World {
    /// Strikes now, or lies in wait.
    pub fn plot(&mut self) {
        if self.env.plan.faults.is_empty() {
            return;
        }
        if self.env.rng.random_bool(self.env.plan.ambush_share) {
            let moment = self.env.rng.pick(&MOMENTS);
            if self.env.ambushes.insert(moment) {
                return;
            }
        }
        if let Some(id) = self.victim() {
            self.strike(id);
        }
    }

    /// What the victim has just learnt is kept from some of the others, or from all.
    pub fn ambush(&mut self, id: MemberId) {
        let share = self.env.rng.pick(&[0.0, 0.5, 1.0, 1.0]);
        let others = self.some(share);
        self.env.intercept(id, &others);
        if self.env.plan.faults.contains(&Fault::Crash) && self.env.rng.random_ratio(1, 3) {
            self.crash(id);
        } else {
            self.strike(id);
        }
    }

    fn strike(&mut self, id: MemberId) {
        let Some(fault) = self.env.rng.pick_from(self.env.plan.faults.iter().copied()) else { return };
        let until = self.env.now + self.env.a_while();
        match fault {
            Fault::Crash => self.crash(id),
            Fault::Blackout => {
                let share = self.env.rng.pick(&[0.5, 1.0]);
                self.some(share).into_iter().for_each(|id| self.crash(id));
            }
            Fault::Cut | Fault::Spike => self.spoil_links(id, fault, until),
            Fault::Partition => self.partition(id, until),
            Fault::Pause | Fault::SlowDisk => self.stall(id, fault, until),
            Fault::DiskError => self.fail_disk(id),
            Fault::Wipe => self.wipe(id),
            Fault::Rollback => self.roll_back(id),
            Fault::MoveVolume => self.move_volume(id),
            Fault::MoveMajority => self.move_majority(),
            Fault::Corrupt => self.corrupt(id),
            Fault::Members => self.change_members(id),
            Fault::Crowd => self.crowd(id),
        }
    }

    /// A running replica: often the one that it thinks is the first proposer.
    fn victim(&mut self) -> Option<MemberId> {
        let process = self.env.rng.pick_from(self.hosts.values().filter_map(|host| host.process.as_ref()))?;
        let first =
            process.status(&self.env).order.first().copied().filter(|first| self.process(*first).is_some());
        Some(first.filter(|_| self.env.rng.random_ratio(1, 3)).unwrap_or(process.id.host))
    }

    fn some(&mut self, share: f64) -> Vec<MemberId> {
        self.hosts.keys().copied().filter(|_| self.env.rng.random_bool(share)).collect()
    }

    fn crash(&mut self, id: MemberId) {
        if self.process(id).is_some() {
            let how = self.env.rng.pick(&[Stop::Kill, Stop::PowerLoss, Stop::PowerLoss]);
            self.env.note(id, "crashes", format_args!("by {how:?}"));
            self.stop(id, how);
        }
    }

    fn spoil_links(&mut self, id: MemberId, fault: Fault, until: Duration) {
        let share = self.env.rng.pick(&[0.4, 1.0]);
        let (others, spike) = (self.some(share), self.env.a_while());
        let (outward, inward) = self.env.rng.pick(&[(true, false), (false, true), (true, true)]);
        let what = if fault == Fault::Cut { "has links cut" } else { "has slow links" };
        self.env.note(id, what, format_args!("with {others:?} (out {outward}, in {inward}) until {until:?}"));
        let links =
            others.iter().flat_map(|&other| [outward.then_some((id, other)), inward.then_some((other, id))]);
        for (from, to) in links.flatten() {
            let link = self.env.network.link(from, to);
            match fault {
                Fault::Cut => link.cut_until = until,
                _ => (link.spike, link.spike_until) = (spike, until),
            }
        }
    }

    fn partition(&mut self, id: MemberId, until: Duration) {
        let side = self.some(0.5);
        self.env.note(id, "sees a partition", format_args!("around {side:?} until {until:?}"));
        for &outside in self.hosts.keys().filter(|id| !side.contains(id)) {
            for &inside in &side {
                self.env.network.link(inside, outside).cut_until = until;
                self.env.network.link(outside, inside).cut_until = until;
            }
        }
    }

    fn stall(&mut self, id: MemberId, fault: Fault, until: Duration) {
        let Some(process) = self.hosts.get_mut(&id).and_then(|host| host.process.as_mut()) else { return };
        let (what, stalled_until) = match fault {
            Fault::Pause => ("pauses", &mut process.paused_until),
            _ if self.env.rng.random() => ("has a stalled WAL", &mut process.wal_stalled_until),
            _ => ("has a stalled store", &mut process.store_stalled_until),
        };
        *stalled_until = until;
        self.env.note(id, what, format_args!("until {until:?}"));
    }

    fn fail_disk(&mut self, id: MemberId) {
        let fault = self.env.rng.pick(&[disk::Fault::Dead, disk::Fault::Full, disk::Fault::SyncFails]);
        let Disks { wal, store } = &self.hosts[&id].disks;
        self.env.rng.pick(&[wal, store]).fail_after(self.env.rng.random_range(0..20), fault);
        self.env.note(id, "has a failing disk", format_args!("{fault:?}"));
        if fault == disk::Fault::Full {
            self.env.note(id, "has a disk that fills up unseen", format_args!(""));
        }
    }

    /// Thin volumes that share a full pool all fail at once.
    pub fn fail_syncs(&mut self) {
        let share = self.env.rng.pick(&[0.0, 0.5, 1.0]);
        for id in self.some(share).into_iter().chain(self.victim()) {
            let Disks { wal, store, .. } = &self.hosts[&id].disks;
            let disk = self.env.rng.pick(&[wal, store]);
            disk.fail_after(self.env.rng.random_range(0..8), disk::Fault::SyncFails);
            self.env.note(id, "has a disk that fails its syncs", format_args!(""));
        }
    }

    pub fn wipe(&mut self, id: MemberId) {
        if self.promise.covers_loss(&self.reference, id, None) {
            let disk = self.process(id).and_then(|process| process.voting_disk(&self.env));
            self.replace_disks(id, "is wiped", Disks::default(), disk);
        }
    }

    /// Rolls back some replica whose backup is old enough, or else takes a backup of this one.
    fn roll_back(&mut self, id: MemberId) {
        let is_covered = |id: &MemberId| {
            let votes = self.process(*id).and_then(|process| process.status(&self.env).votes);
            self.promise.backups.get(id).is_some_and(|backup| {
                votes > Some(backup.votes)
                    && self.promise.covers_loss(&self.reference, *id, Some(backup.slot))
            })
        };
        let covered: Vec<_> = self.hosts.keys().copied().filter(is_covered).collect();
        if let Some(id) = self.env.rng.pick_from(covered) {
            let Backup { disks, anchors, disk, slot, .. } =
                self.promise.backups.remove(&id).expect("it is covered");
            let how = self.env.rng.pick(&[Stop::Kill, Stop::PowerLoss]);
            self.stop(id, how);
            if self.env.plan.restores_images() && self.env.rng.random_ratio(7, 8) {
                self.replace_disks(id, "is restored from an image", disks, None);
                self.hosts.get_mut(&id).expect("a victim exists").replace_machine(anchors);
                self.witness.may_rename.insert(disk);
            } else {
                let what =
                    if how == Stop::Kill { "is rolled back" } else { "is rolled back after a power loss" };
                self.replace_disks(id, what, disks, Some(disk));
            }
            self.promise.losses.entry(id).and_modify(|loss| loss.back_at = Some(slot));
            return;
        }
        let host = self.hosts.get_mut(&id).expect("a victim exists");
        if let Some(process) = host.process.as_mut().filter(|_| self.promise.is_whole(id))
            && let Some(votes) = process.status(&self.env).votes
            && let Some(disk) = process.voting_disk(&self.env)
            && !self.promise.backups.contains_key(&id)
            // A restored machine may learn of it at any later time, so only a fixed minority is restored.
            && (!self.env.plan.restores_images() || 2 * id.0 < self.env.plan.replicas)
        {
            self.env.note(id, "is backed up", format_args!("at {votes} votes"));
            self.promise.backups.insert(
                id,
                Backup {
                    disks: host.disks.copy(),
                    anchors: host.anchors.copy(),
                    votes,
                    slot: process.store.status().durable_slot,
                    disk,
                },
            );
        }
    }

    fn replace_disks(&mut self, id: MemberId, what: &'static str, new: Disks, disk: Option<DiskId>) {
        let (wal, store) = self.env.rng.pick(&[(true, true), (true, true), (true, false), (false, true)]);
        self.env.note(id, what, format_args!("(WAL {wal}, store {store})"));
        self.stop(id, Stop::Kill);
        let disks = &mut self.hosts.get_mut(&id).expect("a victim exists").disks;
        if wal {
            disks.wal = new.wal;
            self.witness.forgetful.extend(disk);
            self.witness.handle_tampered_wal(id);
        }
        if store {
            // A store from before a reboot has another tag than the WAL's note.
            let is_tagged = new.store.list().is_ok_and(|names| !names.is_empty());
            self.witness.may_rename.extend(disk.filter(|_| is_tagged));
            disks.store = new.store;
            self.lose_store(id);
        }
        self.promise.handle_loss(&self.reference, id, None);
    }

    fn corrupt(&mut self, id: MemberId) {
        if !self.promise.covers_loss(&self.reference, id, None) || !self.promise.is_whole(id) {
            return;
        }
        let in_wal = self.env.rng.random();
        if in_wal {
            // Only a start reads the WAL.
            let how = self.env.rng.pick(&[Stop::Kill, Stop::PowerLoss]);
            self.stop(id, how);
            self.witness.handle_tampered_wal(id);
        }
        let host = self.hosts.get_mut(&id).expect("a victim exists");
        let disk: &SimDisk = if in_wal { &host.disks.wal } else { &host.disks.store };
        let mut names = disk.list().expect("listing works");
        // The tag is empty.
        names.retain(|name| in_wal || !name.starts_with(AnchorPlace::TAG_PREFIX));
        let Some(name) = self.env.rng.pick_from(names) else { return };
        let size = disk.open(&name).and_then(|file| file.size()).expect("a listed file opens");
        let bit = self.env.rng.random_range(0..=size * 8);
        disk.flip_bit(&name, bit);
        host.corrupted = true;
        self.env.note(id, "is corrupted", format_args!("in {name}, bit {bit}"));
        self.promise.handle_loss(&self.reference, id, (!in_wal).then_some(name));
    }

    fn change_members(&mut self, id: MemberId) {
        let Some(process) = self.hosts.get_mut(&id).and_then(|host| host.process.as_mut()) else { return };
        let (version, mut list) = (process.replica.members().version, process.replica.members().list.clone());
        let (removes, adds) = self.env.rng.pick(&[(true, false), (false, true), (true, true)]);
        if removes {
            list.remove(self.env.rng.random_range(0..list.len()));
        }
        if adds && list.len() < MEMBERS_MAX.max(self.env.plan.replicas as usize) {
            list.push(member(process.replica.consensus().next_member_id()));
        }
        if !self.promise.keeps_majority(&list, None) {
            return;
        }
        let now = process.clock(&self.env);
        let mut ask = |is_leaver_lost| {
            let terms = ChangeTerms { is_leaver_lost, ..ChangeTerms::default() };
            process.change_members(now, version, list.clone(), terms)
        };
        // This operator calls a silent member lost when asked, whether or not it is.
        let (verdict, is_given_up) = match ask(false) {
            Err(ChangeRefused::NeededButSilent { .. }) => (ask(true), true),
            verdict => (verdict, false),
        };
        if verdict.is_ok() {
            let ids: Vec<_> = list.iter().map(|member| member.id.0).collect();
            self.env.note(id, "asks for other members", format_args!("{ids:?} after version {version}"));
            let members = process.replica.members().list.iter().map(|member| member.id);
            self.promise.given_up.extend(members.filter(|id| is_given_up && !ids.contains(&id.0)));
            self.promise.proposed.push((version, list));
        }
    }
}
