//! Replicas that run on the disks of a clone of the cluster.

use std::collections::BTreeSet;

use quorumline_replica::consensus::{Doubt, MemberId};

use crate::env::Env;
use crate::process::Process;
use crate::reference::Reference;
use crate::witness::Witness;

/// The replicas that run on the twin's disks, and the log that they believe in.
pub struct Intruders {
    pub reference: Reference,
    pub ids: BTreeSet<MemberId>,
    /// Those whose applied log is a prefix of ours. Each may stop, or may pass as an old disk and take a new ID, so
    /// it is held to our log like any other replica.
    pub undiverged: BTreeSet<MemberId>,
    /// Those whose log is a prefix of ours at their start, and then goes on with the slots that their WAL has spilled. Each
    /// is held to the twin's log until it is verified, which it may be only with a log that is still ours.
    pub replaying: BTreeSet<MemberId>,
    /// Our own replicas that a twin's snapshot has put in doubt.
    pub accused: BTreeSet<MemberId>,
}

/// A whole disk is in doubt. Only a twin's snapshot may cause that, by showing votes that the disk made there alone.
pub fn handle_honest_doubt(
    intruders: &mut Option<Intruders>,
    witness: &mut Witness,
    env: &mut Env,
    process: &Process,
) {
    let (id, replica) = (process.id.host, process.replica.consensus());
    let is_excused = env.plan.has_clones() && replica.agreement().doubt().is_some_and(Doubt::is_old);
    let Some(intruders) = intruders.as_mut().filter(|_| is_excused) else {
        panic!("replica {id} doubts a whole disk");
    };
    if intruders.accused.insert(id) {
        env.note(id, "is accused by a twin's snapshot", format_args!(""));
        witness.forgetful.insert(replica.votes().disk);
    }
}

/// Whether this process still goes by a twin's WAL, which may have retired slots that only the twin has synced.
pub fn holds_twins_wal(intruders: &Option<Intruders>, process: &Process) -> bool {
    intruders.as_ref().is_some_and(|intruders| intruders.ids.contains(&process.id.host))
        && !process.replica.consensus().agreement().is_verified()
}
