//! Gathers what the consensus, the Store and the transport know into one `StatusResponse`.

use std::time::Duration;

use axum::http::Extensions;
use quorumline_api::{self as api, CatchUp, LinkView, ReplicaView, StatusResponse};
use quorumline_engine::{Handle, Phase, Progress, ReplicaStatus};
use quorumline_port::Caller;
use quorumline_replica::consensus::Member;
use quorumline_state::Release;
use quorumline_transport::LinkStats;

/// The status for the request that has these `extensions`. Without a service's certificate it shows no address.
pub fn status(engine: &Handle, extensions: &Extensions) -> StatusResponse {
    let mut status = full_status(engine);
    status.certificates = engine.certificates().views(Caller::of(extensions).is_ok());
    if Caller::of(extensions).is_err() {
        for member in status.replicas.iter_mut().filter_map(|replica| replica.member.as_mut()) {
            (member.peer_address, member.client_address) = Default::default();
        }
    }
    status
}

pub(super) fn full_status(engine: &Handle) -> StatusResponse {
    let (status, store, links) = (engine.status(), engine.store().status(), engine.links());
    let (waits, waited) = engine.metrics().waits();
    let versions = engine.store().versions();
    let view = |member: &Member| view_of(member, versions.releases.get(&member.id.0), &status, &links);
    StatusResponse {
        cluster: engine.cluster_name().into(),
        name: engine.name().into(),
        release: quorumline_version::release().into(),
        cluster_version: versions.cluster.0,
        obstacle: engine
            .disk_calls()
            .obstacle()
            .or_else(|| crate::versions::obstacle(engine))
            .or(status.obstacle_to_readiness())
            .unwrap_or_default()
            .into(),
        voting: status.consensus.voting,
        position: store.position,
        first_position: store.first,
        disk_bytes: store.disk_bytes,
        expected_wait_ms: status.consensus.expected_wait.map_or(0.0, milliseconds),
        floor_ms: status.consensus.floor.map_or(0.0, milliseconds),
        catch_up: describe_catch_up(engine.progress(), store.missing),
        replicas: status.members.list.iter().map(view).collect(),
        members_version: status.members.version,
        short_log: engine.store().is_log_short(),
        short_history: engine.store().is_history_short(),
        retained_bytes: engine.store().wanted_retention(),
        promised_bytes: quorumline_replica::retention::promised_bytes(&status),
        ignored_retained_bytes: crate::retention::ignored_setting(engine),
        certificates: Vec::new(),
        history_can_fill: false,
        slow_because: Vec::new(),
        waits,
        waited_ms: milliseconds(waited),
    }
}

/// A backfill that is due but not running is shown too: an operator waits for this line to go.
fn describe_catch_up(progress: Option<Progress>, missing: u64) -> Option<CatchUp> {
    let running = progress.map(|progress| CatchUp {
        backfill: progress.phase != Phase::State,
        done: progress.so_far.positions_done,
        total: progress.so_far.positions_total,
        received_bytes: progress.so_far.received_bytes,
        seconds_left: progress.time_left().map(|left| left.as_secs_f64()),
    });
    running.or((missing > 0).then(|| CatchUp { backfill: true, total: missing, ..CatchUp::default() }))
}

fn view_of(
    member: &Member,
    release: Option<&Release>,
    status: &ReplicaStatus,
    links: &[LinkStats],
) -> ReplicaView {
    let (consensus, is_me) = (&status.consensus, member.id == status.me);
    let peer = consensus.peers.iter().find(|peer| peer.id == member.id);
    let furthest =
        consensus.peers.iter().map(|peer| peer.applied_slot).fold(consensus.applied_slot, u64::max);
    let (applied_slot, round_trips) = match peer {
        _ if is_me => {
            let ours = consensus
                .peers
                .iter()
                .filter(|peer| !peer.late)
                .filter_map(|peer| Some((peer.id, peer.round_trip?)));
            (consensus.applied_slot, ours.collect())
        }
        Some(peer) => (peer.applied_slot, peer.round_trips.clone()),
        None => (0, Vec::new()),
    };
    ReplicaView {
        member: Some(describe_member(member)),
        release: release.map(|release| release.name.clone()).unwrap_or_default(),
        newest_cluster_version: release.map_or(0, |release| release.supports.newest.0),
        rank: consensus.order.iter().position(|&id| id == member.id).map_or(0, |index| index as u32 + 1),
        silent: !is_me && peer.is_none_or(|peer| peer.late),
        lag_slots: furthest - applied_slot,
        round_trips_ms: round_trips
            .into_iter()
            .map(|(id, time)| (status.name_of(id), milliseconds(time)))
            .collect(),
        connected: is_me || links.iter().any(|link| link.peer == member.id.0 && link.connected),
        link: status.link(member.id).map(|link| LinkView {
            capacity_bytes_per_s: link.capacity_bytes_per_s,
            spare_bytes_per_s: link.spare_bytes_per_s,
            sent_bytes: link.bytes_by_class().map(|(class, bytes)| (class.into(), bytes)).collect(),
        }),
    }
}

pub fn describe_member(member: &Member) -> api::Member {
    let Member { id, name, peer_address, client_address, disk } = member.clone();
    api::Member { id: id.0, name, peer_address, client_address, voting: disk.is_some() }
}

fn milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1e3
}
