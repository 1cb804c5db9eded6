//! A timer that needs no other thread while its connection is at the door.

use std::pin::Pin;
use std::task::Context;
use std::time::Instant;

use tokio::time::Sleep;

use super::rounds::{ALARMS, is_here};

/// Its owner must be polled with the same waker each time.
#[derive(Default)]
pub struct Alarm {
    /// When it will ring, on whichever thread it was set.
    rings_at: Option<Instant>,
    sleep: Option<Pin<Box<Sleep>>>,
}

impl Alarm {
    /// Wakes the task at `deadline`, or before: an earlier alarm is left to ring, so that most calls do nothing.
    pub fn set(&mut self, context: &mut Context<'_>, now: Instant, deadline: Instant) {
        if self.rings_at.is_some_and(|at| now < at && at <= deadline) {
            return;
        }
        self.rings_at = Some(deadline);
        if is_here() {
            self.sleep = None;
            return ALARMS
                .with_borrow_mut(|all| all.entry(deadline).or_default().push(context.waker().clone()));
        }
        let sleep = self.sleep.get_or_insert_with(|| Box::pin(tokio::time::sleep_until(deadline.into())));
        sleep.as_mut().reset(deadline.into());
        if std::pin::pin!(tokio::task::unconstrained(sleep)).poll(context).is_ready() {
            context.waker().wake_by_ref();
        }
    }
}
