//! Which thread takes the replica's next turn, and when.
//!
//! Waking a thread costs tens of microseconds, and a turn on a cold cache about as much. What that matters to depends on
//! the round trip to a majority:
//!
//! - In one room it is most of an append's wait. So the thread that brings datagrams or a sync takes the turn itself.
//! - Across regions it is most of the processor time. So the replica's thread rests after a turn, and lets inputs gather.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::mailbox::Mailbox;
use super::replica_loop::ReplicaLoop;
use super::shared::Shared;
use crate::failure::Failure;

/// Up to this round trip, other threads take turns.
const NEAR: Duration = Duration::from_millis(5);
/// After a turn as long as this they do not, since the socket and the disk would wait for the next.
const BORROWED_TURN_MAX: Duration = Duration::from_micros(250);
/// A rest lasts this part of the round trip. An append meets about three, and waits for half of each.
const RESTS_IN_ROUND_TRIP: u32 = 128;
const REST_MAX: Duration = Duration::from_millis(1);

pub struct Turns {
    mailbox: Arc<Mailbox>,
    /// `None` before the replica's thread has started, and once it has ended.
    state: Mutex<Option<State>>,
    is_lent: AtomicBool,
}

struct State {
    replica_loop: ReplicaLoop,
    /// When the replica's thread will wake by itself.
    deadline: Instant,
}

impl Turns {
    pub fn new(mailbox: Arc<Mailbox>) -> Self {
        Self { mailbox, state: Mutex::default(), is_lent: AtomicBool::default() }
    }

    /// The replica's thread. The other threads' channels close when it returns.
    pub fn run(&self, shared: &Shared, replica_loop: ReplicaLoop) -> Result<(), Failure> {
        *self.state.lock() = Some(State { replica_loop, deadline: Instant::now() });
        let ended = self.take_until_halted(shared);
        self.state.lock().take();
        ended
    }

    fn take_until_halted(&self, shared: &Shared) -> Result<(), Failure> {
        let mut last_began = Instant::now();
        while !shared.halt.is_raised() {
            let (mut guard, began) = (self.state.lock(), Instant::now());
            let state = guard.as_mut().expect("only this thread removes it");
            let (deadline, round_trip) = self.take(&mut state.replica_loop)?;
            state.deadline = deadline;
            drop(guard);

            // Where inputs are sparse, a rest would only be one more wake-up.
            let rest = if round_trip > NEAR {
                (round_trip / RESTS_IN_ROUND_TRIP).min(REST_MAX)
            } else {
                Duration::ZERO
            };
            if began < last_began + 2 * rest {
                std::thread::sleep(deadline.min(began + rest).saturating_duration_since(Instant::now()));
            }
            last_began = began;
            self.mailbox.wait(deadline);
        }
        Ok(())
    }

    /// Sees to it that a turn is taken for what has just been posted quietly. The caller must hold no lock.
    pub fn take_or_wake(&self) {
        let mut guard = self.is_lent.load(Relaxed).then(|| self.state.try_lock()).flatten();
        let Some(Some(State { replica_loop, deadline })) = guard.as_deref_mut() else {
            return self.mailbox.wake();
        };
        match self.take(replica_loop) {
            Ok((next, _)) if next >= *deadline => return,
            Ok(_) => {}
            Err(failure) => replica_loop.shared.halt.raise(Some(failure)),
        }
        drop(guard);
        self.mailbox.wake();
    }

    /// Returns when the next turn is due, and the round trip to a majority.
    fn take(&self, replica_loop: &mut ReplicaLoop) -> Result<(Instant, Duration), Failure> {
        self.is_lent.store(false, Relaxed);
        let turn = replica_loop.take_turn(self.mailbox.take())?;
        let is_near = turn.round_trip.is_some_and(|round_trip| round_trip <= NEAR);
        self.is_lent.store(is_near && turn.took < BORROWED_TURN_MAX, Relaxed);
        Ok((turn.next, turn.round_trip.unwrap_or_default()))
    }
}
