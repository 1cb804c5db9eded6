//! Gathers the writes of a connection that carries many subscriptions or many calls.
//!
//! HTTP/2 writes and flushes each frame of over 256 bytes by itself. An entry for a hundred subscriptions would thus
//! take a hundred system calls, and as many packets. Here those writes go into a buffer, which is flushed when it is
//! full or once the other ready tasks have run.
//!
//! A unary call took two system calls, one of them for its trailers. So a connection that has made several requests gathers too, but
//! only until its protocol has nothing more to write. Any other connection's writes pass straight through.
//!
//! It also lets one poll of the protocol read only so much. HTTP/2 reads all that there is before any handler runs, and ends the
//! connection if that leaves it with thousands of small frames or cancelled calls.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::http::Version;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::connections::{Charge, Connection};
use crate::limits::{CORK_BYTES, CORK_REQUESTS_MIN, CORK_SUBSCRIPTIONS_MIN, READ_BYTES_PER_POLL};

/// Clones share the socket. HTTP gets one, and the other must [`drive`](Self::drive) it.
pub struct Cork<S>(Arc<Mutex<State<S>>>);

struct State<S> {
    socket: S,
    connection: Arc<Connection>,
    requests: usize,
    /// The bytes read in the current poll of the protocol.
    read_bytes: usize,
    gathered: Option<Gathered>,
}

struct Gathered {
    bytes: Vec<u8>,
    written: usize,
    /// The other tasks have had their turn, or are not waited for.
    is_due: bool,
    _charge: Charge,
}

impl<S> Clone for Cork<S> {
    fn clone(&self) -> Self {
        Cork(self.0.clone())
    }
}

impl<S: AsyncWrite + Unpin> Cork<S> {
    pub fn new(socket: S, connection: Arc<Connection>) -> Self {
        Cork(Arc::new(Mutex::new(State { socket, connection, requests: 0, read_bytes: 0, gathered: None })))
    }

    pub fn handle_request(&self, version: Version) {
        self.0.lock().requests += usize::from(version == Version::HTTP_2);
    }

    /// Runs the protocol, and does the flushes that it was told were done.
    pub async fn drive<T, E: From<io::Error>>(
        &self,
        protocol: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let mut protocol = std::pin::pin!(protocol);
        std::future::poll_fn(|context| {
            let polled = protocol.as_mut().poll(context);
            let mut state = self.0.lock();
            state.read_bytes = 0;
            match state.gathered.as_mut().map(|gathered| std::mem::replace(&mut gathered.is_due, true)) {
                Some(false) => context.waker().wake_by_ref(),
                Some(true) => _ = state.poll_flush(context)?,
                None => {}
            }
            polled
        })
        .await
    }
}

impl<S: AsyncWrite + Unpin> State<S> {
    fn poll_write_gathered(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Some(Gathered { bytes, written, .. }) = &mut self.gathered else { return Poll::Ready(Ok(())) };
        while *written < bytes.len() {
            match ready!(Pin::new(&mut self.socket).poll_write(context, &bytes[*written..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => *written += count,
            }
        }
        bytes.clear();
        *written = 0;
        Poll::Ready(Ok(()))
    }

    fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_write_gathered(context))?;
        ready!(Pin::new(&mut self.socket).poll_flush(context))?;
        self.gathered = None;
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Cork<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (state, before) = (&mut *self.0.lock(), buffer.filled().len());
        if state.read_bytes >= READ_BYTES_PER_POLL {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let read = Pin::new(&mut state.socket).poll_read(context, buffer);
        state.read_bytes += buffer.filled().len() - before;
        read.map_ok(|()| state.connection.handle_input())
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Cork<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(data)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let state = &mut *self.0.lock();
        let is_due = state.connection.subscriptions() < CORK_SUBSCRIPTIONS_MIN;
        if state.gathered.is_none() && is_due && state.requests < CORK_REQUESTS_MIN {
            return Pin::new(&mut state.socket).poll_write_vectored(context, slices);
        }
        if state.gathered.as_ref().is_some_and(|gathered| gathered.bytes.len() == CORK_BYTES) {
            ready!(state.poll_write_gathered(context))?;
        }
        let Gathered { bytes, .. } = state.gathered.get_or_insert_with(|| {
            let (bytes, _charge) = (Vec::with_capacity(CORK_BYTES), state.connection.charge(CORK_BYTES));
            Gathered { bytes, written: 0, is_due, _charge }
        });
        let before = bytes.len();
        slices
            .iter()
            .for_each(|slice| bytes.extend_from_slice(&slice[..slice.len().min(CORK_BYTES - bytes.len())]));
        Poll::Ready(Ok(bytes.len() - before))
    }

    fn is_write_vectored(&self) -> bool {
        self.0.lock().socket.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.0.lock();
        if state.gathered.is_some() { Poll::Ready(Ok(())) } else { state.poll_flush(context) }
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.0.lock();
        ready!(state.poll_flush(context))?;
        Pin::new(&mut state.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::super::connections::Connections;
    use super::*;

    #[tokio::test]
    async fn gathered_writes_leave_together_and_in_order_though_the_socket_fills() {
        let connection = Connections::new(1, usize::MAX, 1).open([127, 0, 0, 1].into());
        connection.count_subscriptions(CORK_SUBSCRIPTIONS_MIN as isize);
        let ((socket, mut client), sent) =
            (duplex(5000), Vec::from_iter((0..300_001_u32).map(|it| (it % 251) as u8)));
        let cork = Cork::new(socket, connection);
        let mut protocol = cork.clone();
        protocol.write_all(&sent[..1]).await.and(protocol.flush().await).unwrap();
        assert!(client.read_u8().now_or_never().is_none());
        let writing = cork.drive(async {
            for frame in sent[1..].chunks(1000) {
                protocol.write_all(frame).await.and(protocol.flush().await)?;
            }
            std::future::pending::<io::Result<()>>().await
        });
        let mut received = vec![0; sent.len()];
        tokio::select!(_ = writing => unreachable!(), read = client.read_exact(&mut received) => read.unwrap());
        assert!(received == sent);
    }
}
