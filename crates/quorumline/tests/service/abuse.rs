//! Hostile clients. After each, the replica still serves an honest one, within its memory.

use std::io::{Read, Write as _};
use std::net::TcpStream;

use futures::future::join_all;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use xxhash_rust::xxh3::xxh3_64;

use super::*;

async fn assert_unharmed(cluster: &Cluster) {
    append(&connect(cluster, 0).await, put("honest", "v")).await.unwrap();
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.process_id(0))).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB")).unwrap();
    let peak_mib = peak.trim().parse::<usize>().unwrap() >> 10;
    assert!(peak_mib < 1024, "the replica took {peak_mib} MiB");
}

/// The replica may hang up at any point, and that is a fine answer.
fn send(cluster: &Cluster, parts: &[&[u8]]) -> TcpStream {
    let mut socket = TcpStream::connect(cluster.address(0)).unwrap();
    let _ = parts.iter().try_for_each(|part| socket.write_all(part));
    socket
}

#[tokio::test]
async fn garbage_gets_an_error_or_a_closed_connection() {
    let openings: [&[u8]; 5] = [
        b"",
        b"\x16\x03\x01",
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
        b"POST /v1/log HTTP/1.1\r\ncontent-length: 200\r\n\r\n",
        b"POST /quorumline.v1.Log/Pipeline HTTP/1.1\r\ncontent-type: application/grpc\r\ncontent-length: 200\r\n\r\n\0\0\0\0\x40",
    ];
    for cluster in [Cluster::start(1).await, Cluster::start_secure(1).await] {
        for seed in 0..500u64 {
            let noise = (0..64).flat_map(|word| xxh3_64(&(seed << 8 | word).to_le_bytes()).to_le_bytes());
            let mut socket = send(&cluster, &[openings[seed as usize % 5], &Vec::from_iter(noise)]);
            let _ = socket.shutdown(std::net::Shutdown::Write);
            let _ = socket.read_to_end(&mut Vec::new());
        }
        assert_unharmed(&cluster).await;
    }
}

#[tokio::test]
async fn huge_and_unfinished_requests_hold_bounded_memory() {
    let cluster = Cluster::start(1).await;
    let mut log = connect(&cluster, 0).await;
    assert!(log.append(put("k", vec![0; 9 * MIB])).await.unwrap_err().message().contains("too large"));
    assert_eq!(append(&log, put("k", vec![0; 7 * MIB])).await, Err(Code::Invalid));

    let most_of_a_body = vec![b' '; 7 * MIB];
    let openings: [&[u8]; 2] = [
        b"POST /v1/log HTTP/1.1\r\ncontent-length: 8000000\r\n\r\n",
        b"POST /quorumline.v1.Log/Append HTTP/1.1\r\ncontent-type: application/grpc\r\ncontent-length: 8000005\r\n\r\n\0\0\x7a\x12\0",
    ];
    let _held: Vec<_> =
        (0..300).map(|index| send(&cluster, &[openings[index % 2], &most_of_a_body])).collect();
    assert_unharmed(&cluster).await;
}

/// Two bytes on the wire can decode to an empty write or call of a hundred times that.
#[tokio::test]
async fn a_message_of_millions_of_empty_parts_is_refused() {
    let cluster = Cluster::start(1).await;
    for (method, field) in [("Append", 0x12), ("Pipeline", 0x0a)] {
        let head = format!(
            "POST /quorumline.v1.Log/{method} HTTP/1.0\r\ncontent-type: application/grpc\r\ncontent-length: 8000005\r\n\r\n"
        );
        let parts = [field, 0].repeat(4_000_000);
        let sockets = [(); 4].map(|()| send(&cluster, &[head.as_bytes(), b"\0\0\x7a\x12\0", &parts]));
        sockets.into_iter().for_each(|mut socket| drop(socket.read_to_end(&mut Vec::new())));
    }
    let batch = format!(r#"{{"writes": [{}{{}}]}}"#, "{},".repeat(2_600_000));
    let head = format!("POST /v1/log HTTP/1.0\r\ncontent-length: {}\r\n\r\n", batch.len());
    let sockets = [(); 4].map(|()| send(&cluster, &[head.as_bytes(), batch.as_bytes()]));
    sockets.into_iter().for_each(|mut socket| drop(socket.read_to_end(&mut Vec::new())));
    assert_unharmed(&cluster).await;
}

#[tokio::test]
async fn readers_that_never_read_hold_bounded_memory() {
    let cluster = Cluster::start(1).await;
    let log = connect(&cluster, 0).await;
    for _ in 0..4 {
        append(&log, put("k", vec![0; MIB])).await.unwrap();
    }
    let hoarder = connect(&cluster, 0).await;
    let request = SubscribeRequest { from: 1, ..SubscribeRequest::default() };
    let _unread = join_all((0..2000).map(async |_| hoarder.clone().subscribe(request.clone()).await)).await;
    assert_unharmed(&cluster).await;
}

#[tokio::test]
async fn idle_connections_leave_descriptors_for_the_disk() {
    // It keeps little, so it makes new files all the time.
    let mut cluster = Cluster::found(1, &["init", "--open"]).forgetful();
    let mut limited = std::process::Command::new("sh");
    limited.args(["-c", r#"ulimit -n 256; exec "$0" serve --config "$1""#, harness::BINARY]);
    limited.arg(cluster.config(0));
    cluster.spawn_as(0, limited);
    cluster.until_ready(0).await;
    let client = cluster.client();
    let write = || client.append(quorumline_client::Append::new().put("k", vec![7; 100_000]));
    write().await.unwrap();

    let _idle: Vec<_> = (0..500).map(|_| send(&cluster, &[])).collect();
    for _ in 0..30 {
        write().await.unwrap();
    }
    // A new connection is accepted after all the idle ones.
    assert_unharmed(&cluster).await;
    let open = std::fs::read_dir(format!("/proc/{}/fd", cluster.process_id(0))).unwrap().count();
    assert!(open < 240, "{open} of 256 descriptors are in use");
}

#[tokio::test]
async fn a_flood_of_connections_displaces_no_one_who_is_working() {
    let (_, files_max) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, files_max, files_max).unwrap();
    let cluster = Cluster::start(1).await;
    let mut responses =
        connect(&cluster, 0).await.subscribe(SubscribeRequest::default()).await.unwrap().into_inner();

    let mut flood: Vec<_> = (0..5000).map(|_| send(&cluster, &[b"GET /v1/l"])).collect();
    assert_eq!(flood[0].read(&mut [0]).unwrap_or(0), 0, "the oldest has made way");
    assert_unharmed(&cluster).await;
    while responses.message().await.unwrap().unwrap().entries.is_empty() {}
}
