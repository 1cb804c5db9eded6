//! An operator's commands on the members, the retention and the cluster version, as steps without I/O.
//!
//! Such a command can be late at two places: on its way to a replica, and in that replica's lane. It may also run at several
//! replicas at once. So each names what the operator saw when it began, and all follow the same rules:
//!
//! - It is over once any operator's command on its subject has been applied since. It has succeeded if its goal is met then.
//! - It never ends before that. One that changes nothing, or is refused as unsafe, writes a change that changes nothing. So it
//!   voids every earlier command, wherever that waits.
//!
//! The caller takes a fresh status after a barrier, carries out the [`Step`], and asks again until the command has ended.

use std::time::Duration;

use quorumline_state::{Command, LogRetentionCommand};
use quorumline_store::Store;
use quorumline_version::ClusterVersion;

use crate::consensus::{ChangeRefused, Member, MemberId, Members};
use crate::limits::{REMOVAL_SPARE_BYTES_MIN, RETENTION_CHECK_LIFETIME};
use crate::status::ReplicaStatus;
use crate::{retention, versions};

const OVERTAKEN: &str = "not changed: another operator's command came first, and has called this one off. Look at `quorumline \
    status`, and repeat this command if you still want it";

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    /// Submit this, and ask again once it is answered.
    Submit(Command),
    /// Propose these members after the present ones, and ask again once the version has risen.
    Propose(Vec<Member>),
    /// [Call off](crate::Input::CallOffChanges) the commands up to the present members, and ask again once the version has risen.
    CallOff,
    /// Ask again in a moment.
    Wait,
    Done(Result<(), String>),
}

/// How far a command has come that the version of the members guards.
#[derive(Debug)]
pub struct Attempt {
    /// The version of the members when the operator began.
    since: u64,
    /// An obstacle may pass until then, so that one late heartbeat or a short backfill does not fail the command.
    refuse_at: Duration,
    refusal: Option<String>,
    is_refused: bool,
}

impl Attempt {
    pub fn new(since: u64, refuse_at: Duration) -> Self {
        Self { since, refuse_at, refusal: None, is_refused: false }
    }

    /// `wanted` is the list that meets the operator's request, or `None` if the present one does.
    pub fn change_members(
        &mut self,
        status: &ReplicaStatus,
        wanted: Result<Option<Vec<Member>>, String>,
        is_leaver_lost: bool,
    ) -> Step {
        if let Ok(Some(list)) = &wanted
            && let Err(why) = check_space(status, Members { version: 0, list: list.clone() }, is_leaver_lost)
        {
            self.refuse(why, true);
        }
        match wanted {
            Ok(None) if self.is_over(status) => Step::Done(Ok(())),
            Ok(Some(_)) if self.is_over(status) => self.failure(),
            Ok(Some(list)) if !self.is_refused => Step::Propose(list),
            Ok(_) => Step::CallOff,
            Err(invalid) if self.is_over(status) => Step::Done(Err(invalid)),
            Err(_) => Step::CallOff,
        }
    }

    /// Takes the verdict on a [`Step::Propose`] that was not proposed. Ask again in a moment.
    pub fn handle_refusal(&mut self, status: &ReplicaStatus, refusal: ChangeRefused) {
        match refusal {
            ChangeRefused::Stale { .. } => {}
            ChangeRefused::TooMany | ChangeRefused::Reused { .. } => self.refuse(refusal.to_string(), true),
            _ => self.refuse(refusal.to_string(), status.as_of >= self.refuse_at),
        }
    }

    /// See [`versions::raise`] for `linked_at`.
    pub fn raise_version(
        &mut self,
        store: &Store,
        status: &ReplicaStatus,
        to: ClusterVersion,
        linked_at: impl Fn(MemberId) -> Option<ClusterVersion>,
    ) -> Step {
        let versions = store.versions();
        let present = versions.cluster;
        if present > to {
            self.refuse(format!("the cluster version is {present}, and cannot be lowered"), true);
        }
        let result = || if present == to { Step::Done(Ok(())) } else { self.failure() };
        if present >= to && present == quorumline_version::supported().newest {
            // There is no later version that an earlier command could be raising to.
            return result();
        }
        if self.is_over(status) {
            return versions::withdrawal(&versions, status, self.since).map_or_else(result, Step::Submit);
        }
        if present == to || self.is_refused {
            return Step::CallOff;
        }
        versions::raise(&versions, status, (to, self.since), linked_at).map(Step::Submit).unwrap_or_else(
            |refusal| {
                self.refuse(refusal.to_string(), status.as_of >= self.refuse_at);
                Step::Wait
            },
        )
    }

    /// A version that the members have yet to reach is another cluster's.
    fn is_over(&self, status: &ReplicaStatus) -> bool {
        status.consensus.commanded_version > self.since || status.members.version < self.since
    }

    fn refuse(&mut self, why: String, is_final: bool) {
        (self.refusal, self.is_refused) = (Some(why), is_final);
    }

    fn failure(&self) -> Step {
        Step::Done(Err(self.refusal.clone().unwrap_or_else(|| OVERTAKEN.into())))
    }
}

/// Refuses to remove a voter if the disks of the `next` members could not take appends, or hold the log, and the present ones can.
fn check_space(status: &ReplicaStatus, next: Members, is_leaver_lost: bool) -> Result<(), String> {
    if next.voters().count() >= status.members.voters().count() {
        return Ok(());
    }
    let is_heard =
        |id| id == status.me || status.consensus.peers.iter().any(|peer| peer.id == id && !peer.late);
    let is_full = |id| {
        status.space.logs.iter().any(|log| log.member == id && log.spare_bytes < REMOVAL_SPARE_BYTES_MIN)
    };
    let split = |members: &Members| -> (Vec<_>, Vec<_>) {
        members.voters().map(|(id, _)| id).filter(|id| is_heard(*id)).partition(|id| is_full(*id))
    };
    let ((full, roomy), has_room) = (split(&next), split(&status.members).1.len() >= status.members.quorum());
    if has_room && (roomy.len() + 1..=roomy.len() + full.len()).contains(&next.quorum()) {
        let names = Vec::from_iter(full.iter().map(|id| status.name_of(*id))).join(", ");
        return Err(format!(
            "every majority would need a nearly full disk ({names}), so writes would get DISK_FULL: free some space first"
        ));
    }
    let is_gone =
        is_leaver_lost && !status.members.voters().any(|(id, _)| next.get(id).is_none() && is_heard(id));
    match retention::shortfall(status, &next).filter(|_| !is_gone) {
        Some((held, fitting)) => Err(format!(
            "a majority of the remaining voters' disks can hold only {fitting} of the log's {held} bytes: enlarge them, add the new \
             member first, or give the oldest entries up with `set-retention`. If the leaver's disk is lost for good, add `--lost`"
        )),
        None => Ok(()),
    }
}

/// A change of the retention.
#[derive(Clone, Copy, Debug)]
pub struct SetRetention {
    bytes: u64,
    accepts_loss: bool,
    /// How often the retention had been set when the operator began.
    since: u64,
    /// It doubles with each attempt, so that the change lands on any network.
    lifetime: Duration,
}

impl SetRetention {
    pub fn new(bytes: u64, accepts_loss: bool, since: u64) -> Self {
        Self { bytes, accepts_loss, since, lifetime: RETENTION_CHECK_LIFETIME }
    }

    pub fn step(&mut self, store: &Store, status: &ReplicaStatus) -> Step {
        let (Self { bytes, since: changes, .. }, present, own) =
            (*self, store.log_retention(), store.status());
        let own_bytes = own.kept_bytes + own.unwritten_bytes;
        let given_up = retention::bytes_given_up(status, own_bytes, store.wanted_retention(), bytes);
        let refusal = (given_up > 0 && !self.accepts_loss).then(|| {
            format!(
                "not changed: a retention of {bytes} bytes would trim about {given_up} bytes of the oldest entries for good. \
                 Each key's latest entry would stay. To go ahead, add --accept-data-loss"
            )
        });
        let new = Some(bytes).filter(|_| refusal.is_none());
        let command = match new.or(present.settled()) {
            _ if present.changes() != changes => None,
            _ if store.versions().cluster >= ClusterVersion::V5 => {
                let time_ms = store.with_machine(|machine| machine.revisions().time_ms).unwrap_or(0);
                let by_ms = time_ms.saturating_add(self.lifetime.as_millis() as u64);
                self.lifetime = self.lifetime.saturating_mul(2).min(Duration::from_secs(86_400));
                Some(LogRetentionCommand::SetBy { bytes: new, changes, by_ms })
            }
            bytes => bytes.map(|bytes| LogRetentionCommand::Set { bytes, changes }),
        };
        match command {
            Some(command) => Step::Submit(Command::LogRetention(command)),
            None if present.settled() == Some(bytes) => Step::Done(Ok(())),
            None => Step::Done(Err(refusal.unwrap_or_else(|| OVERTAKEN.into()))),
        }
    }
}
