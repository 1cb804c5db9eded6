//! What clients ask of the Cluster, Maintenance and Auth services.

use std::sync::Arc;

use crate::errors::{self, Result};
use crate::node::{self, Node};
use crate::pb::alarm_request::AlarmAction;
use crate::pb::*;

/// The release of etcd whose behaviour we follow. Clients choose features by it.
pub const VERSION: &str = "3.7.4";
pub const CLUSTER_VERSION: &str = "3.7.0";

/// A follower lists only itself, at the `authority` by which it was called. A client that discovers its endpoints then stays there.
pub async fn member_list(
    node: Arc<dyn Node>,
    request: MemberListRequest,
    authority: String,
) -> Result<MemberListResponse> {
    if request.linearizable {
        node.barrier().await?;
    }
    let cluster = node.cluster()?;
    let urls =
        |address: &str| vec![format!("{}://{address}", if cluster.has_tls { "https" } else { "http" })];
    let describe = |member: &node::Member| Member {
        id: member.id,
        name: member.name.clone(),
        peer_ur_ls: vec![format!("https://{}", member.peer_address)],
        client_ur_ls: urls(&member.client_address),
        is_learner: !member.is_voter,
    };
    let mut members = Vec::from_iter(cluster.members.iter().map(describe));
    if members.is_empty() {
        members.push(Member {
            id: node.ids().1,
            name: "follower".into(),
            client_ur_ls: urls(&authority),
            ..Member::default()
        });
    }
    Ok(MemberListResponse { header: node.header(0), members })
}

pub async fn status(node: Arc<dyn Node>, _: StatusRequest) -> Result<StatusResponse> {
    node.settle().await;
    let (cluster, (_, me)) = (node.cluster()?, node.ids());
    let mut errors = Vec::from_iter((!cluster.is_serving).then(|| errors::NO_LEADER.message.into_owned()));
    errors.extend(cluster.are_disks_full.then(|| format!("memberID:{me} alarm:NOSPACE")));
    // Never report 0, since etcdctl divides by the size.
    let db_size = cluster.disk_bytes.max(1).cast_signed();
    Ok(StatusResponse {
        header: node.current_header()?,
        version: VERSION.into(),
        storage_version: CLUSTER_VERSION.into(),
        leader: if cluster.is_serving { cluster.first_proposer.unwrap_or(me) } else { 0 },
        raft_term: 1,
        raft_index: cluster.position,
        raft_applied_index: cluster.position,
        errors,
        db_size,
        db_size_in_use: db_size,
        db_size_quota: cluster.quota_bytes.and_then(|bytes| bytes.try_into().ok()).unwrap_or(0),
        is_learner: cluster.members.iter().any(|member| member.id == me && !member.is_voter),
        downgrade_info: Some(DowngradeInfo::default()),
    })
}

/// Lists alarms. The alarm for full disks ends by itself once they have space, so there is never one to disarm.
pub async fn alarm(node: Arc<dyn Node>, request: AlarmRequest) -> Result<AlarmResponse> {
    let is_raised = match request.action() {
        AlarmAction::Get => request.alarm() != AlarmType::Corrupt && node.cluster()?.are_disks_full,
        AlarmAction::Deactivate => false,
        AlarmAction::Activate => return Err(errors::LEFT_OUT),
    };
    let alarm = AlarmMember { member_id: node.ids().1, alarm: AlarmType::Nospace.into() };
    Ok(AlarmResponse { header: node.current_header()?, alarms: Vec::from_iter(is_raised.then_some(alarm)) })
}

/// The store gives space back by itself. A job that defragments every night may as well go on succeeding.
pub async fn defragment(_: Arc<dyn Node>, _: DefragmentRequest) -> Result<DefragmentResponse> {
    Ok(DefragmentResponse::default())
}

/// There are no users or passwords: a caller is known by its certificate.
pub async fn auth_status(node: Arc<dyn Node>, _: AuthStatusRequest) -> Result<AuthStatusResponse> {
    Ok(AuthStatusResponse { header: node.current_header()?, enabled: false, auth_revision: 1 })
}

/// At this error, a client that was given a password goes on without a token.
pub async fn authenticate(_: Arc<dyn Node>, _: AuthenticateRequest) -> Result<AuthenticateResponse> {
    Err(errors::AUTH_NOT_ENABLED)
}
