//! The splice between two ends of the `h2` crate, which end a connection at any breach of flow control.

use std::time::Duration;

use bytes::{Buf, BufMut, BytesMut};
use h2::{RecvStream, SendStream};
use quorumline_api::Call;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::mpsc;
use tonic::codegen::http;

use super::frames::*;
use super::*;

impl Consumer for mpsc::UnboundedSender<Received> {
    fn handle(&mut self, received: Received) -> bool {
        self.send(received).is_ok()
    }

    fn finish(&mut self) {}
}

fn request(tag: u64, bytes: usize) -> PipelineRequest {
    let call = Call { tag, forwarded_keys: vec![tag; bytes / 8], ..Call::default() };
    PipelineRequest { calls: vec![call], ..PipelineRequest::default() }
}

fn prefixed(message: &impl Message) -> Vec<u8> {
    let mut bytes = vec![0];
    bytes.put_u32(message.encoded_len() as u32);
    message.encode_raw(&mut bytes);
    bytes
}

/// Sends every byte back. A request comes back as the fragment of a response.
async fn echo(mut input: RecvStream, mut output: SendStream<Bytes>) {
    let mut unread = BytesMut::new();
    while let Some(Ok(data)) = input.data().await {
        input.flow_control().release_capacity(data.len()).unwrap();
        if u32::from(input.stream_id()) != PIPELINE {
            output.send_data(data, false).unwrap();
            continue;
        }
        unread.extend_from_slice(&data);
        while let Some(end) = unread.get(1..5).map(|mut it| 5 + it.get_u32() as usize)
            && end <= unread.len()
        {
            let fragment = Some(unread.split_to(end).freeze().slice(5..));
            let response = prefixed(&PipelineResponse { fragment, ..Default::default() });
            output.send_data(response.into(), false).unwrap();
        }
    }
    _ = output.send_data(Bytes::new(), true);
}

/// It keeps changing its streams' window, and leaves the connection's at its least.
async fn serve(socket: tokio::io::DuplexStream, mut rng: StdRng) {
    let mut connection = h2::server::handshake(socket).await.unwrap();
    // Its last change may meet a closed socket. Any earlier error fails the client too.
    while let Some(Ok((request, mut respond))) = poll_fn(|context| {
        if rng.random_ratio(1, 20) {
            _ = connection.set_initial_window_size([300, 20_000, 1 << 20][rng.random_range(0..3)]);
        }
        connection.poll_accept(context)
    })
    .await
    {
        tokio::spawn(echo(
            request.into_body(),
            respond.send_response(http::Response::new(()), false).unwrap(),
        ));
    }
}

async fn converse(seed: u64, socket_bytes: usize, messages: u64, message_bytes: usize) {
    let ((near, far), mut rng) = (tokio::io::duplex(socket_bytes), StdRng::seed_from_u64(seed));
    let server = tokio::spawn(serve(far, StdRng::from_rng(&mut rng)));
    let ((rest, pipe), mut builder) = (splice(Box::new(near)), h2::client::Builder::new());
    builder.initial_window_size(crate::limits::STREAM_WINDOW_BYTES).initial_connection_window_size(9 << 20);
    let (mut client, connection) = builder.handshake::<_, Bytes>(rest).await.unwrap();
    let connection = tokio::spawn(connection);
    // Its headers take several frames, between which nothing may come.
    let head = |bytes| http::Request::post("http://a/").header("a", "#".repeat(bytes)).body(()).unwrap();
    let (pipeline, mut requests) = client.send_request(head(1), false).unwrap();
    let (mut pipeline, (to, mut responses)) =
        (pipeline.await.unwrap().into_body(), mpsc::unbounded_channel());
    pipe.set_consumer(Box::new(to));

    let sent = Vec::from_iter((0..messages).map(|tag| request(tag, rng.random_range(0..message_bytes))));
    let bytes = Bytes::from_iter((0..300_000_u32).map(|it| (it % 251) as u8));
    let beside = async {
        let (response, mut output) = client.send_request(head(40_000), false).unwrap();
        output.send_data(bytes.clone(), true).unwrap();
        let (mut input, mut echoed) = (response.await.unwrap().into_body(), Vec::new());
        while let Some(data) = input.data().await {
            echoed.extend(data.unwrap());
        }
        assert!(echoed == bytes);
    };
    let piped = async {
        for burst in sent.chunks(7) {
            burst.iter().for_each(|request| pipe.send(request.clone()));
            for request in burst {
                let echoed = responses.recv().await.unwrap().unwrap().fragment.unwrap();
                assert!(PipelineRequest::decode(echoed).unwrap() == *request);
            }
        }
    };
    tokio::join!(beside, piped);

    requests.send_data(Bytes::new(), true).unwrap();
    while let Some(data) = pipeline.data().await {
        assert!(data.unwrap().is_empty());
    }
    pipe.send(request(0, 0));
    drop((client, requests, pipeline));
    connection.await.unwrap().unwrap();
    server.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_pipeline_and_the_library_share_small_and_changing_windows() {
    for (seed, socket_bytes) in (0..12).zip([7, 1000, 1 << 20].into_iter().cycle()) {
        let conversation = converse(seed, socket_bytes, 100, [100, 30_000][seed as usize % 2]);
        tokio::time::timeout(Duration::from_secs(1), conversation).await.expect("both ends wait");
    }
}

#[tokio::test(start_paused = true)]
async fn windows_come_back_for_more_responses_than_they_hold() {
    let conversation = converse(0, 1 << 20, 30, 2 << 20);
    tokio::time::timeout(Duration::from_secs(1), conversation).await.expect("both ends wait");
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    Header { length: payload.len(), kind, flags, stream }.encode(&mut bytes);
    [&bytes, payload].concat()
}

#[test]
fn input_is_divided_alike_wherever_it_is_cut() {
    let theirs = [frame(kind::DATA, 0, 3, b"other"), frame(kind::SETTINGS, 0, 0, &[0, 4, 0, 0, 1, 0])];
    let ours = [
        frame(kind::DATA, flag::PADDED, PIPELINE, b"\x02\0\0\0\0\x03a.."),
        frame(kind::DATA, flag::END_STREAM, PIPELINE, b"bc\0\0\0\0\0"),
    ];
    let input = [&theirs[0][..], &ours[0], &theirs[1], &ours[1]].concat();
    for piece_bytes in 1..=input.len() {
        let mut frames = Frames::new();
        input.chunks(piece_bytes).for_each(|piece| frames.handle_input(piece).unwrap());
        let messages = std::iter::from_fn(|| frames.poll_message(<[u8]>::to_vec).unwrap());
        assert_eq!(Vec::from_iter(messages), [&b"abc"[..], b""]);
        let end = frame(kind::DATA, flag::END_STREAM, PIPELINE, b"");
        assert_eq!(frames.for_library.get(), [theirs.concat(), end].concat());
    }
}

#[test]
fn a_peer_that_breaks_the_rules_is_refused_or_left_to_the_library() {
    let (mut frames, full) = (Frames::new(), frame(kind::DATA, 0, PIPELINE, &[0; FRAME_BYTES_MAX]));
    let taken = std::iter::repeat_n(&full, 1000).take_while(|it| frames.handle_input(it).is_ok()).count();
    assert_eq!(taken * FRAME_BYTES_MAX, crate::limits::STREAM_WINDOW_BYTES as usize);
    for payload in [&b""[..], b"\x01"] {
        assert!(Frames::new().handle_input(&frame(kind::DATA, flag::PADDED, PIPELINE, payload)).is_err());
    }
    for payload in [b"<html>", b"\0\x7f\0\0\0\0"] {
        let mut frames = Frames::new();
        frames.handle_input(&frame(kind::DATA, 0, PIPELINE, payload)).unwrap();
        assert!(frames.poll_message(|_| ()).is_err());
    }
    for input in [&b"HTTP/1.1 400 Bad Request\r\n"[..], b"\x15\x03\x03\0\x02\x02\x32"] {
        let mut frames = Frames::new();
        frames.handle_input(input).unwrap();
        frames.handle_end();
        assert_eq!(frames.for_library.get(), input);
    }
}
