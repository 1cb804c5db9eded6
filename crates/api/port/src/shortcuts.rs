//! Lets a distant client move its TCP connection's bytes to UDP, and charges it for the buffers that this takes.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use quorumline_shortcut::{Listener, Stream};
use quorumline_transport::Diverted;
use tokio::io::{AsyncRead, AsyncWrite};

use super::connections::Connection;

#[derive(Clone, Default)]
pub struct Shortcuts(Listener);

impl Shortcuts {
    pub fn wrap(
        &self,
        socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        address: SocketAddr,
        connection: Arc<Connection>,
    ) -> Stream {
        let (payer, mut buffers) = (connection.clone(), None);
        let (stream, token) = self.0.accept(socket, address.ip(), move |bytes| {
            // Drop the old charge first, or for a moment both would count.
            drop(buffers.take());
            buffers = Some(payer.charge(bytes));
        });
        connection.shortcut_token.store(token, Relaxed);
        stream
    }

    /// Takes the shortcuts' datagrams from the port's UDP socket.
    pub fn divert(&self) -> impl Fn(Diverted<'_>) -> bool + use<> {
        let listener = self.0.clone();
        move |datagram| listener.handle_datagram(datagram.from, datagram.bytes, || datagram.replier())
    }
}
