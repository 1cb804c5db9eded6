//! Serves HTTP/2. Hyper's server would return a stream's window as soon as its bytes were taken, and `inbound` must take them
//! before a handler has read them.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::task::Poll;
use std::time::{Duration, SystemTime};

use axum::http::header::{CONTENT_LENGTH, DATE};
use axum::http::{Request, Response};
use bytes::Bytes;
use futures::FutureExt;
use h2::server::{Builder, SendResponse};
use h2::{PingPong, Reason};
use hyper::body::Body;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::io::InspectReader;
use tokio_util::sync::CancellationToken;

use super::duplex::{DUPLEX_PATH, Takeover, poll_writable};
use super::inbound::{Aside, Inbound, Source, is_grpc};
use super::outbound::Outbound;
use crate::limits::{
    CANCELLED_STREAMS_MAX, CONNECTION_STREAMS_MAX, CONNECTION_WINDOW_BYTES, HEADERS_BYTES_MAX,
    LIBRARY_RESETS_MAX, STREAM_WINDOW_BYTES_MAX,
};

pub type Failure = Box<dyn std::error::Error + Send + Sync>;

/// The calls that do little but wait for an append.
const WRITES: [&str; 7] = [
    "/etcdserverpb.KV/Put",
    "/etcdserverpb.KV/Txn",
    "/etcdserverpb.KV/DeleteRange",
    "/etcdserverpb.Lease/LeaseGrant",
    "/etcdserverpb.Lease/LeaseRevoke",
    "/etcdserverpb.Lease/LeaseKeepAlive",
    "/quorumline.v1.Log/Append",
];

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

/// Reads a connection's first bytes, until they are [`PREFACE`] or cannot become it.
pub async fn read_opening(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let (mut bytes, mut length) = ([0; PREFACE.len()], 0);
    while length < PREFACE.len() && PREFACE.starts_with(&bytes[..length]) {
        match socket.read(&mut bytes[length..]).await? {
            0 => break,
            count => length += count,
        }
    }
    Ok(bytes[..length].into())
}

pub async fn serve<F: Future<Output = Response<Outbound>> + Send + Unpin + 'static>(
    socket: impl AsyncRead + AsyncWrite + Unpin,
    inbound: &Inbound,
    shutdown: &CancellationToken,
    silence_max: Duration,
    handle: impl Fn(Request<Source>) -> F,
) -> Result<(), Failure> {
    let heard_at = Mutex::new(Instant::now());
    let socket = InspectReader::new(socket, |_| *heard_at.lock() = Instant::now());
    let mut protocol = Builder::new()
        .max_header_list_size(HEADERS_BYTES_MAX as u32)
        .max_concurrent_streams(CONNECTION_STREAMS_MAX)
        .max_pending_accept_reset_streams(CANCELLED_STREAMS_MAX)
        .max_local_error_reset_streams(Some(LIBRARY_RESETS_MAX))
        .initial_window_size(STREAM_WINDOW_BYTES_MAX)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .handshake(socket)
        .await?;
    let mut silence =
        pin!(ping_until_silent(protocol.ping_pong().expect("it is taken only here"), &heard_at, silence_max));
    let mut stop = pin!(shutdown.cancelled().fuse());
    let (mut window, mut shared_window, mut speaks_grpc) = (STREAM_WINDOW_BYTES_MAX, 0, false);
    poll_fn(|context| {
        if stop.poll_unpin(context).is_ready() {
            protocol.graceful_shutdown();
        }
        // Other clients may send by the old window after they have acknowledged a smaller one, which would reset their stream.
        let wanted = if speaks_grpc { inbound.stream_window(window) } else { window };
        // It fails until the client has acknowledged the last change.
        if wanted != window && protocol.set_initial_window_size(wanted).is_ok() {
            window = wanted;
        }
        loop {
            let wanted = if speaks_grpc { CONNECTION_WINDOW_BYTES } else { inbound.plain_window() };
            if std::mem::replace(&mut shared_window, wanted) != wanted {
                protocol.set_target_window_size(wanted);
            }
            let Poll::Ready(accepted) = protocol.poll_accept(context)? else { break };
            let Some((request, reply)) = accepted else { return Poll::Ready(Ok(())) };
            let is_grpc = is_grpc(request.uri());
            speaks_grpc |= is_grpc;
            let (head, body) = request.into_parts();
            let (body, aside) = match head.uri.path() {
                DUPLEX_PATH => (Source::Aside, Some(inbound.set_aside(body))),
                _ => (Source::Http2(body), None),
            };
            let is_write = WRITES.contains(&head.uri.path());
            let responding = respond(handle(Request::from_parts(head, body)), reply, is_grpc, aside);
            match is_write {
                true => inbound.executor.execute_in_place(responding),
                false => inbound.executor.execute(responding),
            }
        }
        silence.poll_unpin(context)
    })
    .await
}

async fn ping_until_silent(
    mut pings: PingPong,
    heard_at: &Mutex<Instant>,
    silence_max: Duration,
) -> Result<(), Failure> {
    loop {
        let last = *heard_at.lock();
        sleep_until(last + silence_max).await;
        if *heard_at.lock() == last {
            timeout(silence_max, pings.ping(h2::Ping::opaque())).await??;
        }
    }
}

/// Drops the handler, or its response, as soon as the client resets the stream.
async fn respond(
    mut handler: impl Future<Output = Response<Outbound>> + Unpin,
    mut reply: SendResponse<Bytes>,
    is_grpc: bool,
    aside: Option<Aside>,
) -> Result<(), Failure> {
    let (mut head, mut body) = tokio::select! {
        biased;
        response = &mut handler => response.into_parts(),
        _ = poll_fn(|context| reply.poll_reset(context)) => return Ok(()),
    };
    if let Some((aside, takeover)) = aside.zip(head.extensions.remove::<Takeover>()) {
        aside(takeover, reply.send_response(Response::from_parts(head, ()), false)?);
        return Ok(());
    }
    let mut has_ended = body.is_end_stream();
    if !is_grpc {
        head.headers.insert(DATE, httpdate::fmt_http_date(SystemTime::now()).try_into()?);
    }
    if let Some(length) = body.size_hint().exact().filter(|_| !has_ended) {
        head.headers.entry(CONTENT_LENGTH).or_insert(length.into());
    }
    let mut stream = reply.send_response(Response::from_parts(head, ()), has_ended)?;
    while !has_ended {
        let next = poll_fn(|context| match stream.poll_reset(context)? {
            Poll::Ready(reason) => Poll::Ready(Err(h2::Error::from(reason))),
            Poll::Pending => Pin::new(&mut body).poll_frame(context).map(Ok),
        });
        let frame = next.await?.transpose().inspect_err(|_| stream.send_reset(Reason::INTERNAL_ERROR))?;
        let data = match frame.map(|frame| frame.into_trailers()) {
            None => return Ok(stream.send_data(Bytes::new(), true)?),
            Some(Ok(trailers)) => return Ok(stream.send_trailers(trailers)?),
            Some(Err(frame)) => frame.into_data().unwrap_or_default(),
        };
        if !data.is_empty() {
            poll_fn(|context| poll_writable(&mut stream, context)).await?;
        }
        has_ended = body.is_end_stream();
        stream.send_data(data, has_ended)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::super::connections::Connections;
    use super::*;

    const EMPTY_SETTINGS: [u8; 9] = [0, 0, 0, 4, 0, 0, 0, 0, 0];

    #[tokio::test]
    async fn a_client_that_reads_nothing_is_given_up_only_once_it_sends_nothing() {
        const SILENCE: Duration = Duration::from_secs(3);
        let ((mut near, far), began) = (tokio::io::duplex(1 << 16), Instant::now());
        let sending = async {
            near.write_all(PREFACE).await.unwrap();
            while began.elapsed() < SILENCE * 5 / 2 {
                near.write_all(&EMPTY_SETTINGS).await.unwrap();
                tokio::time::sleep(SILENCE / 50).await;
            }
            std::future::pending().await
        };
        let connection = Connections::new(1, 1 << 20, 1).open([127, 0, 0, 1].into());
        let inbound = Inbound::new(connection);
        let shutdown = CancellationToken::new();
        tokio::select! {
            ended = serve(far, &inbound, &shutdown, SILENCE, |_| std::future::pending()) => assert!(ended.is_err()),
            () = sending => {}
        }
        assert!(began.elapsed() > 4 * SILENCE);
    }

    #[tokio::test]
    async fn a_connection_ends_only_after_its_limit_of_resets_by_the_library() {
        const RST_STREAM: u8 = 3;
        const GOAWAY: u8 = 7;
        let (mut near, far) = tokio::io::duplex(1 << 16);
        let calling = async {
            near.write_all(&[PREFACE, &EMPTY_SETTINGS].concat()).await.unwrap();
            for resets in 0..=LIBRARY_RESETS_MAX {
                // A request that has a method and nothing else.
                let [a, b, c, d] = (2 * resets as u32 + 1).to_be_bytes();
                near.write_all(&[0, 0, 1, 1, 5, a, b, c, d, 0x82]).await.unwrap();
                let mut header = [0; 9];
                while ![RST_STREAM, GOAWAY].contains(&header[3]) {
                    near.read_exact(&mut header).await.unwrap();
                    near.read_exact(&mut vec![0; header[2].into()]).await.unwrap();
                }
                assert_eq!(
                    header[3],
                    if resets < LIBRARY_RESETS_MAX { RST_STREAM } else { GOAWAY },
                    "{resets}"
                );
            }
        };
        let connection = Connections::new(1, 1 << 20, 1).open([127, 0, 0, 1].into());
        let inbound = Inbound::new(connection);
        let (shutdown, silence) = (CancellationToken::new(), Duration::from_secs(600));
        let serving = serve(far, &inbound, &shutdown, silence, |_| std::future::pending());
        assert!(tokio::join!(serving, calling).0.is_err());
    }
}
