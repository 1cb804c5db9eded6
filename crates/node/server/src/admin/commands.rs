//! Carries out an operator's [commands](quorumline_replica::commands) on the members, the retention and the cluster version.
//!
//! The consensus offers a compare-and-set on the whole list of members, which can lose to a returning replica that takes up its
//! vote. So a request is treated as a goal, and proposed afresh until the members meet it.
//!
//! The operator may destroy a removed member as soon as we answer. So every answer about the members, even to a request that
//! changes nothing, waits until a majority of the members that stay have the list on disk.

use std::sync::Arc;
use std::time::Duration;

use quorumline_api::{
    ChangeMembersRequest, Code, Error, MembersResponse, RaiseVersionRequest, SetRetentionRequest,
};
use quorumline_engine::{Handle, ReplicaStatus};
use quorumline_port::errors;
use quorumline_replica::commands::{Attempt, SetRetention, Step};
use quorumline_replica::consensus::{ChangeTerms, Member, MemberId, Members};
use quorumline_replica::limits::{STATUS_AGE_MAX, STATUS_AGE_MIN};
use quorumline_setup::check_new_addresses;
use quorumline_setup::config::Contact;
use quorumline_setup::limits::RETAINED_BYTES_MIN;
use quorumline_state::ClusterVersion;
use tokio::time::sleep;

use super::names::Names;
use crate::limits::CHANGE_REFUSAL_DELAY;
use crate::observe::describe_member;
use crate::versions;

pub struct Commands {
    engine: Handle,
    names: Arc<Names>,
}

impl Commands {
    pub fn new(engine: Handle, names: Arc<Names>) -> Self {
        Self { engine, names }
    }

    /// A status that was taken after the call. After a barrier, it shows every change that was acknowledged.
    pub async fn next_status(&self) -> Arc<ReplicaStatus> {
        let now = self.engine.now();
        self.status_when(|status| status.as_of > now).await
    }

    /// Call it after a commit, with the time that it took. Peers need about as long again to show that their disks work.
    pub async fn change_members(
        &self,
        request: &ChangeMembersRequest,
        barrier_time: Duration,
    ) -> Result<Arc<Members>, Error> {
        let mut status = self.next_status().await;
        self.names.note(&status.members).await;
        let since = request.members_version.unwrap_or(status.members.version);
        let mut attempt = Attempt::new(since, status.as_of + CHANGE_REFUSAL_DELAY + 2 * barrier_time);
        let terms =
            ChangeTerms { synced_after_slot: status.consensus.applied_slot, is_leaver_lost: request.lost };
        // The empty request is no command, and only waits.
        while *request != ChangeMembersRequest::default() {
            let wanted = next_list(&status.members, status.next_member_id, request).map_err(|it| it.message);
            status = match attempt.change_members(&status, wanted, request.lost) {
                Step::Done(result) => {
                    result.map_err(errors::invalid)?;
                    break;
                }
                Step::Propose(list) => {
                    let verdict = self.engine.change_members(status.members.version, list, terms).await;
                    match verdict.map_err(|busy| Error::new(Code::Busy, busy.to_string()))? {
                        Ok(()) => self.after_next_change(&status).await?,
                        Err(refusal) => {
                            attempt.handle_refusal(&status, refusal);
                            self.carry_out(Step::Wait, &status).await?
                        }
                    }
                }
                step => self.carry_out(step, &status).await?,
            };
        }
        Ok(self.as_member_when(|status| status.consensus.members_are_durable).await?.members.clone())
    }

    /// Call it after a barrier. It returns once this replica has applied the raise.
    pub async fn raise_version(&self, request: RaiseVersionRequest) -> Result<(), Error> {
        let (status, engine) = (self.next_status().await, &self.engine);
        let since = request.members_version.unwrap_or(status.members.version);
        let mut attempt = Attempt::new(since, status.as_of + CHANGE_REFUSAL_DELAY);
        let to = ClusterVersion(request.to);
        self.run(status, |status| {
            attempt.raise_version(engine.store(), status, to, |id| engine.link_version(id))
        })
        .await
    }

    /// Call it after a barrier. It returns once this replica has applied the change.
    pub async fn set_retention(&self, request: SetRetentionRequest) -> Result<(), Error> {
        let (SetRetentionRequest { retained_bytes, accept_data_loss, retention_changes }, store) =
            (request, self.engine.store());
        if retained_bytes < RETAINED_BYTES_MIN {
            return Err(errors::invalid(format!("not changed: retain at least {RETAINED_BYTES_MIN} bytes")));
        }
        let since = retention_changes.unwrap_or_else(|| store.log_retention().changes());
        let mut command = SetRetention::new(retained_bytes, accept_data_loss, since);
        self.run(self.next_status().await, |status| command.step(store, status)).await
    }

    async fn run(
        &self,
        mut status: Arc<ReplicaStatus>,
        mut next: impl FnMut(&ReplicaStatus) -> Step,
    ) -> Result<(), Error> {
        versions::obstacle(&self.engine).map_or(Ok(()), |reason| Err(errors::unavailable(reason)))?;
        loop {
            status = match next(&status) {
                Step::Done(result) => return result.map_err(errors::invalid),
                step => self.carry_out(step, &status).await?,
            };
        }
    }

    /// Returns the status for the next step.
    async fn carry_out(&self, step: Step, status: &ReplicaStatus) -> Result<Arc<ReplicaStatus>, Error> {
        match step {
            Step::CallOff => {
                self.engine.call_off_changes(status.members.version);
                return self.after_next_change(status).await;
            }
            Step::Submit(command) => versions::submit(&self.engine, &command).await,
            _ => {}
        }
        sleep(STATUS_AGE_MAX).await;
        Ok(self.next_status().await)
    }

    async fn after_next_change(&self, before: &ReplicaStatus) -> Result<Arc<ReplicaStatus>, Error> {
        self.as_member_when(|status| status.members.version > before.members.version).await
    }

    /// Peers tell a removed replica nothing more: not the slot that removed it, nor whether they have synced that.
    async fn as_member_when(
        &self,
        holds: impl Fn(&ReplicaStatus) -> bool,
    ) -> Result<Arc<ReplicaStatus>, Error> {
        let status = self.status_when(|status| holds(status) || status.consensus.removed).await;
        let message = "this replica has been removed from the cluster; repeat the request at another";
        if holds(&status) { Ok(status) } else { Err(Error::new(Code::Unavailable, message)) }
    }

    async fn status_when(&self, holds: impl Fn(&ReplicaStatus) -> bool) -> Arc<ReplicaStatus> {
        loop {
            match self.engine.status() {
                status if holds(&status) => return status,
                _ => sleep(STATUS_AGE_MIN).await,
            }
        }
    }

    pub fn describe(&self, members: &Members) -> MembersResponse {
        MembersResponse {
            cluster: self.engine.cluster_name().into(),
            version: members.version,
            members: members.list.iter().map(describe_member).collect(),
            former_names: self.names.former(members),
            behind: self.engine.status().consensus.voters_behind.iter().map(|id| id.0).collect(),
            retention_changes: Some(self.engine.store().log_retention().changes()),
        }
    }
}

/// The list that meets the request, or `None` if the present one does.
fn next_list(
    members: &Members,
    MemberId(id): MemberId,
    request: &ChangeMembersRequest,
) -> Result<Option<Vec<Member>>, Error> {
    let mut list = members.list.clone();
    list.retain(|member| member.id.0 != request.remove);
    if let Some(add) = request.add.clone() {
        let newcomer = Contact {
            id,
            name: add.name,
            peer_address: add.peer_address,
            client_address: add.client_address,
        };
        check_new_addresses(&newcomer).map_err(|error| Error::new(Code::Invalid, error.to_string()))?;
        let is_added = |member: &Member| member.disk.is_none() && Contact { id, ..member.into() } == newcomer;
        if !list.iter().any(is_added) {
            list.push(newcomer.to_member());
        }
    }
    let contacts: Vec<_> = list.iter().map(Contact::from).collect();
    Contact::validate_all(&contacts)
        .map_err(|error| Error::new(Code::Invalid, format!("after this change, {error}")))?;
    Ok((list != members.list).then_some(list))
}

#[cfg(test)]
mod tests {
    use quorumline_replica::consensus::DiskId;

    use super::*;

    fn voter(id: u32, name: &str) -> Member {
        let contact = Contact {
            id,
            name: name.into(),
            peer_address: format!("{name}:1"),
            client_address: format!("{name}:2"),
        };
        Member { disk: Some(DiskId(id.into())), ..contact.to_member() }
    }

    #[test]
    fn a_replacement_gets_a_new_id_once_however_often_it_is_asked_for() {
        let members = Members { version: 4, list: vec![voter(1, "a"), voter(2, "b")] };
        let request = ChangeMembersRequest {
            remove: 2,
            add: Some(describe_member(&voter(0, "b"))),
            ..Default::default()
        };
        let list = next_list(&members, MemberId(3), &request).unwrap().unwrap();
        assert_eq!(list, [voter(1, "a"), Member { disk: None, ..voter(3, "b") }]);
        assert_eq!(next_list(&Members { version: 5, list }, MemberId(4), &request), Ok(None));

        let twin = ChangeMembersRequest { remove: 0, ..request };
        assert!(
            next_list(&members, MemberId(3), &twin).unwrap_err().message.contains("two members are named b")
        );
    }
}
