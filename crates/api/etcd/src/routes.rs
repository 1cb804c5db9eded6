//! Every path that is served.

use std::sync::Arc;

use axum::extract::RawQuery;
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use serde_json::json;

use crate::cluster::{self, CLUSTER_VERSION, VERSION};
use crate::node::Connect;
use crate::wire::{self, Methods, Needs};
use crate::{kv, lease, locks, watch};

/// The paths of all gRPC methods begin with one of these.
pub const GRPC_PACKAGES: [&str; 3] = ["/etcdserverpb.", "/v3lockpb.", "/v3electionpb."];

const PARTLY_SERVED: [(&str, &str); 3] = [
    ("/etcdserverpb.Cluster", "cluster"),
    ("/etcdserverpb.Maintenance", "maintenance"),
    ("/etcdserverpb.Auth", "auth"),
];

/// Everything but the [`methods`].
pub fn router(connect: Arc<dyn Connect>) -> Router {
    let version =
        json!({ "etcdserver": VERSION, "etcdcluster": CLUSTER_VERSION, "storage": CLUSTER_VERSION });
    let router = wire::refusals(&PARTLY_SERVED);
    let health = async move |RawQuery(query): RawQuery| {
        // With this, etcd's own probe for liveness asks only whether the process answers.
        let is_local = query.is_some_and(|query| query.split('&').any(|it| it == "serializable=true"));
        match is_local || connect.is_serving() {
            true => (StatusCode::OK, Json(json!({ "health": "true", "reason": "" }))),
            false => (
                StatusCode::SERVICE_UNAVAILABLE,
                Json(json!({ "health": "false", "reason": "RAFT NO LEADER" })),
            ),
        }
    };
    router.route("/version", get(Json(version))).route("/health", get(health))
}

pub fn methods(connect: Arc<dyn Connect>) -> Methods {
    let mut all = Methods::new(connect);
    all.unary_in_pieces(
        "/etcdserverpb.KV/Range",
        &["kv/range"],
        kv::packed::range,
        kv::packed::Packed::take_pieces,
    );
    all.server_stream("/etcdserverpb.KV/RangeStream", &[], kv::range_stream);

    all.stream("/etcdserverpb.Watch/Watch", &["watch"], watch::watch);

    all.unary_in_steps("/v3lockpb.Lock/Lock", &["lock/lock"], locks::lock);
    all.unary_in_steps("/v3electionpb.Election/Campaign", &["election/campaign"], locks::campaign);
    all.unary("/v3electionpb.Election/Leader", &["election/leader"], locks::leader);
    all.server_stream("/v3electionpb.Election/Observe", &["election/observe"], locks::observe);

    all.unary_with_authority(
        "/etcdserverpb.Cluster/MemberList",
        &["cluster/member/list"],
        cluster::member_list,
    );
    all.unary("/etcdserverpb.Maintenance/Status", &["maintenance/status"], cluster::status);
    all.unary("/etcdserverpb.Maintenance/Alarm", &["maintenance/alarm"], cluster::alarm);
    all.unary("/etcdserverpb.Maintenance/Defragment", &["maintenance/defragment"], cluster::defragment);
    all.unary("/etcdserverpb.Auth/AuthStatus", &["auth/status"], cluster::auth_status);
    all.unary("/etcdserverpb.Auth/Authenticate", &["auth/authenticate"], cluster::authenticate);

    // A follower forwards these, however old its copy is.
    all.needs = Needs::Quorum;
    all.unary("/etcdserverpb.KV/Put", &["kv/put"], kv::put);
    all.unary("/etcdserverpb.KV/DeleteRange", &["kv/deleterange"], kv::delete_range);
    all.unary("/etcdserverpb.KV/Txn", &["kv/txn"], kv::txn);
    all.unary("/etcdserverpb.KV/Compact", &["kv/compaction"], kv::compact);
    all.unary("/etcdserverpb.Lease/LeaseGrant", &["lease/grant"], lease::grant);
    all.unary("/etcdserverpb.Lease/LeaseRevoke", &["lease/revoke", "kv/lease/revoke"], lease::revoke);
    all.stream("/etcdserverpb.Lease/LeaseKeepAlive", &["lease/keepalive"], crate::keep_alive::serve);
    let paths = ["lease/timetolive", "kv/lease/timetolive"];
    all.unary("/etcdserverpb.Lease/LeaseTimeToLive", &paths, lease::time_to_live);
    all.unary("/etcdserverpb.Lease/LeaseLeases", &["lease/leases", "kv/lease/leases"], lease::list);
    all.unary_in_steps("/v3lockpb.Lock/Unlock", &["lock/unlock"], locks::unlock);
    all.unary("/v3electionpb.Election/Proclaim", &["election/proclaim"], locks::proclaim);
    all.unary_in_steps("/v3electionpb.Election/Resign", &["election/resign"], locks::resign);
    all
}
