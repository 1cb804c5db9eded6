//! etcd's API, on the same replica as [`crate::port`].

use std::sync::LazyLock;

use prost::Message;
use quorumline_etcd::pb::request_op::Request;
use quorumline_etcd::pb::watch_request::RequestUnion;
use quorumline_etcd::pb::*;
use quorumline_etcd::v3electionpb::{CampaignRequest, LeaderKey, ProclaimRequest};

use crate::Dice;
use crate::port::{call, call_grpc};

const JSON_CALLS: [(&str, &str); 12] = [
    ("kv/put", r#"{"key":"YQ==","value":"/w","prev_kv":true}"#),
    (
        "kv/range",
        r#"{"key":"AA==","rangeEnd":"AA==","limit":"1","revision":2,"sort_target":"MOD","sort_order":2}"#,
    ),
    (
        "kv/txn",
        r#"{"compare":[{"key":"YQ==","target":"VALUE","value":""}],"failure":[{"request_txn":{"success":[{"request_put":{"key":"Yg=="}}]}}]}"#,
    ),
    ("kv/deleterange", r#"{"key":"YQ==","range_end":"eg==","prev_kv":true}"#),
    (
        "watch",
        r#"{"create_request":{"key":"YQ==","start_revision":2,"prev_kv":true,"filters":[1]}} {"progress_request":{}}{"cancel_request":{}}"#,
    ),
    ("lease/grant", r#"{"TTL":9000000000,"ID":"-7"}"#),
    ("lease/keepalive", r#"{"ID":-7} {"ID":0}"#),
    ("lease/timetolive", r#"{"ID":-7,"keys":true}"#),
    ("lock/lock", r#"{"name":"bA==","lease":-7}"#),
    ("election/observe", r#"{"name":"bA=="}"#),
    ("maintenance/alarm", r#"{"action":"GET","alarm":1}"#),
    ("cluster/member/list", r#"{"linearizable":true}"#),
];

pub fn etcd_gateway(dice: &mut Dice) {
    let (path, body) = dice.pick(&JSON_CALLS);
    let body = if dice.chance(0.8) { dice.mangle(body.as_bytes()) } else { (*body).into() };
    call(format!("POST /v3/{path}").as_bytes(), b"grpc-metadata-hasleader: true", &body);
}

pub fn etcd_grpc(dice: &mut Dice) {
    static CALLS: LazyLock<Vec<(&str, Vec<u8>)>> = LazyLock::new(|| [kv_calls(), other_calls()].concat());
    let (method, message) = dice.pick(&CALLS);
    call_grpc(dice, method, message);
}

fn kv_calls() -> Vec<(&'static str, Vec<u8>)> {
    let range = RangeRequest {
        key: "a".into(),
        range_end: "z".into(),
        limit: i64::MAX,
        revision: 2,
        ..Default::default()
    };
    let sorted = RangeRequest {
        limit: 1,
        revision: -1,
        sort_order: 2,
        sort_target: 3,
        min_mod_revision: 2,
        ..range.clone()
    };
    let put = PutRequest { key: "a".into(), value: "value".into(), prev_kv: true, ..Default::default() };
    let delete = DeleteRangeRequest { key: "b".into(), range_end: "\0".into(), prev_kv: true };
    let ops = |ops: &[Request]| ops.iter().map(|op| RequestOp { request: Some(op.clone()) }).collect();
    let target_union = Some(compare::TargetUnion::ModRevision(1));
    let nested = TxnRequest {
        compare: vec![Compare { key: "a".into(), range_end: "c".into(), result: 1, target: 2, target_union }],
        success: ops(&[Request::RequestRange(sorted.clone())]),
        failure: ops(&[Request::RequestDeleteRange(delete)]),
    };
    let txn = TxnRequest {
        success: ops(&[Request::RequestPut(put.clone()), Request::RequestTxn(nested)]),
        ..Default::default()
    };
    vec![
        ("etcdserverpb.KV/Range", sorted.encode_to_vec()),
        ("etcdserverpb.KV/RangeStream", range.encode_to_vec()),
        ("etcdserverpb.KV/Put", put.encode_to_vec()),
        ("etcdserverpb.KV/Txn", txn.encode_to_vec()),
        ("etcdserverpb.KV/Compact", CompactionRequest { revision: 2, physical: true }.encode_to_vec()),
    ]
}

fn other_calls() -> Vec<(&'static str, Vec<u8>)> {
    let watch = |start_revision| {
        let (key, range_end) = ("a".into(), "z".into());
        let create = WatchCreateRequest {
            key,
            range_end,
            start_revision,
            watch_id: 1,
            prev_kv: true,
            ..Default::default()
        };
        (
            "etcdserverpb.Watch/Watch",
            WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) }.encode_to_vec(),
        )
    };
    let campaign = CampaignRequest { name: "l".into(), lease: 7, value: "me".into() };
    let leader = Some(LeaderKey { name: "l".into(), key: "l/7".into(), rev: 0, lease: 7 });
    vec![
        watch(2),
        watch(i64::MAX),
        ("etcdserverpb.Lease/LeaseGrant", LeaseGrantRequest { ttl: 2, id: 7 }.encode_to_vec()),
        ("etcdserverpb.Lease/LeaseKeepAlive", LeaseKeepAliveRequest { id: 7 }.encode_to_vec()),
        ("etcdserverpb.Lease/LeaseRevoke", LeaseRevokeRequest { id: 7 }.encode_to_vec()),
        ("v3electionpb.Election/Campaign", campaign.encode_to_vec()),
        ("v3electionpb.Election/Proclaim", ProclaimRequest { leader, value: "me".into() }.encode_to_vec()),
    ]
}
