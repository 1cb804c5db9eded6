//! An upload that breaks off writes nothing, however it breaks.

use std::io::{Read, Write as _};
use std::net::{Shutdown, TcpStream};

use prost::Message;

use super::*;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const GOAWAY: u8 = 7;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// An HTTP/2 connection's first request, with a body that has not ended.
fn begin(method: &str, path: &str, header: (&str, &str), body: &[u8]) -> Vec<u8> {
    let text = |text: &str| [&[text.len() as u8], text.as_bytes()].concat();
    let fields =
        [(":method", method), (":scheme", "http"), (":authority", "localhost"), (":path", path), header];
    let fields = fields.map(|(name, value)| [vec![0], text(name), text(value)].concat()).concat();
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    [preface, frame(SETTINGS, 0, 0, &[]), frame(HEADERS, END_HEADERS, 1, &fields), frame(DATA, 0, 1, body)]
        .concat()
}

#[tokio::test]
async fn an_upload_that_breaks_off_writes_nothing() {
    let cluster = Cluster::start(1).await;
    let log = connect(&cluster, 0).await;
    let put_half = |header| begin("PUT", "/v1/keys/k", header, b"half");
    let (sized, unsized_put) = (put_half(("content-length", "8")), put_half(("accept", "*/*")));
    // What arrives of this message is a valid append by itself.
    let half = put("k", "half").encode_to_vec();
    let message = [&[0][..], &(2 * half.len() as u32).to_be_bytes(), &half].concat();
    let call = begin("POST", "/quorumline.v1.Log/Append", ("content-type", "application/grpc"), &message);

    let end = frame(DATA, END_STREAM, 1, &[]);
    let mut uploads = vec![(sized.clone(), end.clone()), (call.clone(), end.clone())];
    uploads.push((sized.clone(), frame(HEADERS, END_HEADERS | END_STREAM, 1, &[])));
    let [no_error, cancel] = [0u32, 8].map(|code| frame(RST_STREAM, 0, 1, &code.to_be_bytes()));
    for breach in [vec![], no_error, cancel, frame(GOAWAY, 0, 0, &[0; 8]), frame(DATA, 0, 0, b"illegal")] {
        uploads.extend([&sized, &unsized_put, &call].map(|start| (start.clone(), breach.clone())));
    }
    for rest in ["content-length: 8\r\n\r\nhalf", "transfer-encoding: chunked\r\n\r\n4\r\nhalf\r\n"] {
        uploads.push((format!("PUT /v1/keys/k HTTP/1.1\r\nhost: localhost\r\n{rest}").into(), vec![]));
    }

    for (index, (start, breach)) in uploads.iter().enumerate() {
        let mut socket = TcpStream::connect(cluster.address(0)).unwrap();
        // A failed condition takes a commit and no position, which gives the replica time to act on what was sent.
        for part in [start, breach] {
            socket.write_all(part).unwrap();
            let conditions = vec![quorumline_api::Condition { key: "absent".into(), position: 1 }];
            assert_eq!(
                append(&log, AppendRequest { conditions, ..put("other", "") }).await,
                Err(Code::ConditionFailed)
            );
        }
        let _ = socket.shutdown(Shutdown::Write).and_then(|()| socket.read_to_end(&mut Vec::new()));
        assert_eq!(get(&log, "k").await, Ok(None), "after upload {index}");
    }

    let mut socket = TcpStream::connect(cluster.address(0)).unwrap();
    socket.write_all(&[unsized_put, end].concat()).unwrap();
    let entry = eventually("a whole upload is written", async || get(&log, "k").await.unwrap()).await;
    assert_eq!(entry.position, 1);
}
