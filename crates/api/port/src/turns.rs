//! Lets large responses leave a few at a time: of one connection, of one owner, and of the whole port.
//!
//! If thousands of subscriptions each handed over a large value at once, every other call would wait for a thread behind
//! all of their encryption. And HTTP/2 interleaves the streams of a connection, so none would be complete until nearly
//! all were, the client would hold them all, and its heartbeats would wait behind them.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::unconstrained;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::limits::TURN_TIME_MAX;

pub struct Turns(Arc<Queue>);

struct Queue {
    bytes_max: usize,
    time_max: Duration,
    bytes: Arc<Semaphore>,
    /// Only the first in this queue waits for bytes. It guards the turns that were given, oldest first, with their ends.
    queue: tokio::sync::Mutex<VecDeque<(Instant, Weak<Permit>)>>,
}

type Permit = Mutex<Option<OwnedSemaphorePermit>>;

/// It ends when it is dropped, or when its time is up, since a slow client must not hold up the others.
#[derive(Default)]
pub struct Turn(#[expect(dead_code, reason = "it is kept to be dropped")] Arc<Permit>);

impl Turns {
    pub fn new(bytes_max: usize) -> Turns {
        Self::lasting(bytes_max, TURN_TIME_MAX)
    }

    pub fn lasting(bytes_max: usize, time_max: Duration) -> Turns {
        let bytes = Arc::new(Semaphore::new(bytes_max));
        Turns(Arc::new(Queue { bytes_max, time_max, bytes, queue: Default::default() }))
    }

    /// A stream is polled only while its client reads. So a task waits in its place, and a turn that nobody collects just lapses.
    pub async fn take(&self, bytes: usize) -> Turn {
        let mut waiting = Box::pin(self.0.clone().wait(bytes));
        match unconstrained(&mut waiting).now_or_never() {
            Some(turn) => turn,
            None => AbortOnDropHandle::new(tokio::spawn(waiting)).await.unwrap_or_default(),
        }
    }
}

impl Queue {
    async fn wait(self: Arc<Self>, bytes: usize) -> Turn {
        let mut given = self.queue.lock().await;
        let mut acquiring =
            std::pin::pin!(self.bytes.clone().acquire_many_owned(bytes.min(self.bytes_max) as u32));
        let permit = loop {
            let now = Instant::now();
            while let Some((_, turn)) =
                given.pop_front_if(|(end, turn)| *end <= now || turn.strong_count() == 0)
            {
                turn.upgrade().inspect(|permit| *permit.lock() = None);
            }
            let next_end = given.front().map_or(now + self.time_max, |(end, _)| *end);
            tokio::select! {
                biased;
                permit = &mut acquiring => break Arc::new(Mutex::new(permit.ok())),
                () = sleep_until(next_end) => {}
            }
        };
        given.push_back((Instant::now() + self.time_max, Arc::downgrade(&permit)));
        Turn(permit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_response_waits_for_those_before_it_but_not_for_ever() {
        let (turns, began) = (Turns::new(100), Instant::now());
        let _unread = turns.take(1000).await;
        let second = turns.take(60).await;
        assert!(began.elapsed() >= TURN_TIME_MAX);
        drop(second);
        assert!(turns.take(60).now_or_never().is_some());
    }

    #[tokio::test]
    async fn a_waiter_that_is_no_longer_polled_holds_up_nobody() {
        let turns = Turns::new(100);
        let _unread = turns.take(100).await;
        let mut paused = Box::pin(turns.take(100));
        _ = (&mut paused).now_or_never();
        assert!(tokio::time::timeout(Duration::from_secs(10), turns.take(100)).await.is_ok());
    }
}
