//! How far the log can be read here, and where callers wait for it to come further.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use quorumline_api::Recent;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

/// Clones share one value. The role advances it, and the service watches it.
///
/// An advance wakes only those whose position it has reached. It runs on the thread that answers appends,
/// so waking everyone would let one caller's thousands of hopeless waits delay every append.
#[derive(Clone, Default)]
pub struct Position(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    known: u64,
    /// When some positions were reached, oldest first. They are the sparser the older they are.
    recent: Vec<(Instant, u64)>,
    /// By the position that each waits for, and then its number. Dropping a sender wakes its waiter.
    waiters: BTreeMap<(u64, u64), oneshot::Sender<()>>,
    last_number: u64,
    /// When a caller last had to wait.
    wanted_at: Option<Instant>,
    wanted: Arc<Notify>,
}

/// Once thinned, two steps back add a quarter to the age, so about 200 cover a year.
const RECENT_MAX: usize = 512;

impl State {
    fn note_advance(&mut self, now: Instant) {
        self.recent.push((now, self.known));
        if self.recent.len() >= RECENT_MAX {
            let all = std::mem::take(&mut self.recent);
            for (index, &(at, position)) in all.iter().enumerate() {
                let is_close = |(kept, next): (&(Instant, u64), &(Instant, u64))| {
                    next.0 - kept.0 <= ((now - next.0) / 4).max(Duration::from_millis(1))
                };
                if !self.recent.last().zip(all.get(index + 1)).is_some_and(is_close) {
                    self.recent.push((at, position));
                }
            }
        }
    }

    fn want(&mut self) {
        self.wanted_at = Some(Instant::now());
        self.wanted.notify_one();
    }
}

/// Takes a waiter out of the table when it gives up.
struct Waiting<'a>(&'a Position, (u64, u64));

impl Position {
    /// Says that the store can be read up to `position`. It never blocks, and never goes backward.
    pub fn advance(&self, position: u64) {
        let mut state = self.0.lock();
        if position > state.known || state.recent.is_empty() {
            state.known = state.known.max(position);
            state.note_advance(Instant::now());
        }
        let later = state.waiters.split_off(&(position, u64::MAX));
        let reached = std::mem::replace(&mut state.waiters, later);
        drop(state);
        drop(reached);
    }

    pub fn get(&self) -> u64 {
        self.0.lock().known
    }

    pub fn recent(&self) -> Vec<Recent> {
        let (recent, now) = (self.0.lock().recent.clone(), Instant::now());
        let time = UNIX_EPOCH.elapsed().unwrap_or_default();
        let sample = |(at, position): (Instant, u64)| {
            let age = now - at;
            Recent {
                position,
                age_us: age.as_micros() as u64,
                time_ms: time.saturating_sub(age).as_millis() as u64,
            }
        };
        recent.into_iter().map(sample).collect()
    }

    /// Someone is about to wait in [`Self::reached`].
    pub fn want(&self) {
        self.0.lock().want();
    }

    /// When someone last said so, or had to wait there.
    pub fn wanted_at(&self) -> Option<Instant> {
        self.0.lock().wanted_at
    }

    /// Waits until that changes. Only one task may use it.
    pub async fn wanted(&self) {
        let wanted = self.0.lock().wanted.clone();
        wanted.notified().await;
    }

    /// Waits for any position after this one. A follower does not hurry for it.
    pub async fn passed(&self, position: u64) {
        self.wait(position + 1, false).await;
    }

    pub async fn reached(&self, position: u64) {
        self.wait(position, true).await;
    }

    async fn wait(&self, position: u64, is_urgent: bool) {
        let (woken, _waiting) = {
            let mut state = self.0.lock();
            if state.known >= position {
                return;
            }
            if is_urgent {
                state.want();
            }
            state.last_number += 1;
            let (key, (wake, woken)) = ((position, state.last_number), oneshot::channel());
            state.waiters.insert(key, wake);
            (woken, Waiting(self, key))
        };
        _ = woken.await;
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.0.lock().waiters.remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::task::{Context, Wake, Waker};

    use super::*;

    #[derive(Default)]
    struct Wakes(AtomicUsize);

    impl Wake for Wakes {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    #[test]
    fn recent_positions_stay_few_and_keep_the_end_of_a_burst() {
        let (mut state, start) = (State::default(), Instant::now());
        for position in 1..=200_000 {
            let pause = Duration::from_secs(if position > 100_000 { 60 } else { 0 });
            state.known = position;
            state.note_advance(start + pause + Duration::from_micros(100 * position));
            assert!(state.recent.len() < RECENT_MAX);
        }
        assert!(state.recent.iter().any(|(_, position)| *position == 100_000));
    }

    #[test]
    fn an_advance_wakes_only_the_waiters_that_it_satisfies() {
        let (position, wakes) = (Position::default(), Arc::new(Wakes::default()));
        let waker = Waker::from(wakes.clone());
        let mut context = Context::from_waker(&waker);
        let mut waits = [1, 2, 2, 3, u64::MAX].map(|wanted| Box::pin(position.reached(wanted)));
        assert!(waits.iter_mut().all(|wait| wait.as_mut().poll(&mut context).is_pending()));
        position.advance(2);
        position.advance(1);
        assert_eq!((wakes.0.load(Relaxed), position.get()), (3, 2));
        let are_ready = waits.each_mut().map(|wait| wait.as_mut().poll(&mut context).is_ready());
        assert_eq!(are_ready, [true, true, true, false, false]);
        drop(waits);
        assert!(position.0.lock().waiters.is_empty());
    }
}
