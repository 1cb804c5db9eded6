//! Carries a pipeline's messages past the libraries of gRPC and HTTP/2, on the connection that they use for all else.
//!
//! Through those, a message passes two tasks, two channels and some twenty objects on the heap, which cost several times what
//! the router does. Here the driver writes a request to the socket itself, and the one task that reads the socket hands the
//! responses to the driver. [`frames`] divides the bytes. `journal/a-splice-below-http2.md` has the measurements.

mod frames;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message;
use quorumline_api::{PipelineRequest, PipelineResponse};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::oneshot;
use tonic::Status;

use self::frames::{Frames, Queue};
use super::endpoint::Socket;

/// The task reads this much at a time, and so many times before it lets others run.
const READ_BYTES: usize = 64 << 10;
const READS_MAX: usize = 4;
/// The socket waits while this much waits for the library, and the library while this much waits for the socket.
const LIBRARY_BYTES_MAX: usize = 256 << 10;
/// The values of a larger response share one allocation.
const SMALL_RESPONSE_BYTES: usize = 1 << 10;

thread_local! {
    /// A buffer for each connection would have left the cache between its messages.
    static READ_SPACE: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES]);
    static WRITE_SPACE: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub type Received = Result<PipelineResponse, Status>;

/// Takes a pipeline's responses, on the task that reads them.
pub trait Consumer: Send {
    /// It must not send. Returns whether it wants more.
    fn handle(&mut self, received: Received) -> bool;

    /// It has been given all that has come, and may send.
    fn finish(&mut self);
}

struct Shared {
    /// It is locked before the state.
    consumer: Mutex<Option<Box<dyn Consumer>>>,
    state: Mutex<State>,
}

struct State {
    frames: Frames,
    /// `None` once the library has dropped its end.
    socket: Option<Box<dyn Socket>>,
    /// What the socket has had no room for.
    unwritten: Queue,
    /// The socket wakes only this task, whoever has used it.
    task: Waker,
    reader: Option<Waker>,
    writer: Option<Waker>,
    /// How the input has ended.
    end: Option<io::Result<()>>,
    write_error: Option<io::ErrorKind>,
    is_shutting_down: bool,
    is_shut_down: bool,
}

/// The socket as the library of HTTP/2 sees it. Its first request must be the pipeline. Dropping this closes the real one.
pub struct Rest(Arc<Shared>);

#[derive(Clone)]
pub struct Pipe(Arc<Shared>);

/// Needs a runtime.
pub fn splice(socket: Box<dyn Socket>) -> (Rest, Pipe) {
    let state = State {
        frames: Frames::new(),
        socket: Some(socket),
        unwritten: Queue::default(),
        task: Waker::noop().clone(),
        reader: None,
        writer: None,
        end: None,
        write_error: None,
        is_shutting_down: false,
        is_shut_down: false,
    };
    let shared = Arc::new(Shared { consumer: Mutex::new(None), state: Mutex::new(state) });
    let own = shared.clone();
    tokio::spawn(poll_fn(move |context| own.poll(context)));
    (Rest(shared.clone()), Pipe(shared))
}

impl Pipe {
    /// Call it only once the pipeline has been answered. If the connection has failed, the library says so.
    pub fn send(&self, message: PipelineRequest) {
        let mut state = self.0.state.lock();
        state.frames.send(message);
        state.write();
    }

    /// Without a consumer, responses wait.
    pub fn set_consumer(&self, consumer: Box<dyn Consumer>) {
        let _previous = self.0.consumer.lock().replace(consumer);
        self.0.state.lock().task.wake_by_ref();
    }

    /// Once this has returned, the consumer gets nothing more. What is unsent is dropped, since a silent socket may last for minutes.
    pub fn close(&self) {
        let _consumer = self.0.consumer.lock().take();
        self.0.state.lock().frames.end();
    }

    /// Takes one response. The library says if none will come.
    pub fn next(&self) -> impl Future<Output = Received> + use<> {
        let (to, next) = oneshot::channel();
        self.set_consumer(Box::new(Some(to)));
        async { next.await.unwrap_or_else(|_| Err(Status::cancelled("another consumer has come"))) }
    }
}

impl Consumer for Option<oneshot::Sender<Received>> {
    fn handle(&mut self, received: Received) -> bool {
        if let Some(to) = self.take() {
            _ = to.send(received);
        }
        false
    }

    fn finish(&mut self) {}
}

fn decode(bytes: &[u8]) -> Received {
    let decoded = match bytes.len() <= SMALL_RESPONSE_BYTES {
        true => PipelineResponse::decode(bytes),
        false => PipelineResponse::decode(Bytes::copy_from_slice(bytes)),
    };
    decoded.map_err(|error| Status::internal(error.to_string()))
}

impl Shared {
    fn poll(&self, context: &mut Context<'_>) -> Poll<()> {
        let (mut consumer, mut state) = (self.consumer.lock(), self.state.lock());
        if state.socket.is_none() {
            return Poll::Ready(());
        }
        state.task.clone_from(context.waker());
        let end = state.read(context);
        let mut wants_more = true;
        while let Some(consumer) = consumer.as_mut().filter(|_| wants_more)
            && let Some(received) = state.frames.poll_message(decode).transpose()
        {
            let received = received.flatten();
            wants_more = received.is_ok() & consumer.handle(received);
        }
        state.write();
        let has_news = end.is_some() || !state.frames.for_library.is_empty();
        drop(state);
        consumer.iter_mut().for_each(|consumer| consumer.finish());
        consumer.take_if(|_| !wants_more);
        // The last answers are delivered before the library is told of the stream's end.
        if has_news {
            let mut state = self.state.lock();
            state.end = state.end.take().or(end);
            wake(&mut state.reader);
        }
        Poll::Pending
    }
}

fn wake(waker: &mut Option<Waker>) {
    waker.take().into_iter().for_each(Waker::wake);
}

impl State {
    /// Returns how the input has ended, if it just has.
    fn read(&mut self, context: &mut Context<'_>) -> Option<io::Result<()>> {
        let socket = self.socket.as_mut().filter(|_| self.end.is_none())?;
        let end = READ_SPACE.with_borrow_mut(|space| {
            for _ in 0..READS_MAX {
                if self.frames.for_library.get().len() >= LIBRARY_BYTES_MAX {
                    return Poll::Pending;
                }
                let mut bytes = ReadBuf::new(space);
                if Pin::new(&mut *socket).poll_read(context, &mut bytes)?.is_pending() {
                    // What the peer has sent is read first, since it may say why the write failed.
                    return self.write_error.map_or(Poll::Pending, |kind| Poll::Ready(Err(kind.into())));
                }
                if bytes.filled().is_empty() {
                    return Poll::Ready(Ok(()));
                }
                self.frames.handle_input(bytes.filled())?;
            }
            context.waker().wake_by_ref();
            Poll::Pending
        });
        let Poll::Ready(end) = end else { return None };
        self.frames.handle_end();
        Some(end)
    }

    /// Writes all that the windows and the socket take.
    fn write(&mut self) {
        if self.write_error.is_none()
            && !self.is_shut_down
            && let Poll::Ready(Err(error)) = WRITE_SPACE.with_borrow_mut(|space| self.poll_write(space))
        {
            self.write_error = Some(error.kind());
            self.task.wake_by_ref();
        }
        if self.writer.is_some() && (self.has_room() && !self.is_shutting_down || self.is_over()) {
            wake(&mut self.writer);
        }
    }

    fn poll_write(&mut self, space: &mut Vec<u8>) -> Poll<io::Result<()>> {
        let Some(socket) = &mut self.socket else { return Poll::Pending };
        let (mut socket, context) = (Pin::new(socket), &mut Context::from_waker(&self.task));
        loop {
            space.clear();
            let is_fresh = self.unwritten.is_empty();
            if is_fresh {
                self.frames.poll_output(space);
            }
            let bytes = if is_fresh { &space[..] } else { self.unwritten.get() };
            if bytes.is_empty() {
                break;
            }
            let written = socket.as_mut().poll_write(context, bytes)?;
            let count = if let Poll::Ready(count) = written { count } else { 0 };
            match is_fresh {
                true => self.unwritten.end().extend_from_slice(&space[count..]),
                false => self.unwritten.advance(count),
            }
            if ready!(written) == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
        }
        ready!(socket.as_mut().poll_flush(context))?;
        if self.is_shutting_down {
            ready!(socket.poll_shutdown(context))?;
            self.is_shut_down = true;
        }
        Poll::Ready(Ok(()))
    }

    fn has_room(&self) -> bool {
        self.frames.from_library.get().len() < LIBRARY_BYTES_MAX
    }

    /// Whether what waits may never be written.
    fn is_over(&self) -> bool {
        self.is_shut_down || self.write_error.is_some() || self.end.is_some()
    }
}

impl Drop for Rest {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        let _socket = state.socket.take();
        state.task.wake_by_ref();
        drop(state);
    }
}

impl AsyncRead for Rest {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let state = &mut *self.0.state.lock();
        let bytes = state.frames.for_library.get();
        if bytes.is_empty() {
            state.reader = Some(context.waker().clone());
            return state.end.as_mut().map_or(Poll::Pending, |end| std::mem::replace(end, Ok(())).into());
        }
        let count = bytes.len().min(buffer.remaining());
        if bytes.len() >= LIBRARY_BYTES_MAX {
            state.task.wake_by_ref();
        }
        buffer.put_slice(&bytes[..count]);
        state.frames.for_library.advance(count);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Rest {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    /// A failure shows in reading, after whatever the peer has said of it.
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let state = &mut *self.0.state.lock();
        if !state.has_room() {
            state.writer = Some(context.waker().clone());
            return if state.is_over() {
                Err(io::ErrorKind::BrokenPipe.into()).into()
            } else {
                Poll::Pending
            };
        }
        slices.iter().for_each(|slice| state.frames.from_library.end().extend_from_slice(slice));
        state.write();
        Poll::Ready(Ok(slices.iter().map(|slice| slice.len()).sum()))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// The task writes what is left.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let state = &mut *self.0.state.lock();
        (state.is_shutting_down, state.writer) = (true, None);
        state.write();
        state.writer = Some(context.waker().clone());
        if state.is_over() { Poll::Ready(Ok(())) } else { Poll::Pending }
    }
}
