//! What a replica puts in the log about releases: its own, and an operator's raise of the cluster version.

use std::fmt;
use std::ops::Range;

use quorumline_agreement::limits::MEMBERS_MAX;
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

/// The next command on the way to the cluster version `to`, if every member runs a release that supports it. The operator's command
/// began at the members' version `since`.
///
/// A raise is applied by the rules of the version before it, which give it no guard. But it is void unless all whom it lists have
/// advertised a release. So it also lists a made-up member, its *ticket*, which is advertised first. Any other advertisement
/// forgets that ticket.
///
/// A member that was rolled back a moment ago has yet to say so in the log. So each must also be up, and `linked_at`
/// gives the newest cluster version that our latest connection to it allows, if there is one.
pub fn raise(
    versions: &Versions,
    status: &ReplicaStatus,
    (to, since): (ClusterVersion, u64),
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
    if !members.is_empty() {
        return Err(RaiseRefused { to, members });
    }
    let place = status.members.list.iter().position(|member| member.id == status.me).unwrap_or(0);
    let ticket = tickets(since).start + place as u32;
    Ok(Command::Version(match versions.releases.contains_key(&ticket) {
        true => VersionCommand::Raise { to, members: [ids(status), vec![ticket]].concat() },
        false => {
            let members = ids(status).into_iter().chain(tickets(since)).collect();
            VersionCommand::Advertise { member: ticket, release: ours, members }
        }
    }))
}

/// The command that voids the raises of the commands that began up to the members' version `since`, if one has a ticket.
pub fn withdrawal(versions: &Versions, status: &ReplicaStatus, since: u64) -> Option<Command> {
    let (member, release, members) = (status.me.0, Release::running(), ids(status));
    let has_ticket = versions.releases.range(tickets(since).start..).next().is_some();
    has_ticket.then_some(Command::Version(VersionCommand::Advertise { member, release, members }))
}

/// One ID for each replica at which a command may run. They fall from the top of the range, while members' IDs rise from 1.
fn tickets(since: u64) -> Range<u32> {
    let end = u32::MAX - (since % (1 << 24)) as u32 * MEMBERS_MAX as u32;
    end - MEMBERS_MAX as u32..end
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
