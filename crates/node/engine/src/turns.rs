//! Which thread takes the replica's next turn, and when.
//!
//! Waking a thread costs tens of microseconds, and a turn on a cold cache about as much. What that matters to depends on
//! the round trip to a majority:
//!
//! - In one room it is most of an append's wait. So the thread that brings datagrams, a sync, a read or a lone append takes the turn itself.
//! - Across regions it is most of the processor time. So the replica's thread rests after a turn, and lets inputs gather.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorumline_replica::limits::NEAR_ROUND_TRIP_MAX;
use quorumline_setup::failure::Failure;

use super::mailbox::Mailbox;
use super::replica_loop::ReplicaLoop;
use super::shared::Shared;

/// After a turn as long as this no other thread takes one, since the socket and the disk would wait for the next.
const BORROWED_TURN_MAX: Duration = Duration::from_micros(750);
/// For the same reason, such a thread takes only so many in a row.
const BORROWED_TURNS_MAX: usize = 2;
/// A rest lasts this part of the round trip. An append meets about three, and waits for half of each.
const RESTS_IN_ROUND_TRIP: u32 = 128;
const REST_MAX: Duration = Duration::from_millis(1);

pub struct Turns {
    mailbox: Arc<Mailbox>,
    /// `None` before the replica's thread has started, and once it has ended.
    replica_loop: Mutex<Option<ReplicaLoop>>,
    is_lent: AtomicBool,
}

impl Turns {
    pub fn new(mailbox: Arc<Mailbox>) -> Self {
        Self { mailbox, replica_loop: Mutex::default(), is_lent: AtomicBool::default() }
    }

    /// The replica's thread. The other threads' channels close when it returns.
    pub fn run(&self, shared: &Shared, replica_loop: ReplicaLoop) -> Result<(), Failure> {
        *self.replica_loop.lock() = Some(replica_loop);
        let ended = self.take_until_halted(shared);
        self.replica_loop.lock().take();
        ended
    }

    fn take_until_halted(&self, shared: &Shared) -> Result<(), Failure> {
        let mut last_began = Instant::now();
        while !shared.halt.is_raised() {
            let (mut guard, began) = (self.replica_loop.lock(), Instant::now());
            let (deadline, round_trip) = self.take(guard.as_mut().expect("only this thread removes it"))?;
            drop(guard);

            // Where inputs are sparse, a rest would only be one more wake-up.
            let rest = if round_trip > NEAR_ROUND_TRIP_MAX {
                (round_trip / RESTS_IN_ROUND_TRIP).min(REST_MAX)
            } else {
                Duration::ZERO
            };
            if began < last_began + 2 * rest {
                std::thread::sleep(deadline.min(began + rest).saturating_duration_since(Instant::now()));
            }
            last_began = began;
            self.mailbox.wait();
        }
        Ok(())
    }

    /// Sees to it that a turn is taken for what has just been posted quietly. The caller must hold no lock.
    pub fn take_or_wake(&self) {
        for _ in (0..BORROWED_TURNS_MAX).take_while(|_| self.is_lent.load(Relaxed)) {
            // Whoever has the lock looks into the mailbox after releasing it.
            let Some(mut guard) = self.replica_loop.try_lock() else { return };
            let Some(replica_loop) = &mut *guard else { break };
            if let Err(failure) = self.take(replica_loop) {
                replica_loop.shared.halt.raise(Some(failure));
                break;
            }
            drop(guard);
            if !self.mailbox.has_inputs() {
                return;
            }
        }
        self.mailbox.wake();
    }

    /// Returns when the next turn is due, and the round trip to a majority.
    fn take(&self, replica_loop: &mut ReplicaLoop) -> Result<(Instant, Duration), Failure> {
        let turn = replica_loop
            .take_turn(self.mailbox.take())
            .inspect_err(|_| self.is_lent.store(false, Relaxed))?;
        self.mailbox.set_deadline(turn.next);
        let is_near = turn.round_trip.is_some_and(|round_trip| round_trip <= NEAR_ROUND_TRIP_MAX);
        self.is_lent.store(is_near && turn.took < BORROWED_TURN_MAX, Relaxed);
        Ok((turn.next, turn.round_trip.unwrap_or_default()))
    }
}
