//! A byte stream over QUIC, which followers and subscribers use in place of a TCP connection to a client port.
//!
//! TCP takes every lost packet for congestion, and so cannot fill a long path that loses one in a thousand. This stream
//! resends what is lost and steers by delay alone, with the window of a subscription ([`quorumline_feed::DelayWindow`]).
//!
//! **It replaces TCP and nothing else.** Like TCP, it proves nothing about either end: QUIC's own handshake uses a
//! throwaway certificate that nobody checks. The client port runs its usual TLS inside the stream, so a caller is
//! identified by the same code, certificates and reloads on both.

mod listener;
mod unverified;
mod window;

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use quinn_proto::{EndpointConfig, TransportConfig};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

pub use self::listener::{StreamHandshake, StreamListener};
use self::window::Windows;
pub use self::window::window_time;
use crate::endpoint::{Connection, Endpoint, RecvStream, SendStream, Watched};
use crate::limits::*;
use crate::quic::{common_settings, open_socket};

/// Turns written bytes into the buffer that QUIC keeps until they are acknowledged.
type Hold = Box<dyn Fn(Vec<u8>) -> Bytes + Send + Sync>;

/// The only stream of one QUIC connection. Dropping it closes the connection.
pub struct QuicStream {
    connection: Connection,
    send: SendStream,
    receive: RecvStream,
    hold: Hold,
    /// The rest of the last write, for which QUIC had no room.
    unwritten: Bytes,
    /// The rest of the last piece, for which the reader had no room.
    unread: Bytes,
}

impl QuicStream {
    /// Connects from a UDP socket of its own, which the caller's runtime drives. Fails after
    /// [`STREAM_SILENCE_MAX`] if nothing answers, as where a firewall drops UDP.
    pub async fn connect(address: SocketAddr) -> io::Result<QuicStream> {
        let any = if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let socket = open_socket(SocketAddr::new(any, 0))?;
        let endpoint = Endpoint::new(EndpointConfig::default(), None, socket)?;
        let mut settings = settings(STREAM_DOWNSTREAM_BYTES_MAX);
        settings.max_concurrent_bidi_streams(0u32.into()).keep_alive_interval(Some(STREAM_SILENCE_MAX / 8));
        let mut config = unverified::client();
        config.transport_config(Arc::new(settings));
        let handshake = endpoint.connect(config, address, unverified::NAME)?;
        handshake.set_pieces_max(STREAM_DOWNSTREAM_PIECES_MAX);
        tokio::spawn(async move {
            tokio::select! {
                () = endpoint.receive(|incoming| incoming.ignore()) => {}
                () = endpoint.emptied() => {}
            }
        });
        let connection = handshake.established().await?;
        let halves = connection.open_bi().await?;
        Ok(QuicStream::new(connection, halves, Box::new(Bytes::from)))
    }

    fn new(connection: Connection, (send, receive): (SendStream, RecvStream), hold: Hold) -> QuicStream {
        QuicStream { connection, send, receive, hold, unwritten: Bytes::new(), unread: Bytes::new() }
    }
}

impl Drop for QuicStream {
    fn drop(&mut self) {
        self.connection.close(0u32.into(), b"");
    }
}

/// The settings of an end that buffers up to `receive_bytes` for its reader.
fn settings(receive_bytes: u32) -> TransportConfig {
    let mut settings = common_settings(16, Duration::from_millis(1));
    // Detect loss mainly by time. With the usual packet threshold, a few milliseconds of reordering look like heavy
    // loss.
    settings
        .packet_threshold(REORDERED_PACKETS_MAX)
        .time_threshold(1.25)
        .congestion_controller_factory(Arc::new(Watched(Arc::new(Windows))))
        .datagram_receive_buffer_size(None)
        .max_idle_timeout(STREAM_SILENCE_MAX.try_into().ok())
        .stream_receive_window(receive_bytes.into())
        .receive_window(receive_bytes.into());
    settings
}

impl AsyncRead for QuicStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let room = buffer.remaining();
        while buffer.remaining() > 0 {
            if self.unread.is_empty() {
                match self.receive.poll_piece(context) {
                    Poll::Ready(Ok(Some(piece))) => self.unread = piece.bytes,
                    // The stream says the same again at the next read.
                    _ if buffer.remaining() < room => break,
                    other => return other.map_ok(drop).map_err(io::Error::from),
                }
            }
            let bytes = self.unread.len().min(buffer.remaining());
            buffer.put_slice(&self.unread.split_to(bytes));
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for QuicStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.as_mut().poll_flush(context))?;
        // The send buffer follows the window, so a thin link holds little memory and little stale data.
        let window = self.connection.stats().path.cwnd;
        self.connection
            .set_send_window((STREAM_BUFFERED_WINDOWS * window).min(STREAM_DOWNSTREAM_BYTES_MAX.into()));
        self.unwritten = (self.hold)(data.to_vec());
        let _ = self.poll_flush(context)?;
        Poll::Ready(Ok(data.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let QuicStream { send, unwritten, .. } = self.get_mut();
        send.poll_write(context, unwritten)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(context))?;
        self.send.finish();
        Poll::Ready(Ok(()))
    }
}
