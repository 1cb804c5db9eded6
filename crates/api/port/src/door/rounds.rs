//! The door's thread, and the connections that move between it and the runtime.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashMap};
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use futures::task::AtomicWaker;
use parking_lot::{Condvar, Mutex};
use quorumline_host::clock::thread_time;

use super::readiness::Readiness;
use crate::limits::{DOOR_ABSENCE, DOOR_EVENTS_MAX};

/// The token of [`Door::bell`]. Sockets count theirs from 0.
const BELL: mio::Token = mio::Token(usize::MAX);

/// What the door needs of the replica behind it.
pub trait Pace: Send + Sync {
    /// How long a busy door lets inputs gather at most. While this is `None`, connections stay on the runtime.
    fn rest(&self) -> Option<Duration>;

    /// A round, or one poll of a connection on the runtime, has called [`hand_over_later`] and is over.
    fn hand_over(&self);
}

pub struct Door {
    pace: Arc<dyn Pace>,
    pub(super) registry: mio::Registry,
    bell: mio::Waker,
    queue: Mutex<Queue>,
    /// Ends a rest.
    has_woken: Condvar,
    /// By token, and the last token that was given out.
    pub(super) sockets: Mutex<(HashMap<usize, Arc<Readiness>>, usize)>,
}

#[derive(Default)]
struct Queue {
    woken: Vec<Arc<Seat>>,
    /// The thread waits for its sockets, so only the bell wakes it.
    is_parked: bool,
    is_stopped: bool,
}

thread_local! {
    /// Set on the door's own thread.
    pub static HERE: RefCell<Option<Arc<Door>>> = const { RefCell::new(None) };
    pub static ALARMS: RefCell<BTreeMap<Instant, Vec<Waker>>> = const { RefCell::new(BTreeMap::new()) };
    /// `None` unless this thread is within a round or a connection's poll.
    static HAS_CALLS: Cell<Option<bool>> = const { Cell::new(None) };
}

pub(crate) fn is_here() -> bool {
    HERE.with_borrow(Option::is_some)
}

fn next_alarm() -> Option<Instant> {
    ALARMS.with_borrow(|all| all.keys().next().copied())
}

/// Has [`Pace::hand_over`] called once this round, or this poll of a connection, has made all its calls. Returns false anywhere else.
pub fn hand_over_later() -> bool {
    HAS_CALLS.set(HAS_CALLS.get().and(Some(true)));
    HAS_CALLS.get().is_some()
}

/// Stops the door's thread when it is dropped, which must be before the runtime is.
pub struct Running(Arc<Door>, Option<JoinHandle<()>>);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.queue.lock().is_stopped = true;
        _ = self.0.bell.wake();
        self.0.has_woken.notify_one();
        self.1.take().map(JoinHandle::join);
        let woken = std::mem::take(&mut self.0.queue.lock().woken);
        woken.iter().for_each(|seat| seat.leave());
    }
}

impl Door {
    /// Needs a runtime, which the door's connections use for their tasks and their slow timers.
    pub fn start(pace: Arc<dyn Pace>, round_max: Duration) -> io::Result<(Arc<Self>, Running)> {
        let (poll, runtime) = (mio::Poll::new()?, tokio::runtime::Handle::current());
        let (registry, bell) = (poll.registry().try_clone()?, mio::Waker::new(poll.registry(), BELL)?);
        let (queue, has_woken, sockets) = Default::default();
        let door = Arc::new(Self { pace, registry, bell, queue, has_woken, sockets });
        let own = door.clone();
        let thread = std::thread::Builder::new().name("door".into()).spawn(move || {
            let _within = runtime.enter();
            HERE.set(Some(own.clone()));
            own.run(poll, round_max);
        })?;
        Ok((door.clone(), Running(door, Some(thread))))
    }

    fn run(&self, mut poll: mio::Poll, round_max: Duration) {
        let (mut events, mut round) = (mio::Events::with_capacity(DOOR_EVENTS_MAX), Vec::new());
        let mut last_began = Instant::now();
        let round_max = std::env::var("DOOR_MS").map_or(round_max, |it| Duration::from_millis(it.parse().unwrap()));
        while self.wait(&mut poll, &mut events) {
            let (began, spent) = (Instant::now(), thread_time());
            {
                let (sockets, _) = &*self.sockets.lock();
                for event in &events {
                    sockets.get(&event.token().0).inspect(|socket| socket.handle(event));
                }
            }
            let due = || {
                ALARMS
                    .with_borrow_mut(|all| Some(all.first_entry().filter(|it| *it.key() <= began)?.remove()))
            };
            std::iter::from_fn(due).flatten().for_each(Waker::wake);

            std::mem::swap(&mut round, &mut self.queue.lock().woken);
            let mut is_overrun = false;
            HAS_CALLS.set(Some(false));
            for seat in round.drain(..) {
                if !is_overrun {
                    seat.take_turn();
                    // A starved host is no reason to leave: the runtime would need more of it.
                    is_overrun = began.elapsed() > round_max && thread_time() - spent > round_max;
                }
                if is_overrun {
                    seat.leave();
                }
            }
            self.hand_over();

            // Where inputs are sparse, a rest would only be one more wake-up.
            let rest = self.pace.rest().unwrap_or_default();
            if events.iter().count() < DOOR_EVENTS_MAX && began < last_began + 2 * rest {
                self.rest_until(began + rest);
            }
            last_began = began;
        }
    }

    /// Ignores the sockets until then, or until a connection has something to send.
    fn rest_until(&self, end: Instant) {
        let mut queue = self.queue.lock();
        if queue.woken.is_empty() && !queue.is_stopped {
            self.has_woken.wait_until(&mut queue, next_alarm().map_or(end, |alarm| alarm.min(end)));
        }
    }

    fn hand_over(&self) {
        if HAS_CALLS.take() == Some(true) {
            self.pace.hand_over();
        }
    }

    /// Waits until there is something to do. Returns false if that is to stop.
    fn wait(&self, poll: &mut mio::Poll, events: &mut mio::Events) -> bool {
        let is_idle = {
            let mut queue = self.queue.lock();
            queue.is_parked = queue.woken.is_empty();
            queue.is_parked
        };
        let alarm = next_alarm().map(|alarm| alarm.saturating_duration_since(Instant::now()));
        match poll.poll(events, if is_idle { alarm } else { Some(Duration::ZERO) }) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => {
                panic!("cannot wait for sockets: {error}")
            }
            _ => {}
        }
        let mut queue = self.queue.lock();
        queue.is_parked = false;
        !queue.is_stopped
    }

    /// Polls `connection` to its end: here while `is_wanted` is set, and otherwise in the caller's task.
    pub async fn host<T: Send + 'static>(
        self: &Arc<Self>,
        connection: impl Future<Output = T> + Send + 'static,
        is_wanted: Arc<AtomicBool>,
    ) -> T {
        let (end, mut ended) = tokio::sync::oneshot::channel();
        let seat = Arc::new(Seat {
            door: self.clone(),
            connection: Mutex::new(Some(Box::pin(async move { _ = end.send(connection.await) }))),
            is_wanted,
            is_at_door: false.into(),
            is_queued: false.into(),
            returns_at: Mutex::new(None),
            host: AtomicWaker::new(),
        });
        let _vacate = Vacate(&seat);
        std::future::poll_fn(|context| {
            seat.host.register(context.waker());
            if !seat.is_at_door.load(SeqCst) {
                HAS_CALLS.set(Some(false));
                seat.poll(context);
                self.hand_over();
                if seat.is_wanted.load(Relaxed) && seat.may_return() && self.pace.rest().is_some() {
                    seat.is_at_door.store(true, SeqCst);
                    seat.wake_by_ref();
                }
            }
            ended.try_recv().map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }
}

/// One connection, and who polls it.
struct Seat {
    door: Arc<Door>,
    connection: Mutex<Option<BoxFuture<'static, ()>>>,
    is_wanted: Arc<AtomicBool>,
    is_at_door: AtomicBool,
    is_queued: AtomicBool,
    returns_at: Mutex<Option<Instant>>,
    /// The task that polls it on the runtime, and waits for its end.
    host: AtomicWaker,
}

/// Drops the connection with its task, although wakers may keep the seat.
struct Vacate<'a>(&'a Seat);

impl Drop for Vacate<'_> {
    fn drop(&mut self) {
        let connection = self.0.connection.lock().take();
        drop(connection);
    }
}

impl Seat {
    /// Returns whether the connection has ended.
    fn poll(&self, context: &mut Context<'_>) -> bool {
        let mut connection = self.connection.lock();
        connection.take_if(|it| it.as_mut().poll(context).is_ready());
        connection.is_none()
    }

    /// Polls it at the door.
    fn take_turn(self: &Arc<Self>) {
        self.is_queued.store(false, SeqCst);
        if !self.is_at_door.load(SeqCst) || self.poll(&mut Context::from_waker(&Waker::from(self.clone()))) {
            self.host.wake();
        } else if !self.is_wanted.load(Relaxed) {
            self.leave();
        }
    }

    fn leave(&self) {
        *self.returns_at.lock() = Some(Instant::now() + DOOR_ABSENCE.mul_f64(rand::random_range(0.5..1.5)));
        self.is_at_door.store(false, SeqCst);
        self.is_queued.store(false, SeqCst);
        self.host.wake();
    }

    fn may_return(&self) -> bool {
        self.returns_at.lock().is_none_or(|at| at <= Instant::now())
    }
}

impl Wake for Seat {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_at_door.load(SeqCst) {
            return self.host.wake();
        }
        if self.is_queued.swap(true, SeqCst) {
            return;
        }
        let mut queue = self.door.queue.lock();
        if !queue.is_stopped {
            queue.woken.push(self.clone());
        }
        let was_parked = std::mem::take(&mut queue.is_parked);
        drop(queue);
        if was_parked {
            self.door.bell.wake().expect("an event file takes every write");
        } else {
            self.door.has_woken.notify_one();
        }
    }
}
