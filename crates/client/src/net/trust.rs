//! Ends a connection once the client stops trusting one of the authorities that it was opened with.
//!
//! This acts on the socket, since any call that is under way keeps its channel open.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::watch;

use super::endpoint::{Endpoint, Socket};
use super::woken::WhenWoken;

pub struct WhileTrusted<S> {
    socket: S,
    /// `None` once it has come.
    withdrawal: Option<WhenWoken<dyn Future<Output = ()> + Send>>,
}

impl<S: Socket> WhileTrusted<S> {
    pub fn new(socket: S, opened_with: Endpoint, mut current: watch::Receiver<Endpoint>) -> Self {
        let withdrawal = async move {
            if current.wait_for(|endpoint| !endpoint.trusts_all_of(&opened_with)).await.is_err() {
                std::future::pending().await
            }
        };
        Self { socket, withdrawal: Some(WhenWoken::new(Box::pin(withdrawal))) }
    }

    fn socket(&mut self, context: &mut Context<'_>) -> io::Result<Pin<&mut S>> {
        self.withdrawal.take_if(|withdrawal| Pin::new(withdrawal).poll(context).is_ready());
        match self.withdrawal {
            Some(_) => Ok(Pin::new(&mut self.socket)),
            None => {
                Err(io::Error::new(io::ErrorKind::ConnectionAborted, "an authority is no longer trusted"))
            }
        }
    }
}

impl<S: Socket> AsyncRead for WhileTrusted<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.socket(context)?.poll_read(context, buffer)
    }
}

impl<S: Socket> AsyncWrite for WhileTrusted<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.socket(context)?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.socket(context)?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
