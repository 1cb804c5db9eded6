//! The second step of a migration: raising the cluster version through the log.

use quorumline_agreement::{Checkpoint, MemberId};
use quorumline_state::{Command, VersionCommand};
use quorumline_store::{Head, Store};
use quorumline_version::ClusterVersion;

/// Whether a replica's store holds a log that has yet to reach the oldest supported version.
pub fn awaits_raise(store: &Store) -> bool {
    store.versions().cluster < ClusterVersion::OLDEST && holds_a_log(&store.head())
}

/// False for the empty store of a replica that waits for its first catch-up. Such a store knows no cluster version.
pub(crate) fn holds_a_log(head: &Head) -> bool {
    Checkpoint::decode(&head.checkpoint).is_ok_and(|checkpoint| checkpoint.is_known())
}

/// The command that a migrated replica submits after it has advertised its release.
///
/// Unlike an operator's raise, it names no other member, since a minority may have lost its disks. A member that returns with
/// a release that is too old stops before it applies the raise.
pub fn raise(me: MemberId) -> Command {
    Command::Version(VersionCommand::Raise { to: ClusterVersion::OLDEST, members: vec![me.0] })
}
