//! What a replica puts in the log about releases: its own, and an operator's raise of the cluster version.

use std::fmt;

use quorumline_state::{Command, Release, VersionCommand, Versions};
use quorumline_version::ClusterVersion;

use crate::consensus::MemberId;
use crate::status::ReplicaStatus;

/// The command to submit, if the log does not name the release that this replica runs.
pub fn advertisement(versions: &Versions, status: &ReplicaStatus) -> Option<Command> {
    let (member, release) = (status.me.0, Release::running());
    // A store that is behind may only have yet to apply our last advertisement.
    let is_due = status.is_serving() && versions.releases.get(&member) != Some(&release);
    is_due.then(|| Command::Version(VersionCommand::Advertise { member, release, members: ids(status) }))
}

/// The command that raises the cluster version, if every member runs a release that supports `to`.
///
/// A member that was rolled back a moment ago has yet to say so in the log. So each must also be up, and `linked_at`
/// gives the newest cluster version that our latest connection to it allows, if there is one.
pub fn raise(
    versions: &Versions,
    status: &ReplicaStatus,
    to: ClusterVersion,
    linked_at: impl Fn(MemberId) -> Option<ClusterVersion>,
) -> Result<Command, RaiseRefused> {
    let ours = Release::running();
    let is_heard = |id| status.consensus.peers.iter().any(|peer| peer.id == id && !peer.late);
    // A connection allows no more than our own release does.
    let is_linked_lower = |id| linked_at(id).is_some_and(|version| version < to.min(ours.supports.newest));
    let obstacle = |id: MemberId| match versions.releases.get(&id.0) {
        _ if id == status.me && !ours.supports.contains(to) => Some(Obstacle::Runs(ours.clone())),
        Some(release) if !release.supports.contains(to) => Some(Obstacle::Runs(release.clone())),
        _ if id != status.me && !is_heard(id) => Some(Obstacle::Silent),
        Some(_) if !is_linked_lower(id) => None,
        _ => Some(Obstacle::Unadvertised),
    };
    let members = status.members.list.iter();
    let members: Vec<_> =
        members.filter_map(|member| Some((member.name.clone(), obstacle(member.id)?))).collect();
    match members.is_empty() {
        true => Ok(Command::Version(VersionCommand::Raise { to, members: ids(status) })),
        false => Err(RaiseRefused { to, members }),
    }
}

fn ids(status: &ReplicaStatus) -> Vec<u32> {
    status.members.list.iter().map(|member| member.id.0).collect()
}

/// The members that stand in the way of a raise, by name.
#[derive(Debug)]
pub struct RaiseRefused {
    to: ClusterVersion,
    members: Vec<(String, Obstacle)>,
}

#[derive(Debug)]
enum Obstacle {
    Runs(Release),
    Silent,
    Unadvertised,
}

impl fmt::Display for RaiseRefused {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "not raised: every member must be up, and support cluster version {}", self.to)?;
        self.members.iter().try_for_each(|(member, obstacle)| match obstacle {
            Obstacle::Runs(Release { name, supports }) => {
                write!(f, "; {member} runs {name}, which supports {supports}")
            }
            Obstacle::Silent => write!(f, "; {member} is silent"),
            Obstacle::Unadvertised => write!(f, "; {member} has yet to say which release it runs"),
        })
    }
}
