//! Runs a connection's HTTP/2 and the handlers of its streams, on its account.
//!
//! A few handlers at a time get their first poll in the connection's own task. A get from memory is answered there, and an append
//! is submitted, without the way to another thread and back. One that has to wait gets a task of its own.
//!
//! The *residents* never do. They are the readers of request bodies, the pipelines, and the calls that only wait for an append. One
//! poll of the connection reads the socket, lets them work, and writes what they have sent. So a slot's answers take one wake-up.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll, Wake, Waker};

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::task::AtomicWaker;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;

use super::connections::Connection;
use crate::limits::{FINISHED_PER_POLL_MAX, STARTED_IN_PLACE_MAX};

pub struct Executor {
    connection: Arc<Connection>,
    arrivals: Mutex<Arrivals>,
    task: Arc<Task>,
    /// While it is set, the connection may be at the door. No handler gets its first poll there.
    pub may_wait: Arc<AtomicBool>,
}

#[derive(Default)]
struct Arrivals {
    unstarted: Vec<BoxFuture<'static, ()>>,
    residents: Vec<BoxFuture<'static, ()>>,
}

#[derive(Default)]
struct Task {
    /// It will look at the gates again before it sleeps. A task that wakes itself also wakes an idle thread.
    is_polling: AtomicBool,
    has_arrivals: AtomicBool,
    waker: AtomicWaker,
}

impl Task {
    fn wake(&self) {
        if !self.is_polling.load(SeqCst) {
            self.waker.wake();
        }
    }
}

/// Notes that one part of a connection was woken, so that only that part is polled.
struct Gate {
    is_woken: AtomicBool,
    task: Arc<Task>,
}

impl Wake for Gate {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.is_woken.store(true, SeqCst);
        self.task.wake();
    }
}

impl Executor {
    pub fn new(connection: Arc<Connection>) -> Arc<Self> {
        Arc::new(Self {
            connection,
            arrivals: Mutex::default(),
            task: Arc::default(),
            may_wait: Arc::default(),
        })
    }

    /// Runs the protocol, which calls [`Self::execute`] for each request.
    pub async fn drive<T>(&self, protocol: impl Future<Output = T>) -> T {
        let gates = [(); 2].map(|()| Arc::new(Gate { is_woken: true.into(), task: self.task.clone() }));
        let [protocol_waker, residents_waker] = gates.clone().map(Waker::from);
        let [protocol_gate, residents_gate] = &gates;
        // `FuturesUnordered` yields whenever it has polled all of its futures. With one resident, that would happen for every
        // message. A future that is never woken prevents it.
        let mut residents = FuturesUnordered::from_iter([std::future::pending().boxed()]);
        let (mut protocol, _close) = (pin!(protocol), Close(self));
        std::future::poll_fn(|context| {
            self.task.waker.register(context.waker());
            self.task.is_polling.store(true, SeqCst);
            let mut poll_protocol = || match protocol_gate.is_woken.swap(false, SeqCst) {
                true => protocol.as_mut().poll(&mut Context::from_waker(&protocol_waker)),
                false => Poll::Pending,
            };
            let mut polled = poll_protocol();
            if polled.is_pending() && self.poll_streams(&mut residents, residents_gate, &residents_waker) {
                polled = poll_protocol();
            }
            self.task.is_polling.store(false, SeqCst);
            if gates.iter().any(|gate| gate.is_woken.load(SeqCst)) || self.task.has_arrivals.load(SeqCst) {
                context.waker().wake_by_ref();
            }
            polled
        })
        .await
    }

    /// Polls the residents that were woken, and starts the new streams. Returns whether there were any of either.
    fn poll_streams(
        &self,
        residents: &mut FuturesUnordered<BoxFuture<'static, ()>>,
        gate: &Gate,
        waker: &Waker,
    ) -> bool {
        let has_arrivals = self.task.has_arrivals.swap(false, SeqCst);
        let arrivals =
            if has_arrivals { std::mem::take(&mut *self.arrivals.lock()) } else { Arrivals::default() };
        residents.extend(arrivals.residents);
        if !gate.is_woken.swap(false, SeqCst) && !has_arrivals {
            return false;
        }
        let context = &mut Context::from_waker(waker);
        let finished = std::iter::from_fn(|| {
            matches!(residents.poll_next_unpin(context), Poll::Ready(Some(()))).then_some(())
        });
        if finished.take(FINISHED_PER_POLL_MAX).count() == FINISHED_PER_POLL_MAX {
            waker.wake_by_ref();
        }
        for mut stream in arrivals.unstarted {
            if crate::door::is_here() || stream.poll_unpin(context).is_pending() {
                tokio::spawn(self.connection.run(stream));
            }
        }
        true
    }

    pub fn execute(&self, stream: impl Future<Output: Send> + Send + 'static) {
        let mut arrivals = self.arrivals.lock();
        if arrivals.unstarted.len() < STARTED_IN_PLACE_MAX {
            arrivals.unstarted.push(stream.map(drop).boxed());
            self.task.has_arrivals.store(true, SeqCst);
        } else {
            tokio::spawn(self.connection.run(stream));
        }
    }

    /// For a stream that does little but wait. It may wait for the store's lock too, so at the door it gets a task after all.
    pub fn execute_in_place(&self, stream: impl Future<Output: Send> + Send + 'static) {
        let (mut stream, connection) = (Some(stream.map(drop).boxed()), self.connection.clone());
        self.keep(Box::pin(std::future::poll_fn(move |context| {
            if let Some(stream) = stream.take_if(|_| crate::door::is_here()) {
                tokio::spawn(connection.run(stream));
            }
            stream.as_mut().map_or(Poll::Ready(()), |stream| stream.poll_unpin(context))
        })));
    }

    /// Has the connection poll this future itself. Any thread may call it.
    pub fn keep(&self, resident: BoxFuture<'static, ()>) {
        self.arrivals.lock().residents.push(resident);
        self.task.has_arrivals.store(true, SeqCst);
        self.task.wake();
    }
}

/// Drops the streams that never started, which may hold the executor.
struct Close<'a>(&'a Executor);

impl Drop for Close<'_> {
    fn drop(&mut self) {
        let arrivals = std::mem::take(&mut *self.0.arrivals.lock());
        drop(arrivals);
    }
}
