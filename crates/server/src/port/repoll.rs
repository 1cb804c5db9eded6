//! Polls a future again on the spot if it wakes itself.
//!
//! The runtime takes such a wake-up for a yield, and wakes an idle thread to steal the task. A connection does that for every message:
//! its protocol wakes its own readers of bodies. At light load, waking those threads costs more than the messages do.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll, Wake, Waker};

use futures::task::AtomicWaker;

const POLLING: u8 = 1;
const WOKEN: u8 = 2;

/// A future that wakes itself twice running does mean to yield.
const POLLS_MAX: usize = 2;

pub struct Repoll<F> {
    work: Pin<Box<F>>,
    relay: Arc<Relay>,
    waker: Waker,
}

/// Passes on the wake-ups that come between polls.
#[derive(Default)]
struct Relay {
    state: AtomicU8,
    task: AtomicWaker,
}

impl Wake for Relay {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.state.fetch_or(WOKEN, SeqCst) & POLLING == 0 {
            self.task.wake();
        }
    }
}

impl<F> Repoll<F> {
    pub fn new(work: F) -> Self {
        let relay = Arc::<Relay>::default();
        Self { work: Box::pin(work), waker: relay.clone().into(), relay }
    }
}

impl<F: Future> Future for Repoll<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<F::Output> {
        let Self { work, relay, waker } = self.get_mut();
        relay.task.register(context.waker());
        for _ in 0..POLLS_MAX {
            relay.state.store(POLLING, SeqCst);
            let poll = work.as_mut().poll(&mut Context::from_waker(waker));
            if relay.state.swap(0, SeqCst) & WOKEN == 0 || poll.is_ready() {
                return poll;
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Wakes(AtomicU8);

    impl Wake for Wakes {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, SeqCst);
        }
    }

    #[test]
    fn one_wake_up_within_a_poll_is_absorbed_and_no_other() {
        for (own_wakes, expected) in [(0, (1, 0)), (1, (2, 0)), (9, (2, 1))] {
            let (wakes, mut wakers) = (Arc::new(Wakes::default()), Vec::new());
            let mut future = Repoll::new(std::future::poll_fn(|context| {
                if wakers.len() < own_wakes {
                    context.waker().wake_by_ref();
                }
                wakers.push(context.waker().clone());
                Poll::<()>::Pending
            }));
            assert!(Pin::new(&mut future).poll(&mut Context::from_waker(&wakes.clone().into())).is_pending());
            drop(future);
            assert_eq!((wakers.len(), wakes.0.load(SeqCst)), expected);
            wakers[0].wake_by_ref();
            assert_eq!(wakes.0.load(SeqCst), expected.1 + 1);
        }
    }
}
