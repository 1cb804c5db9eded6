//! Takes back the requests of a caller that no longer wants a lock, so that the lock does not go to nobody.

use std::time::{Duration, Instant};

use quorumline_api::{Withdraw, append_request};
use tokio::time::{sleep, timeout, timeout_at};

use crate::error::is_transient;
use crate::lease::operation;
use crate::limits::{BACKOFF_MAX, PLACE_TTL};
use crate::{Append, Client, Config, Error, Lease, RequestId};

#[derive(Clone)]
pub(crate) struct Withdrawal {
    pub key: String,
    pub waiter: u64,
    pub ttl: Duration,
    /// The ID of a request that may have taken the lock, or may yet take it.
    pub unsettled: Option<RequestId>,
    /// That request, if it was no claim. Its lock is known by its token alone.
    pub acquisition: Option<Append>,
}

impl Withdrawal {
    /// Goes on in the background, for as long as the lock would last.
    pub fn begin(self, client: &Client) {
        let mut unfinished = Unfinished { client: client.clone(), withdrawal: Some(self.clone()) };
        client.shared.runtime.spawn(async move {
            let _ = timeout(self.ttl.max(PLACE_TTL), self.run(&unfinished.client)).await;
            unfinished.withdrawal.take();
        });
    }

    async fn run(&self, client: &Client) {
        while self.attempt(client).await.is_err_and(|error| is_transient(&error)) {
            sleep(BACKOFF_MAX).await;
        }
    }

    pub async fn attempt(&self, client: &Client) -> Result<(), Error> {
        let withdraw = Withdraw { key: self.key.clone(), waiter: self.waiter };
        let withdraw = operation(append_request::Lease::Withdraw(withdraw));
        if let Some(id) = self.unsettled {
            // Only one request is applied under an ID. So either the other never will be, or it has been already.
            match (client.append(withdraw.clone().with_id(id)).await, &self.acquisition) {
                (Err(Error::IdReused), Some(acquisition)) => {
                    let token = client.append(acquisition.clone().with_id(id)).await?;
                    return client.force_release(Lease { token }).await;
                }
                (Err(Error::IdReused | Error::IdTooOld), _) => {}
                (result, _) => return result.map(drop),
            }
        }
        client.append(withdraw).await.map(drop)
    }
}

/// A runtime that shuts down drops its tasks. This then delays it, and finishes the withdrawal on a runtime of its own.
struct Unfinished {
    client: Client,
    withdrawal: Option<Withdrawal>,
}

impl Drop for Unfinished {
    fn drop(&mut self) {
        let Some(withdrawal) = self.withdrawal.take() else { return };
        let Client { shared, pinned } = &self.client;
        let deadline = *shared.shutdown_deadline.get_or_init(|| Instant::now() + PLACE_TTL);
        let config = Config { session: self.client.session(), ..shared.current.lock().clone() };
        let work = async {
            let client = Client { pinned: *pinned, ..Client::new(config)? };
            client.channel().await?;
            withdrawal.run(&client).await;
            Ok::<_, Error>(())
        };
        let finish = || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.map(|runtime| runtime.block_on(async { timeout_at(deadline.into(), work).await }))
        };
        if Instant::now() < deadline {
            std::thread::scope(|scope| drop(std::thread::Builder::new().spawn_scoped(scope, finish)));
        }
    }
}
