//! Runs the handlers of a connection's HTTP/2 streams, on its account.
//!
//! A few at a time get their first poll in the connection's own task. A get from memory is answered there, and an append is
//! submitted, without the way to another thread and back. One that has to wait gets a task of its own.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll, Wake, Waker};

use futures::FutureExt;
use futures::future::BoxFuture;
use futures::task::AtomicWaker;
use parking_lot::Mutex;

use super::connections::Connection;
use crate::limits::STARTED_IN_PLACE_MAX;

pub struct Executor {
    connection: Arc<Connection>,
    unstarted: Mutex<Vec<BoxFuture<'static, ()>>>,
    /// For the protocol, and for the readers of request bodies.
    gate: Arc<Gate>,
    readers_gate: Arc<Gate>,
}

/// Wakes the connection's task, unless that is about to poll again anyway. A task that wakes itself also wakes an idle thread.
#[derive(Default)]
struct Gate {
    is_shut: AtomicBool,
    task: AtomicWaker,
}

impl Wake for Gate {
    fn wake(self: Arc<Self>) {
        if !self.is_shut.load(SeqCst) {
            self.task.wake();
        }
    }
}

impl Executor {
    pub fn new(connection: Arc<Connection>) -> Self {
        Self { connection, unstarted: Mutex::default(), gate: Arc::default(), readers_gate: Arc::default() }
    }

    /// Polls the protocol, and then the readers of its request bodies. If there are new streams it starts them, and polls
    /// both once more to write what they have answered.
    pub fn poll<T>(
        &self,
        context: &mut Context<'_>,
        mut protocol: Pin<&mut impl Future<Output = T>>,
        read_bodies: impl Fn(&mut Context<'_>),
    ) -> Poll<T> {
        self.gate.task.register(context.waker());
        self.readers_gate.task.register(context.waker());
        let [waker, readers_waker] = [&self.gate, &self.readers_gate].map(|gate| Waker::from(gate.clone()));
        let context = &mut Context::from_waker(&waker);
        for may_repeat in [true, false] {
            self.readers_gate.is_shut.store(true, SeqCst);
            let polled = protocol.as_mut().poll(context);
            let streams = std::mem::take(&mut *self.unstarted.lock());
            if polled.is_ready() {
                return polled;
            }
            let repeats = may_repeat && !streams.is_empty();
            self.gate.is_shut.store(repeats, SeqCst);
            self.readers_gate.is_shut.store(repeats, SeqCst);
            read_bodies(&mut Context::from_waker(&readers_waker));
            for mut stream in streams {
                if stream.poll_unpin(context).is_pending() {
                    tokio::spawn(self.connection.run(stream));
                }
            }
            self.gate.is_shut.store(false, SeqCst);
            if !repeats {
                break;
            }
        }
        Poll::Pending
    }

    pub fn execute(&self, stream: impl Future<Output: Send> + Send + 'static) {
        let mut unstarted = self.unstarted.lock();
        if unstarted.len() < STARTED_IN_PLACE_MAX {
            unstarted.push(stream.map(drop).boxed());
        } else {
            tokio::spawn(self.connection.run(stream));
        }
    }
}
