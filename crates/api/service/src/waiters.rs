//! Waking those who wait for locks. A handover wakes two of them, however long the queue is.
//!
//! A waiter's random ID is all that names it, so a caller learns nothing of others' locks. Only replicas have the queues, and a
//! follower passes the call on. An answer from a store that lags is merely late, since it is for one ticket alone.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use quorumline_api::{Error, TurnRequest, TurnResponse};
use quorumline_port::{Caller, Pool, errors};
use quorumline_state::Turn;
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::position::Position;
use super::role::{Role, with_machine};
use crate::limits::{LOCK_WAIT_MAX, LOCK_WAITERS_MAX, LOCK_WAKE_INTERVAL};

/// The waiter, its ticket, and the number of the call.
type Key = (u64, u64, u64);

pub struct Waiters {
    role: Arc<dyn Role>,
    position: Position,
    shutdown: CancellationToken,
    places: Pool,
    asleep: Mutex<Asleep>,
}

#[derive(Default)]
struct Asleep {
    calls: BTreeMap<Key, oneshot::Sender<Turn>>,
    last_number: u64,
    /// A task runs [`Waiters::wake`].
    is_watched: bool,
}

/// Takes a call out of the table when it ends.
struct Sleeper<'a>(&'a Waiters, Key);

impl Drop for Sleeper<'_> {
    fn drop(&mut self) {
        self.0.asleep.lock().calls.remove(&self.1);
    }
}

impl Waiters {
    pub fn new(role: Arc<dyn Role>, position: Position, shutdown: CancellationToken) -> Self {
        Self { role, position, shutdown, places: Pool::new(LOCK_WAITERS_MAX), asleep: Mutex::default() }
    }

    pub async fn await_turn(
        self: &Arc<Self>,
        caller: &Caller,
        request: TurnRequest,
    ) -> Result<TurnResponse, Error> {
        self.role.check_can_submit()?;
        let _place = self.places.take(&caller.account.owner, 1)?;
        let turn = async {
            match self.role.forward_wait(request) {
                Some(forwarded) => forwarded.await,
                None => Ok(self.sleep(request).await),
            }
        };
        match self.shutdown.run_until_cancelled(timeout(LOCK_WAIT_MAX, turn)).await {
            Some(answer) => caller.check_key().and(answer.unwrap_or_else(|_| Ok(TurnResponse::default()))),
            None => Err(errors::unavailable("shutting down")),
        }
    }

    async fn sleep(self: &Arc<Self>, TurnRequest { waiter, ticket }: TurnRequest) -> TurnResponse {
        let (wake, woken) = oneshot::channel();
        let _sleeper = {
            let mut asleep = self.asleep.lock();
            asleep.last_number += 1;
            let key = (waiter, ticket, asleep.last_number);
            asleep.calls.insert(key, wake);
            if !std::mem::replace(&mut asleep.is_watched, true) {
                tokio::spawn(self.clone().wake());
            }
            Sleeper(self, key)
        };
        // The news may have come before the call.
        _ = with_machine(self.role.store(), |machine| self.tell(machine.turn_of(waiter)));
        let fence = woken.await.ok().and_then(|turn| turn.fence);
        fence.map(|fence| TurnResponse { token: fence.token, fence: fence.to_string() }).unwrap_or_default()
    }

    /// Runs while anyone sleeps. The end of a place writes no entry, so it also looks while the log stands still.
    async fn wake(self: Arc<Self>) {
        loop {
            let position = self.position.get();
            _ = with_machine(self.role.store(), |machine| self.tell(machine.turns()));
            {
                let mut asleep = self.asleep.lock();
                asleep.is_watched = !asleep.calls.is_empty();
                if !asleep.is_watched {
                    return;
                }
            }
            _ = timeout(LOCK_WAKE_INTERVAL, self.position.passed(position)).await;
        }
    }

    fn tell(&self, turns: impl IntoIterator<Item = Turn>) {
        let mut asleep = self.asleep.lock();
        for turn @ Turn { waiter, ticket, .. } in turns {
            let calls = (waiter, ticket, 0)..=(waiter, ticket, u64::MAX);
            asleep.calls.extract_if(calls, |_, _| true).for_each(|(_, wake)| _ = wake.send(turn));
        }
    }
}
