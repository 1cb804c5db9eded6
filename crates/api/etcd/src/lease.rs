//! The Lease service, over granted leases.

use std::sync::Arc;

use quorumline_api::append_request::Operation;
use quorumline_api::{Code, Grant, LeaseInfo, LeasesRequest, leases_request};
use quorumline_state::limits::GRANTED_TTL_MS_MAX;
use tokio::time::timeout;

use crate::errors::{self, Result};
use crate::limits::{LEASE_SECONDS_MIN, LOOK_UP_ATTEMPTS_MAX, STORE_WAIT_MAX};
use crate::node::{Held, Node};
use crate::pb::*;

pub fn seconds(milliseconds: u64) -> i64 {
    (milliseconds / 1000).cast_signed()
}

pub async fn grant(node: Arc<dyn Node>, request: LeaseGrantRequest) -> Result<LeaseGrantResponse> {
    let ttl = request.ttl.max(LEASE_SECONDS_MIN);
    if ttl > seconds(GRANTED_TTL_MS_MAX) {
        return Err(errors::TTL_TOO_LARGE);
    }
    let granted =
        node.append(Operation::Grant(Grant { ttl_ms: ttl.cast_unsigned() * 1000, id: request.id })).await?;
    // A grant's outcome has no revision, and an older one than the log had then would not be linearizable.
    let header = match timeout(STORE_WAIT_MAX, node.reach(granted.as_of)).await {
        Ok(()) => node.revisions().map(|it| node.header(it.current)),
        Err(_) => {
            let lease = Some(leases_request::Lease::Id(granted.lease_id));
            node.leases(LeasesRequest { lease, ..Default::default() })
                .await
                .map(|it| node.header(it.revision))
        }
    };
    let header = header.map_err(|error| errors::TIMED_OUT.because(&error.message))?;
    Ok(LeaseGrantResponse { header, id: granted.lease_id, ttl })
}

pub async fn revoke(node: Arc<dyn Node>, request: LeaseRevokeRequest) -> Result<LeaseRevokeResponse> {
    if request.id == 0 {
        return Err(errors::LEASE_NOT_FOUND);
    }
    Ok(LeaseRevokeResponse {
        header: node.header(node.append(Operation::Revoke(request.id)).await?.revision),
    })
}

pub async fn time_to_live(
    node: Arc<dyn Node>,
    request: LeaseTimeToLiveRequest,
) -> Result<LeaseTimeToLiveResponse> {
    let lease = Some(leases_request::Lease::Id(request.id));
    let (header, pages, _held) =
        look_up(&*node, LeasesRequest { lease, with_keys: request.keys, ..Default::default() }, Some).await?;
    // Timers move in steps, and etcd never reports all of a lease's time as left.
    let (ttl, granted_ttl) =
        pages.first().map_or((-1, 0), |it| (seconds(it.left_ms.saturating_sub(1)), seconds(it.ttl_ms)));
    let keys = pages.into_iter().flat_map(|page| page.keys).collect();
    Ok(LeaseTimeToLiveResponse { header, id: request.id, ttl, granted_ttl, keys })
}

/// The one that ends first comes first.
pub async fn list(node: Arc<dyn Node>, _: LeaseLeasesRequest) -> Result<LeaseLeasesResponse> {
    let if_granted = |lease: LeaseInfo| (lease.id != 0).then_some((lease.left_ms, lease.id));
    let (header, mut leases, _held) = look_up(&*node, LeasesRequest::default(), if_granted).await?;
    leases.sort_unstable();
    Ok(LeaseLeasesResponse { header, leases: leases.into_iter().map(|(_, id)| LeaseStatus { id }).collect() })
}

/// Reads every page of one snapshot. A follower starts again if it has changed to a replica that lacks the snapshot.
async fn look_up<T>(
    node: &dyn Node,
    request: LeasesRequest,
    pick: fn(LeaseInfo) -> Option<T>,
) -> Result<(Option<ResponseHeader>, Vec<T>, Vec<Held>)> {
    for _ in 0..LOOK_UP_ATTEMPTS_MAX {
        let mut request = LeasesRequest { snapshot: Some(0), ..request.clone() };
        let (mut picked, mut held) = (Vec::new(), Vec::new());
        loop {
            let page = match node.leases(request.clone()).await {
                Err(error) if error.code() == Code::PageExpired => break,
                page => page?,
            };
            held.push(node.hold(prost::Message::encoded_len(&page)));
            picked.extend(page.leases.into_iter().filter_map(pick));
            if page.next_page.is_empty() {
                return Ok((node.header(page.revision), picked, held));
            }
            (request.page, request.snapshot) = (page.next_page, Some(page.snapshot));
        }
    }
    Err(errors::UNHEALTHY.because("no replica has answered for long enough to give every page of the leases"))
}
