//! A TCP socket that can take a [`Shortcut`]. Until it does, reads and writes pass straight through.
//!
//! Whoever changes the state sends what follows from the change, on its own thread. One task for each shortcut keeps its
//! timer, waits for room in the TCP socket and, at the client, reads the UDP socket.

use std::collections::HashMap;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::mem::{MaybeUninit, take};
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpStream, UdpSocket};
use tokio::time::{Instant, Sleep, sleep_until};

use crate::limits::{DATAGRAM_BYTES_MAX, FRAME_BYTES_MAX, SOCKET_BUFFER_BYTES, TCP_KEEPALIVE};
use crate::{Crossed, Shortcut, Side, packet};

/// The meter is told of changes in steps of this size.
const METER_STEP_BYTES: usize = 16 << 10;
/// The datagrams that the client reads before it answers them and lets other tasks run.
const READ_BURST: usize = 64;

/// Sends a datagram to the peer. One that the socket refuses is lost.
type SendDatagram = Box<dyn Fn(&[u8]) + Send>;
type Meter = Box<dyn FnMut(usize) + Send>;
type Table = Mutex<HashMap<u64, (IpAddr, Weak<Mutex<State>>)>>;

trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}
impl<S: AsyncRead + AsyncWrite + Send + Unpin> Socket for S {}

pub struct Stream {
    state: Arc<Mutex<State>>,
    /// At a server, its entry in the listener's table.
    entry: Option<(u64, Arc<Table>)>,
}

/// The client's handle on a stream that it has given to TLS.
pub struct Control {
    state: Weak<Mutex<State>>,
    local: SocketAddr,
    peer: SocketAddr,
}

/// A server's streams, by their tokens.
#[derive(Clone, Default)]
pub struct Listener(Arc<Table>);

struct State {
    tcp: Box<dyn Socket>,
    /// The bytes that have passed straight through.
    written: Crossed,
    read: Crossed,
    reader: Option<Waker>,
    writer: Option<Waker>,
    meter: Option<Meter>,
    active: Option<Box<Active>>,
}

struct Active {
    machine: Shortcut,
    began: Instant,
    send: SendDatagram,
    /// At a server, the port from which the client last sent. A NAT may change it.
    peer_port: u16,
    /// `None` once the task's runtime has stopped, since using it would then panic.
    timer: Option<Pin<Box<Sleep>>>,
    task: Waker,
    write_error: Option<io::ErrorKind>,
    metered_bytes: usize,
}

fn register(slot: &mut Option<Waker>, context: &Context<'_>) {
    slot.get_or_insert_with(|| context.waker().clone()).clone_from(context.waker());
}

fn wake(slot: &mut Option<Waker>) {
    slot.take().into_iter().for_each(Waker::wake);
}

impl Stream {
    fn new(tcp: Box<dyn Socket>, meter: Option<Meter>) -> Self {
        let (written, read) = Default::default();
        let state = State { tcp, written, read, reader: None, writer: None, meter, active: None };
        Self { state: Arc::new(Mutex::new(state)), entry: None }
    }

    pub fn of_client(tcp: TcpStream) -> io::Result<(Self, Control)> {
        socket2::SockRef::from(&tcp)
            .set_tcp_keepalive(&socket2::TcpKeepalive::new().with_time(TCP_KEEPALIVE))?;
        let (local, peer) = (tcp.local_addr()?, tcp.peer_addr()?);
        let stream = Self::new(Box::new(tcp), None);
        let control = Control { state: Arc::downgrade(&stream.state), local, peer };
        Ok((stream, control))
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.entry.as_ref().inspect(|(token, table)| drop(table.lock().remove(token)));
        let state = &mut *self.state.lock();
        if let Some(mut active) = state.active.take() {
            active.machine.close();
            active.write_tcp(active.began.elapsed(), &mut state.tcp);
            active.task.wake();
        }
    }
}

impl Control {
    /// Begins to try UDP, with the token that the server has sent. Call it once, within a runtime.
    pub fn open(&self, token: u64) -> io::Result<()> {
        let Some(shared) = self.state.upgrade() else { return Ok(()) };
        let mut local = self.local;
        local.set_port(0);
        let socket = std::net::UdpSocket::bind(local)?;
        let _ = socket2::SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES);
        socket.connect(self.peer)?;
        socket.set_nonblocking(true)?;
        let socket = Arc::new(UdpSocket::from_std(socket)?);
        let sending = socket.clone();
        // Tokio's own `try_send` fails until it has seen that the socket is writable.
        let send = Box::new(move |datagram: &[u8]| drop(socket2::SockRef::from(&*sending).send(datagram)));
        shared.lock().activate(Side::Client, token, send);
        tokio::spawn(run(Task(self.state.clone()), Some(socket)));
        Ok(())
    }

    /// See [`Shortcut::hurry`].
    pub fn hurry(&self) {
        if let Some(shared) = self.state.upgrade()
            && let Some(active) = &mut shared.lock().active
        {
            active.machine.hurry(active.began.elapsed());
        }
    }
}

impl Listener {
    /// Returns the stream and its token, which only the caller may be told. `meter` is told how much memory the stream holds.
    pub fn accept(
        &self,
        tcp: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        peer: IpAddr,
        meter: impl FnMut(usize) + Send + 'static,
    ) -> (Stream, u64) {
        let (mut stream, token) =
            (Stream::new(Box::new(tcp), Some(Box::new(meter))), rand::random_range(1..=u64::MAX));
        self.0.lock().insert(token, (peer.to_canonical(), Arc::downgrade(&stream.state)));
        stream.entry = Some((token, self.0.clone()));
        (stream, token)
    }

    /// Returns whether the datagram was for one of the streams. `reply` makes a function that sends to where it came from.
    /// Call it from one task only.
    pub fn handle_datagram<S: Fn(&[u8]) + Send + 'static>(
        &self,
        from: SocketAddr,
        datagram: &[u8],
        reply: impl Fn() -> S,
    ) -> bool {
        let Some(token) = packet::token_of(datagram) else { return false };
        // TCP's handshake has proved this address, so nobody can have us send to another.
        let entry = self.0.lock().get(&token).filter(|(peer, _)| *peer == from.ip().to_canonical()).cloned();
        let Some(shared) = entry.and_then(|(_, state)| state.upgrade()) else { return false };
        if shared.lock().active.is_none() {
            shared.lock().activate(Side::Server, token, Box::new(reply()));
            // A runtime that is stopping drops the task here, so the state must not be locked.
            tokio::spawn(run(Task(Arc::downgrade(&shared)), None));
        }
        let state = &mut *shared.lock();
        if let Some(active) = &mut state.active
            && active.machine.handle_datagram(active.began.elapsed(), datagram)
            && std::mem::replace(&mut active.peer_port, from.port()) != from.port()
        {
            active.send = Box::new(reply());
        }
        state.pump();
        true
    }
}

struct Task(Weak<Mutex<State>>);

impl Drop for Task {
    fn drop(&mut self) {
        if let Some(shared) = self.0.upgrade()
            && let Some(active) = &mut shared.lock().active
        {
            active.timer = None;
            active.machine.close();
        }
    }
}

async fn run(task: Task, socket: Option<Arc<UdpSocket>>) {
    poll_fn(|context| {
        let Some(shared) = task.0.upgrade() else { return Poll::Ready(()) };
        let state = &mut *shared.lock();
        let Some(active) = &mut state.active else { return Poll::Ready(()) };
        active.task.clone_from(context.waker());
        socket.as_ref().inspect(|socket| active.read_datagrams(socket, context));
        state.pump();
        Poll::Pending
    })
    .await
}

impl Active {
    fn write_tcp(&mut self, now: Duration, tcp: &mut Box<dyn Socket>) {
        let task = &mut Context::from_waker(&self.task);
        while self.write_error.is_none()
            && let bytes @ [_, ..] = self.machine.tcp_output(now)
            && let Poll::Ready(written) = Pin::new(&mut *tcp).poll_write(task, bytes)
        {
            match written {
                Ok(count) => self.machine.handle_tcp_written(count),
                Err(error) => self.write_error = Some(error.kind()),
            }
        }
    }

    /// Not inlined, or every read that passes straight through would touch each page of this buffer.
    #[inline(never)]
    fn read_tcp(&mut self, tcp: &mut Box<dyn Socket>, context: &mut Context<'_>) -> Poll<io::Result<usize>> {
        let mut space = [MaybeUninit::uninit(); FRAME_BYTES_MAX];
        let mut bytes = ReadBuf::uninit(&mut space);
        ready!(Pin::new(tcp).poll_read(context, &mut bytes))?;
        if !bytes.filled().is_empty() {
            self.machine.handle_tcp(self.began.elapsed(), bytes.filled())?;
        }
        Poll::Ready(Ok(bytes.filled().len()))
    }

    fn read_datagrams(&mut self, socket: &UdpSocket, context: &mut Context<'_>) {
        let mut space = [MaybeUninit::uninit(); DATAGRAM_BYTES_MAX];
        for _ in 0..READ_BURST {
            let mut datagram = ReadBuf::uninit(&mut space);
            // An error comes from an ICMP message, and leaves the datagram empty.
            if socket.poll_recv(context, &mut datagram).is_pending() {
                return;
            }
            self.machine.handle_datagram(self.began.elapsed(), datagram.filled());
        }
        context.waker().wake_by_ref();
    }
}

impl State {
    fn activate(&mut self, side: Side, token: u64, send: SendDatagram) {
        let began = Instant::now();
        self.active = Some(Box::new(Active {
            machine: Shortcut::new(side, token, take(&mut self.written), take(&mut self.read)),
            began,
            send,
            peer_port: 0,
            timer: Some(Box::pin(sleep_until(began))),
            task: Waker::noop().clone(),
            write_error: None,
            metered_bytes: 0,
        }));
    }

    /// Sends what is due, sets the timer, and wakes whoever can go on.
    fn pump(&mut self) {
        let Some(active) = self.active.as_deref_mut() else { return };
        let (now, mut datagram) = (active.began.elapsed(), Vec::new());
        while active.machine.poll_datagram(now, &mut datagram) {
            (active.send)(&datagram);
        }
        active.write_tcp(now, &mut self.tcp);
        if let Some((timer, due)) = active.timer.as_mut().zip(active.machine.next_tick(now)) {
            // Ringing early costs less than moving the timer for every packet.
            if active.began + due < timer.deadline() || timer.is_elapsed() {
                timer.as_mut().reset(active.began + due);
            }
            if timer.as_mut().poll(&mut Context::from_waker(&active.task)).is_ready() {
                active.task.wake_by_ref();
            }
        }
        let bytes = active.machine.memory_bytes() / METER_STEP_BYTES * METER_STEP_BYTES;
        if let Some(meter) = &mut self.meter
            && std::mem::replace(&mut active.metered_bytes, bytes) != bytes
        {
            meter(bytes);
        }
        if !active.machine.readable().is_empty() {
            wake(&mut self.reader);
        }
        if active.machine.room() > 0 || active.write_error.is_some() {
            wake(&mut self.writer);
        }
    }

    fn poll_read(&mut self, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let Some(active) = self.active.as_deref_mut() else {
            let before = buffer.filled().len();
            ready!(Pin::new(&mut self.tcp).poll_read(context, buffer))?;
            self.read.extend(&buffer.filled()[before..]);
            return Poll::Ready(Ok(()));
        };
        while active.machine.readable().is_empty() {
            if ready!(active.read_tcp(&mut self.tcp, context))? == 0 {
                return Poll::Ready(Ok(()));
            }
        }
        let count = active.machine.readable().len().min(buffer.remaining());
        buffer.put_slice(&active.machine.readable()[..count]);
        active.machine.consume(active.began.elapsed(), count);
        self.reader = None;
        self.pump();
        Poll::Ready(Ok(()))
    }

    fn poll_write(&mut self, context: &mut Context<'_>, slices: &[IoSlice<'_>]) -> Poll<io::Result<usize>> {
        let Some(active) = self.active.as_deref_mut() else {
            let tcp = Pin::new(&mut self.tcp);
            let count = ready!(match slices {
                [only] => tcp.poll_write(context, only),
                _ => tcp.poll_write_vectored(context, slices),
            })?;
            let mut left = count;
            for slice in slices {
                let part = &slice[..slice.len().min(left)];
                self.written.extend(part);
                left -= part.len();
            }
            return Poll::Ready(Ok(count));
        };
        active.write_error.map_or(Ok(()), Err)?;
        let (room, mut count) = (active.machine.room(), 0);
        if room == 0 {
            return Poll::Pending;
        }
        for slice in slices {
            let part = &slice[..slice.len().min(room - count)];
            active.machine.write(part);
            count += part.len();
        }
        self.pump();
        Poll::Ready(Ok(count))
    }

    fn poll_shutdown(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.active.iter_mut().for_each(|active| active.machine.close());
        self.pump();
        match &self.active {
            Some(active) if !active.machine.is_flushed() && active.write_error.is_none() => Poll::Pending,
            _ => Pin::new(&mut self.tcp).poll_shutdown(context),
        }
    }
}

impl Stream {
    fn poll_writing<T>(
        &self,
        context: &mut Context<'_>,
        attempt: impl FnOnce(&mut State, &mut Context<'_>) -> Poll<T>,
    ) -> Poll<T> {
        let state = &mut *self.state.lock();
        state.writer = None;
        let result = attempt(state, context);
        if result.is_pending() {
            register(&mut state.writer, context);
        }
        result
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let state = &mut *self.state.lock();
        let result = state.poll_read(context, buffer);
        if result.is_pending() {
            register(&mut state.reader, context);
        }
        result
    }
}

impl AsyncWrite for Stream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.poll_writing(context, |state, context| state.poll_write(context, slices))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// What has been written is on its way, as it is in a socket's buffer.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_writing(context, State::poll_shutdown)
    }
}
