//! The client port of a real replica that runs in this process: JSON, queries, protobuf, and all behind them.
//!
//! The replica keeps its log from case to case, so a failure may need more than the last input to recur.

use std::io::{Read, Write as _};
use std::net::{Ipv4Addr, TcpStream};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use std::{fs, panic, process, thread};

use nix::sys::signal::{SigSet, Signal};
use prost::Message;
use quorumline_api::append_request::Lease;
use quorumline_api::call::Request;
use quorumline_api::*;
use quorumline_setup::config::Contact;
use quorumline_setup::{ClusterFolder, Founding};
use tonic::Status;

use crate::Dice;

/// Some calls wait, as they should. Hanging up on them is part of the test.
const PATIENCE: Duration = Duration::from_millis(25);

const HTTP_CALLS: [(&str, &str); 22] = [
    ("GET /v1/keys/a%2Fb?stale=true&min_position=1", ""),
    ("GET /v1/keys?prefix=a&limit=2&page=AAAAAAAAAAFh", ""),
    ("GET /v1/log?from=1&limit=3&prefix=a&stale=true", ""),
    ("GET /v1/subscribe?from=1&prefix=a&snapshot=true", ""),
    ("PUT /v1/keys/a?if_at=0&id=00000000000000a1-0-1", "value"),
    ("PUT /v1/keys/a?holding=1&lease=1", "value"),
    ("PUT /v1/keys/.rights/guest", "read a\nwrite b\nadmin"),
    ("DELETE /v1/keys/a?if_at=1", ""),
    ("POST /v1/ids", ""),
    ("POST /v1/leases", r#"{"key":"l","value_base64":"/w==","ttl_ms":1000}"#),
    ("POST /v1/leases/1/renew", ""),
    ("DELETE /v1/leases/1", ""),
    ("POST /v1/log", r#"{"writes":[{"key":"a","value":"\u00e9"},{"key":"b","delete":true}]}"#),
    ("POST /v1/log", r#"{"writes":[{"key":"a","lease":1}],"holding":1}"#),
    ("POST /v1/log", r#"{"writes":[{}],"conditions":[{"key":"c","position":0}]}"#),
    (
        "POST /v1/txn",
        r#"{"if":[{"prefix":"a","is":">","version":0}],"then":[{"txn":{"else":[{"read":{"key":"a"}}]}}]}"#,
    ),
    (
        "POST /v1/txn",
        r#"{"then":[{"put":{"key_base64":"/w==","ttl_ms":1000}},{"delete":{"end":"b","with_previous":true}}]}"#,
    ),
    ("GET /v1/range?start=a&end_base64=ew%3D%3D&count=true&at_revision=2", ""),
    ("DELETE /v1/range?prefix=a&limit=1", ""),
    ("GET /v1/subscribe?key=a&from_revision=2&with_previous=true", ""),
    ("POST /v1/grants", r#"{"ttl_ms":1000,"lease_id":7}"#),
    ("GET /v1/grants/7?page=YQ", ""),
];

pub fn http(dice: &mut Dice) {
    let (line, body) = dice.pick(&HTTP_CALLS);
    let mut parts = [line, "last-event-id: 1", body].map(|part| part.as_bytes().to_vec());
    for part in &mut parts {
        if dice.chance(0.4) {
            *part = dice.mangle(part).into();
        }
    }
    call(&parts[0], &parts[1], &parts[2]);
}

pub fn grpc(dice: &mut Dice) {
    static CALLS: LazyLock<Vec<(&str, Vec<u8>)>> = LazyLock::new(grpc_calls);
    let (method, message) = dice.pick(&CALLS);
    call_grpc(dice, &format!("quorumline.v1.{method}"), message);
}

pub fn call_grpc(dice: &mut Dice, method: &str, message: &[u8]) {
    // Repeats merge into one message, which can be large enough to have its parts counted first.
    let message = dice.mangle(message).repeat(if dice.chance(0.01) { 2_000 } else { 1 });
    let frame = [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat();
    let body = if dice.chance(0.1) { dice.mangle(&frame).into() } else { frame };
    call(format!("POST /{method}").as_bytes(), b"content-type: application/grpc", &body);
}

/// What a client, and so a follower, decodes of a refusal.
pub fn errors(dice: &mut Dice) {
    let current = vec![Default::default()];
    let status = Status::from(Error { current, ..Error::new(Code::ConditionFailed, "no") });
    Error::from(Status::with_details(status.code(), "", dice.mangle(status.details()))).code();
}

fn grpc_calls() -> Vec<(&'static str, Vec<u8>)> {
    let (key, consistency) = (|| "a".to_owned(), Some(Consistency { stale: true, min_position: 1 }));
    let append = AppendRequest {
        id: Some(RequestId { client: 1, born: 1, sequence: 2 }),
        writes: vec![Write { key: key(), value: "value".into(), ..Write::default() }],
        conditions: vec![Condition { key: "c".into(), position: 0 }],
        ..AppendRequest::default()
    };
    let forwarded = AppendRequest { forwarded_for: "guest root".into(), after: 1, ..append.clone() };
    let acquire =
        Lease::Acquire(Acquire { key: "l".into(), value: "me".into(), ttl_ms: 1000, guarded: true });
    let on_lease = |lease| AppendRequest { lease: Some(lease), ..AppendRequest::default() }.encode_to_vec();
    let get = GetRequest { key: key(), consistency, with_epochs: false, ..Default::default() };
    let read =
        ReadRequest { from: 1, limit: 3, prefix: key(), consistency, with_meta: true, ..Default::default() };
    let list = ListRequest {
        prefix: key(),
        limit: 2,
        with_meta: true,
        page: "\0\0\0\0\0\0\0\x01a".into(),
        consistency,
    };
    let subscribe =
        SubscribeRequest { from: 1, snapshot: true, prefixes: vec![key()], ..SubscribeRequest::default() };
    let mut calls = vec![
        ("Log/Append", append.encode_to_vec()),
        ("Log/Append", forwarded.encode_to_vec()),
        ("Log/Append", on_lease(acquire)),
        ("Log/Append", on_lease(Lease::Renew(1))),
        ("Log/Get", get.encode_to_vec()),
        ("Log/Read", read.encode_to_vec()),
        ("Log/List", list.encode_to_vec()),
        ("Log/Subscribe", subscribe.encode_to_vec()),
        ("Log/SubscribePaced", SubscribePacedRequest { subscribe: Some(subscribe) }.encode_to_vec()),
        ("Cluster/Status", vec![]),
        ("Cluster/Backup", BackupRequest { stale: true, ..BackupRequest::default() }.encode_to_vec()),
    ];
    calls.extend(data_model_calls(consistency));
    let requests = [Request::Append(append), Request::Get(get), Request::Read(read), Request::List(list)];
    let pipeline = PipelineRequest {
        is_local: false,
        mark: None,
        calls: requests.map(|it| Call { tag: 1, request: Some(it), ..Call::default() }).into(),
    };
    calls.push(("Log/Pipeline", pipeline.encode_to_vec()));
    calls
}

fn data_model_calls(consistency: Option<Consistency>) -> Vec<(&'static str, Vec<u8>)> {
    use quorumline_api::append_request::Operation;
    use quorumline_api::{
        Compare, DeleteOp, Grant, KeepAlive, Keys, LeasesRequest, PutOp, QueryRequest, ReadOp, Txn,
    };

    let read = ReadOp { limit: 2, count: true, at_revision: 1, ..ReadOp::new(Keys::range("a", "z")) };
    let query =
        Txn::new().when(Compare::value_is(Keys::prefix("a"), "value")).then(ReadOp::new("a")).otherwise(read);
    let put = PutOp { with_previous: true, lease_id: 7, ..PutOp::new([0xff], "value") };
    let delete = DeleteOp { with_previous: true, limit: 1, ..DeleteOp::new(Keys::prefix("")) };
    let txn = Txn::new().when(Compare::exists("a")).then(put).then(query.clone()).otherwise(delete);
    let operations = [
        Operation::Txn(Box::new(txn)),
        Operation::Grant(Grant { ttl_ms: 1000, id: 7 }),
        Operation::KeepAlive(KeepAlive { ids: vec![7, 8] }),
        Operation::Revoke(7),
        Operation::Compact(2),
        Operation::Purge("a".into()),
        Operation::Retain(quorumline_api::Retain { prefix: "a".into(), bytes: 1 << 20, age_ms: 1000 }),
        Operation::RollBack(Box::new(quorumline_api::RollBack {
            plan: None,
            keys: Some(Keys::prefix("a")),
            to: Some(quorumline_api::roll_back::To::ToTimeMs(1)),
            seen_position: Some(1),
        })),
    ];
    let append = |operation| AppendRequest { operation: Some(operation), ..AppendRequest::default() };
    let lease = Some(quorumline_api::leases_request::Lease::Id(7));
    let watch = SubscribeRequest {
        keys: Some(Keys::range("a", "z")),
        with_previous: true,
        from_revision: 2,
        ..Default::default()
    };
    let others = [
        (
            "Log/Query",
            QueryRequest { txn: Some(query), consistency, at_position: Some(1), ..Default::default() }
                .encode_to_vec(),
        ),
        ("Log/Leases", LeasesRequest { lease, with_keys: true, ..Default::default() }.encode_to_vec()),
        ("Log/Leases", LeasesRequest { page: vec![1; 9].into(), ..Default::default() }.encode_to_vec()),
        ("Log/Subscribe", watch.encode_to_vec()),
    ];
    operations
        .map(|it| ("Log/Append", append(it).encode_to_vec()))
        .into_iter()
        .chain(others)
        .chain(history_calls(consistency))
        .collect()
}

fn history_calls(consistency: Option<Consistency>) -> Vec<(&'static str, Vec<u8>)> {
    let history = quorumline_api::HistoryRequest {
        key: "a".into(),
        at_position: Some(1),
        limit: 2,
        consistency,
        forwards: 1,
    };
    vec![
        ("Log/History", history.encode_to_vec()),
        (
            "Log/Streams",
            quorumline_api::StreamsRequest {
                prefix: "a".into(),
                forwards: 1,
                forwarded_for: "guest".into(),
                purges_after: None,
            }
            .encode_to_vec(),
        ),
        (
            "Log/Read",
            ReadRequest { from_time_ms: 1, prefix: "a".into(), forwards: 1, ..Default::default() }
                .encode_to_vec(),
        ),
        (
            "Objects/Put",
            quorumline_api::PutObjectRequest {
                upload: Some(quorumline_api::Upload {
                    claim_only: false,
                    key: "a".into(),
                    if_at: Some(0),
                    holding: 0,
                    id: "1".into(),
                }),
                data: "value".into(),
                last: true,
            }
            .encode_to_vec(),
        ),
        (
            "Objects/Get",
            quorumline_api::GetObjectRequest { key: "a".into(), consistency, ..Default::default() }
                .encode_to_vec(),
        ),
    ]
}

/// The replica's threads are not the test's, so their panics would go unnoticed.
static HAS_PANICKED: AtomicBool = AtomicBool::new(false);

pub fn call(line: &[u8], header: &[u8], body: &[u8]) {
    static ADDRESS: LazyLock<String> = LazyLock::new(start_replica);
    let length = format!("\r\ncontent-length: {}\r\n\r\n", body.len());
    let request = [line, b" HTTP/1.0\r\n", header, length.as_bytes(), body].concat();
    // A replica dials a new member, at whatever address the fuzzer had made up.
    if String::from_utf8_lossy(&request).contains("ChangeMembers") {
        return;
    }
    let mut socket = TcpStream::connect(&*ADDRESS).expect("the replica still listens");
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    _ = socket.write_all(&request).and_then(|()| socket.take(4 << 10).read_to_end(&mut Vec::new()));
    assert!(!HAS_PANICKED.load(Relaxed), "a thread has panicked");
}

fn start_replica() -> String {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        HAS_PANICKED.store(true, Relaxed);
        report(panic);
    }));
    // The loopback host spells our process ID, so no other process has it.
    let address = format!("{}:20000", Ipv4Addr::from_bits(0x7f40_0000 | process::id()));
    let path = std::env::current_exe().unwrap().with_file_name(format!("replicas/{}", process::id()));
    _ = fs::remove_dir_all(&path);
    let members = &[Contact {
        id: 1,
        name: "a".into(),
        peer_address: address.clone(),
        client_address: address.clone(),
    }];
    let founding = Founding { name: "fuzz", members, open: true, backup: None, issuing: Default::default() };
    let config = ClusterFolder::found(&path, &founding).unwrap().config_path("a");
    let replica = thread::spawn(move || {
        // Rust's `main` ignores this signal, but libFuzzer brings its own.
        SigSet::from(Signal::SIGPIPE).thread_block().unwrap();
        quorumline_server::run(&config).unwrap();
    });
    while TcpStream::connect(&address).is_err() {
        assert!(!replica.is_finished(), "the replica did not start");
        thread::sleep(PATIENCE);
    }
    address
}
