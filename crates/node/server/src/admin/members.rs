//! Changes of members, as an operator means them.
//!
//! The consensus offers a compare-and-set on the whole list, which can lose to another change or to a
//! returning replica that takes up its vote. So a request is treated as a goal, and proposed afresh
//! until the members meet it. That also makes it safe to repeat after a lost answer.
//!
//! The operator may destroy a removed member as soon as we answer. So every answer, even to a request that changes
//! nothing, waits until a majority of the members that stay have the list on disk.

use std::sync::Arc;
use std::time::{Duration, Instant};

use quorumline_api::{ChangeMembersRequest, Code, Error, MembersResponse};
use quorumline_engine::{Handle, ReplicaStatus};
use quorumline_replica::consensus::{ChangeRefused, ChangeTerms, Member, MemberId, Members};
use quorumline_replica::limits::{STATUS_AGE_MAX, STATUS_AGE_MIN};
use quorumline_setup::check_new_addresses;
use quorumline_setup::config::Contact;
use tokio::time::sleep;

use super::names::Names;
use crate::limits::CHANGE_REFUSAL_DELAY;
use crate::observe::describe_member;

pub struct MemberChanges {
    engine: Handle,
    names: Arc<Names>,
}

impl MemberChanges {
    pub fn new(engine: Handle, names: Arc<Names>) -> Self {
        Self { engine, names }
    }

    /// A status that was taken after the call. After a barrier, it shows every change that was acknowledged.
    pub async fn next_status(&self) -> Arc<ReplicaStatus> {
        let now = self.engine.now();
        self.status_when(|status| status.as_of > now).await
    }

    /// Call it after a commit, with the time that it took. Peers need about as long again to show that their disks work.
    pub async fn change(
        &self,
        request: &ChangeMembersRequest,
        barrier_time: Duration,
    ) -> Result<Arc<Members>, Error> {
        let mut status = self.next_status().await;
        self.names.note(&status.members).await;
        let refuse_at = Instant::now() + CHANGE_REFUSAL_DELAY + 2 * barrier_time;
        let terms =
            ChangeTerms { synced_after_slot: status.consensus.applied_slot, is_leaver_lost: request.lost };
        loop {
            let version = status.members.version;
            let Some(list) = next_list(&status.members, status.next_member_id, request)? else {
                if status.consensus.members_are_durable {
                    return Ok(status.members.clone());
                }
                status = self.as_member_when(|status| status.consensus.members_are_durable).await?;
                continue;
            };
            let verdict = self.engine.change_members(version, list, terms).await;
            match verdict.map_err(|busy| Error::new(Code::Busy, busy.to_string()))? {
                Ok(()) | Err(ChangeRefused::Stale { .. }) => {}
                // Retry for a while, so that one late heartbeat or a short backfill does not fail the operator's
                // command.
                Err(
                    ChangeRefused::NoLiveMajority { .. }
                    | ChangeRefused::StillNeeded { .. }
                    | ChangeRefused::NeededButSilent { .. },
                ) if Instant::now() < refuse_at => {
                    sleep(STATUS_AGE_MAX).await;
                    continue;
                }
                Err(refusal) => return Err(Error::new(Code::Invalid, refusal.to_string())),
            }
            status = self.as_member_when(|status| status.members.version > version).await?;
        }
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
        let request =
            ChangeMembersRequest { remove: 2, add: Some(describe_member(&voter(0, "b"))), lost: false };
        let list = next_list(&members, MemberId(3), &request).unwrap().unwrap();
        assert_eq!(list, [voter(1, "a"), Member { disk: None, ..voter(3, "b") }]);
        assert_eq!(next_list(&Members { version: 5, list }, MemberId(4), &request), Ok(None));

        let twin = ChangeMembersRequest { remove: 0, ..request };
        assert!(
            next_list(&members, MemberId(3), &twin).unwrap_err().message.contains("two members are named b")
        );
    }
}
