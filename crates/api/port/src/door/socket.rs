//! A TCP socket that is watched by whoever reads it: the door, or the runtime. Any thread may write to it.

use std::cell::RefCell;
use std::io::{self, IoSlice, Read, Write};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll, Waker};

use mio::Interest;
use mio::unix::SourceFd;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::readiness::Readiness;
use super::rounds::{Door, HERE, is_here};
use crate::limits::DOOR_READ_BYTES;

thread_local! {
    /// Reading safely needs zeroed memory. A copy of one message costs less than zeroing all of the caller's buffer.
    static READ_SPACE: RefCell<Vec<u8>> = RefCell::new(vec![0; DOOR_READ_BYTES]);
}

pub struct Socket {
    /// `None` once a move has failed.
    watched: Option<Watched>,
    /// Whoever last had to wait for room, which a move would otherwise forget.
    writer: Option<Waker>,
}

enum Watched {
    ByRuntime(TcpStream),
    ByDoor(std::net::TcpStream, Registration),
}

struct Registration {
    door: Arc<Door>,
    token: usize,
    readiness: Arc<Readiness>,
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.door.sockets.lock().0.remove(&self.token);
    }
}

impl Socket {
    pub fn new(socket: TcpStream) -> Self {
        Self { watched: Some(Watched::ByRuntime(socket)), writer: None }
    }

    /// Moves the socket to this thread's reactor, unless it is there.
    fn move_here(&mut self) -> io::Result<()> {
        if let Some(watched) = self.watched.take_if(|it| matches!(it, Watched::ByDoor(..)) != is_here()) {
            self.writer.take().into_iter().for_each(Waker::wake);
            self.watched = Some(match watched {
                Watched::ByRuntime(socket) => watch_at_door(socket.into_std()?)?,
                Watched::ByDoor(socket, registration) => {
                    registration.door.registry.deregister(&mut SourceFd(&socket.as_raw_fd()))?;
                    Watched::ByRuntime(TcpStream::from_std(socket)?)
                }
            });
        }
        Ok(())
    }

    fn watched(&mut self) -> io::Result<&mut Watched> {
        self.watched.as_mut().ok_or_else(|| io::ErrorKind::NotConnected.into())
    }
}

fn watch_at_door(socket: std::net::TcpStream) -> io::Result<Watched> {
    let (door, readiness) =
        (HERE.with_borrow(Clone::clone).expect("this is its thread"), Arc::<Readiness>::default());
    let token = {
        let (sockets, last) = &mut *door.sockets.lock();
        *last += 1;
        sockets.insert(*last, readiness.clone());
        *last
    };
    let registration = Registration { door, token, readiness };
    let interest = Interest::READABLE | Interest::WRITABLE;
    registration.door.registry.register(&mut SourceFd(&socket.as_raw_fd()), mio::Token(token), interest)?;
    Ok(Watched::ByDoor(socket, registration))
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.move_here()?;
        match self.watched()? {
            Watched::ByRuntime(socket) => Pin::new(socket).poll_read(context, buffer),
            Watched::ByDoor(socket, Registration { readiness, .. }) => {
                let room = buffer.remaining().min(DOOR_READ_BYTES);
                let read = |space: &mut Vec<u8>| {
                    let count = socket.read(&mut space[..room])?;
                    buffer.put_slice(&space[..count]);
                    // A short read has emptied the socket, which saves the call that would say so.
                    Ok((count, count < room && !readiness.has_ended.load(SeqCst)))
                };
                readiness.read.poll(context, || READ_SPACE.with_borrow_mut(read)).map_ok(drop)
            }
        }
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(data)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = match self.watched()? {
            Watched::ByRuntime(socket) => Pin::new(socket).poll_write_vectored(context, slices),
            Watched::ByDoor(socket, it) => it.readiness.write.poll(context, || match slices {
                // `send` skips the layer of files, which `writev` passes through.
                [only] => Ok((socket.write(only)?, false)),
                _ => Ok((socket.write_vectored(slices)?, false)),
            }),
        };
        self.writer = written.is_pending().then(|| context.waker().clone());
        written
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        match self.watched()? {
            Watched::ByRuntime(socket) => Pin::new(socket).poll_shutdown(context),
            Watched::ByDoor(socket, _) => Poll::Ready(socket.shutdown(std::net::Shutdown::Write)),
        }
    }
}
