//! The two halves of a QUIC stream.

use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use quinn_proto::{Chunk, ConnectionError, StreamId, VarInt, WriteError};

use super::connection::Connection;
use super::state::{State, Wait};

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("the peer reset the stream")]
    Reset,
    #[error(transparent)]
    Lost(#[from] ConnectionError),
}

impl From<ReadError> for io::Error {
    fn from(error: ReadError) -> io::Error {
        let is_lost = matches!(error, ReadError::Lost(_));
        io::Error::new(
            if is_lost { io::ErrorKind::NotConnected } else { io::ErrorKind::ConnectionReset },
            error,
        )
    }
}

/// Dropping it unfinished resets the stream, so that the peer cannot take a part for the whole.
pub struct SendStream {
    connection: Connection,
    id: StreamId,
    is_finished: bool,
}

/// QUIC keeps as much of this as the peer had room for, until that and all before it are acknowledged.
struct Write {
    bytes: Bytes,
    _counted: Arc<()>,
}

impl AsRef<[u8]> for Write {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Dropping it asks the peer to stop sending.
pub struct RecvStream {
    connection: Connection,
    id: StreamId,
    is_finished: bool,
}

impl Connection {
    pub async fn open_bi(&self) -> Result<(SendStream, RecvStream), ConnectionError> {
        Ok(self.halves(self.open_stream().await?))
    }

    pub async fn accept_bi(&self) -> Result<(SendStream, RecvStream), ConnectionError> {
        Ok(self.halves(self.accept_stream().await?))
    }

    fn halves(&self, id: StreamId) -> (SendStream, RecvStream) {
        let send = SendStream { connection: self.clone(), id, is_finished: false };
        (send, RecvStream { connection: self.clone(), id, is_finished: false })
    }
}

impl SendStream {
    /// Takes from `data` what it has written, and is ready once that is all of it.
    pub fn poll_write(&mut self, context: &Context<'_>, data: &mut Bytes) -> Poll<io::Result<()>> {
        while !data.is_empty() {
            let attempt = |state: &mut State| {
                let write = Write { bytes: data.clone(), _counted: state.usage.writes.clone() };
                let written = self.connection.change_locked(state, |machine| {
                    machine.send_stream(self.id).write_chunks(&mut [Bytes::from_owner(write)])
                })?;
                Ok(Some(written).filter(|written| !matches!(written, Err(WriteError::Blocked))))
            };
            let written = ready!(self.connection.shared().poll(context, Wait::Writable(self.id), attempt))?
                .map_err(|error| io::Error::new(io::ErrorKind::ConnectionReset, error))?;
            data.advance(written.bytes);
        }
        Poll::Ready(Ok(()))
    }

    /// Ends the stream after what has been written.
    pub fn finish(&mut self) {
        self.is_finished |=
            self.connection.change(|machine| machine.send_stream(self.id).finish()) == Ok(Ok(()));
    }
}

impl Drop for SendStream {
    fn drop(&mut self) {
        self.connection.shared().state.lock().wake(Wait::Writable(self.id));
        if !self.is_finished {
            let _ = self.connection.change(|machine| machine.send_stream(self.id).reset(VarInt::from_u32(0)));
        }
    }
}

impl RecvStream {
    /// The next piece, or `None` at the end.
    pub fn poll_piece(&mut self, context: &Context<'_>) -> Poll<Result<Option<Chunk>, ReadError>> {
        if self.is_finished {
            return Poll::Ready(Ok(None));
        }
        let shared = self.connection.shared();
        let attempt = |state: &mut State| {
            let piece = state.with(|machine| {
                let mut stream = machine.recv_stream(self.id);
                // It is gone if it was reset, and we have said so before.
                let Ok(mut pieces) = stream.read(true) else { return Some(Err(ReadError::Reset)) };
                let piece = pieces.next(usize::MAX);
                if pieces.finalize().should_transmit() {
                    shared.has_work.notify_one();
                }
                match piece {
                    Ok(piece) => Some(Ok(piece)),
                    Err(quinn_proto::ReadError::Reset(_)) => Some(Err(ReadError::Reset)),
                    Err(quinn_proto::ReadError::Blocked) => None,
                }
            })?;
            if let Some(Ok(Some(piece))) = &piece {
                state.usage.pieces.handle_read(piece.bytes.len());
            }
            Ok(piece)
        };
        let piece = ready!(shared.poll(context, Wait::Readable(self.id), attempt))??;
        self.is_finished = piece.is_none();
        Poll::Ready(Ok(piece))
    }
}

impl Drop for RecvStream {
    fn drop(&mut self) {
        self.connection.shared().state.lock().wake(Wait::Readable(self.id));
        if !self.is_finished {
            let _ = self.connection.change(|machine| machine.recv_stream(self.id).stop(VarInt::from_u32(0)));
        }
    }
}
