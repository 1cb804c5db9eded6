//! Whether a socket at the door can be read or written.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll};

use futures::task::AtomicWaker;

/// What the door's events have said of a socket. They come only when its state changes.
#[derive(Default)]
pub struct Readiness {
    pub read: Direction,
    pub write: Direction,
    /// The end of input is read after the last bytes, and has no event of its own then.
    pub has_ended: AtomicBool,
}

#[derive(Default)]
pub struct Direction {
    is_exhausted: AtomicBool,
    waker: AtomicWaker,
}

impl Readiness {
    pub fn handle(&self, event: &mio::event::Event) {
        let has_ended = event.is_read_closed() || event.is_write_closed() || event.is_error();
        self.has_ended.fetch_or(has_ended, SeqCst);
        for (direction, is_ready) in [(&self.read, event.is_readable()), (&self.write, event.is_writable())] {
            if (is_ready || has_ended) && direction.is_exhausted.swap(false, SeqCst) {
                direction.waker.wake();
            }
        }
    }
}

impl Direction {
    /// `attempt` gives a count of bytes, and whether another attempt would have to wait.
    pub fn poll(
        &self,
        context: &mut Context<'_>,
        attempt: impl FnOnce() -> io::Result<(usize, bool)>,
    ) -> Poll<io::Result<usize>> {
        self.waker.register(context.waker());
        // It is set before the attempt, so that an event which comes meanwhile is not lost.
        if self.is_exhausted.swap(true, SeqCst) {
            return Poll::Pending;
        }
        match attempt() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Poll::Pending,
            Ok((count, true)) => Poll::Ready(Ok(count)),
            result => {
                self.is_exhausted.store(false, SeqCst);
                Poll::Ready(result.map(|(count, _)| count))
            }
        }
    }
}
