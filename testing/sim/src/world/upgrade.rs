//! An upgrade amid the faults: replicas of this release and of the made-up next one, side by side.
//!
//! The cluster begins at the oldest supported version, and is raised twice: to this release's own, and then to the next.
//! During the chaos an operator restarts replicas with the other release, mostly the newer one, and keeps asking for a
//! raise. The operator is careless, and may roll a replica back while a raise is under way. What is checked:
//!
//! - Until the log has a raise, an old replica can read all that it is sent, and all that a new one left on its disk.
//! - Only a raise stops an old replica, and the new release then goes on from the same disks.
//! - A mixed cluster keeps every other promise, and can always finish its upgrade.

use std::time::Duration;

use quorumline_replica::consensus::MemberId;
use quorumline_version::ClusterVersion;
use quorumline_version::rehearsal::NEXT;
use rand::RngExt;

use super::World;
use crate::clients::submit;
use crate::event::Event;
use crate::host::Stop;
use crate::pick::Pick;
use crate::plan::Shape;

impl World {
    /// Does what the servers' background tasks and the operator would do by now.
    pub(super) fn tend_upgrade(&mut self) {
        for id in Vec::from_iter(self.hosts.keys().copied()) {
            self.advertise_or_raise(id);
        }
        if self.env.now < self.upgrade.next_restart_at {
            return;
        }
        self.upgrade.next_restart_at =
            self.env.now + self.env.up_to(self.env.plan.chaos / self.env.plan.replicas / 2);
        if self.chaotic && !self.is_raised() && self.env.rng.random_ratio(1, 5) {
            self.roll_one_back();
        } else if self.chaotic || self.is_raised() {
            self.upgrade_one();
        }
    }

    fn is_raised(&self) -> bool {
        self.env.cluster_version == NEXT
    }

    fn advertise_or_raise(&mut self, id: MemberId) {
        let Some(process) = self.hosts.get_mut(&id).and_then(|host| host.process.as_mut()) else { return };
        let latest = self.upgrade.submitted.get(&id);
        if process.is_busy(&self.env)
            || latest.is_some_and(|(by, end)| *by == process.id && process.answered() < *end)
        {
            return;
        }
        let release = self.upgrade.play(id);
        let (versions, status) = (process.store.versions(), process.replica.status());
        let advertisement = quorumline_replica::advertisement(&versions, status);
        let is_raise = advertisement.is_none();
        let to = if versions.cluster < ClusterVersion::NEWEST { ClusterVersion::NEWEST } else { NEXT };
        // Every member supports this release's own version from the start. Wait, so that the version before it meets faults too.
        let has_waited = 2 * self.upgrade.upgraded.len() > self.env.plan.replicas as usize;
        let is_due = versions.cluster < to && (to == NEXT || has_waited);
        let raise =
            || quorumline_replica::raise(&versions, status, (to, 0), |_| None).ok().filter(|_| is_due);
        let Some(command) = advertisement.or_else(raise) else {
            return;
        };
        self.env.note(
            id,
            if is_raise { "asks for a raise" } else { "advertises its release" },
            format_args!(""),
        );
        submit(&mut self.env, &mut self.reference, process, command);
        self.upgrade.submitted.insert(id, (process.id, process.next_ticket()));
        drop(release);
        if is_raise && !self.is_raised() && self.env.rng.random_ratio(1, 4) {
            self.roll_one_back();
        }
    }

    fn upgrade_one(&mut self) {
        let old = self.hosts.keys().copied().filter(|id| !self.upgrade.upgraded.contains(id));
        if let Some(id) = self.env.rng.pick_from(old) {
            self.restart(id, "is upgraded");
            self.upgrade.upgraded.insert(id);
        }
    }

    fn roll_one_back(&mut self) {
        if let Some(id) = self.env.rng.pick_from(self.upgrade.upgraded.iter().copied()) {
            self.restart(id, "returns to the old release");
            self.upgrade.upgraded.remove(&id);
        }
    }

    fn restart(&mut self, id: MemberId, why: &'static str) {
        self.env.note(id, why, format_args!(""));
        if self.process(id).is_some() {
            self.stop(id, Stop::Kill);
            self.env.schedule(Duration::ZERO, Event::Start(id));
        }
    }

    /// After a raise the old release may refuse to start, so the operator installs the new one first.
    pub(super) fn install_before_start(&mut self, id: MemberId) {
        if self.is_raised() {
            self.upgrade.upgraded.insert(id);
        }
    }

    pub(super) fn handle_too_old(&mut self, id: MemberId) {
        let is_old = !self.upgrade.upgraded.contains(&id);
        assert!(self.is_raised() && is_old, "replica {id} finds its release too old, and it is not");
        self.env.note(id, "stops at a raise", format_args!(""));
    }

    /// The last phase, after the mixed cluster has been through all the others.
    pub(super) fn finish_upgrade(&mut self) {
        let what = if self.is_raised() { "is raised amid faults" } else { "is raised after the faults" };
        self.env.note(MemberId(0), what, format_args!(""));
        self.start_load();
        self.wait_until("the cluster version is raised", |world| {
            world.upgrade_one();
            world.heal(&Vec::from_iter(world.hosts.keys().copied()), Shape::Mesh);
            world.is_raised() && world.upgrade.upgraded.len() == world.hosts.len()
        });
        self.loaded = false;
        self.run_everyone();
    }
}
