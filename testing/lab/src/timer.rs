//! Sleeping to a tenth of a millisecond. Tokio's timer rounds up to whole ones, which would make every
//! relayed round trip about 2 ms longer than the scenario says.
//!
//! The timers of a thread share one in the kernel, since each of those takes a file, and the lab has thousands of relays.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::sync::{Arc, Weak};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use parking_lot::Mutex;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// One task's timer. It stays set when a wait is cancelled, so a deadline that merely moves later costs nothing.
#[derive(Default)]
pub struct Timer {
    /// Those of the thread on which it first waited.
    alarms: Option<Arc<Alarms>>,
    set_for: Option<Alarm>,
    last_rang: Option<Instant>,
    interval_min: Duration,
}

/// The number tells apart those of one time.
type Alarm = (Instant, u64);

struct Alarms {
    file: AsyncFd<File>,
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    wakers: BTreeMap<Alarm, Waker>,
    last_number: u64,
    /// When the kernel's timer rings.
    set_for: Option<Instant>,
}

struct File(TimerFd);

impl AsRawFd for File {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_fd().as_raw_fd()
    }
}

impl Timer {
    /// A timer that rings at most this often.
    pub fn at_most_every(interval_min: Duration) -> Timer {
        Timer { alarms: None, set_for: None, last_rang: None, interval_min }
    }

    /// Waits until `time`, or until an earlier time for which the timer is still set.
    pub async fn wait(&mut self, time: Instant) {
        let time = self.last_rang.map_or(time, |rang| time.max(rang + self.interval_min));
        let time = self.set_for.map_or(time, |(set_for, _)| time.min(set_for));
        poll_fn(|context| {
            if Instant::now() >= time {
                return Poll::Ready(());
            }
            if self.set_for.is_none_or(|(set_for, _)| time < set_for) {
                self.clear();
                let alarms = self.alarms.get_or_insert_with(Alarms::of_this_thread);
                self.set_for = Some(alarms.add(time, context.waker().clone()));
            }
            Poll::Pending
        })
        .await;
        self.clear();
        self.last_rang = Some(Instant::now());
    }

    fn clear(&mut self) {
        if let Some((alarms, alarm)) = self.alarms.as_ref().zip(self.set_for.take()) {
            alarms.queue.lock().wakers.remove(&alarm);
        }
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        self.clear();
    }
}

impl Alarms {
    fn of_this_thread() -> Arc<Alarms> {
        thread_local!(static ALARMS: RefCell<Weak<Alarms>> = RefCell::default());
        ALARMS.with_borrow(Weak::upgrade).unwrap_or_else(|| {
            let file = TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_CLOEXEC);
            let file = File(file.expect("the lab keeps files to spare"));
            #[allow(deprecated, reason = "it is sound for a type that owns its descriptor, as `File` does")]
            let file = AsyncFd::with_interest(file, Interest::READABLE).expect("a timer can be polled");
            let alarms = Arc::new(Alarms { file, queue: Mutex::default() });
            ALARMS.set(Arc::downgrade(&alarms));
            tokio::spawn(alarms.clone().ring());
            alarms
        })
    }

    fn add(&self, time: Instant, waker: Waker) -> Alarm {
        let mut queue = self.queue.lock();
        queue.last_number += 1;
        let alarm = (time, queue.last_number);
        queue.wakers.insert(alarm, waker);
        self.ring_by(&mut queue, time);
        alarm
    }

    fn ring_by(&self, queue: &mut Queue, time: Instant) {
        if queue.set_for.is_none_or(|set_for| time < set_for) {
            queue.set_for = Some(time);
            // No time at all would switch it off.
            let left = time.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
            let set = self.file.get_ref().0.set(Expiration::OneShot(left.into()), TimerSetTimeFlags::empty());
            set.expect("any time to come is valid");
        }
    }

    fn wake_those_due(&self) {
        let (mut queue, now) = (self.queue.lock(), Instant::now());
        while let Some(first) = queue.wakers.first_entry().filter(|first| first.key().0 <= now) {
            first.remove().wake();
        }
    }

    /// Setting the timer clears its count, and each expiry is a new edge for epoll. So the file is never read.
    async fn ring(self: Arc<Self>) {
        while let Ok(mut ready) = self.file.readable().await {
            ready.clear_ready();
            self.wake_those_due();
            // They run first and name their next times, or each would set the kernel's timer again.
            let mut has_yielded = false;
            poll_fn(|context| match std::mem::replace(&mut has_yielded, true) {
                true => Poll::Ready(()),
                false => {
                    context.waker().wake_by_ref();
                    Poll::Pending
                }
            })
            .await;
            let mut queue = self.queue.lock();
            queue.set_for = None;
            if let Some((&(next, _), _)) = queue.wakers.first_key_value() {
                self.ring_by(&mut queue, next);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn it_rings_again_and_again_and_never_early_even_after_cancelled_waits() {
        let mut timer = Timer::default();
        for micros in (0..2000).step_by(20) {
            let far = timer.wait(Instant::now() + Duration::from_secs(3600));
            assert!(futures::FutureExt::now_or_never(far).is_none());
            let time = Instant::now() + Duration::from_micros(micros);
            timer.wait(time).await;
            assert!(Instant::now() >= time);
        }
    }

    #[tokio::test]
    async fn a_threads_timers_share_one_file_and_each_rings_at_its_own_time() {
        let start = Instant::now();
        let waits = (0..2000).map(|number| async move {
            let (mut timer, time) =
                (Timer::default(), start + Duration::from_micros(50_000 + number * 7919 % 20_000));
            timer.wait(time).await;
            assert!(Instant::now() >= time);
            timer
        });
        let timers = futures::future::try_join_all(waits.map(tokio::spawn)).await.unwrap();
        let files = timers.iter().filter_map(|it| Some(it.alarms.as_ref()?.file.as_raw_fd()));
        assert!(std::collections::BTreeSet::from_iter(files).len() <= 1);
    }
}
