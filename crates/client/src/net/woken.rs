//! Spares a busy task the polls of a future that seldom has news.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

/// Polls its future only after that future's own waker has been woken.
pub struct WhenWoken<F: ?Sized> {
    future: Pin<Box<F>>,
    signal: Option<Arc<Signal>>,
}

struct Signal {
    is_woken: AtomicBool,
    task: Waker,
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        self.is_woken.store(true, Ordering::Release);
        self.task.wake_by_ref();
    }
}

impl<F: ?Sized> WhenWoken<F> {
    pub fn new(future: Pin<Box<F>>) -> Self {
        Self { future, signal: None }
    }
}

impl<F: Future + ?Sized> Future for WhenWoken<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        let Self { future, signal } = self.get_mut();
        let signal = match signal {
            Some(signal) if signal.task.will_wake(context.waker()) => signal,
            _ => signal.insert(Arc::new(Signal { is_woken: true.into(), task: context.waker().clone() })),
        };
        match signal.is_woken.swap(false, Ordering::Acquire) {
            true => future.as_mut().poll(&mut Context::from_waker(&signal.clone().into())),
            false => Poll::Pending,
        }
    }
}
