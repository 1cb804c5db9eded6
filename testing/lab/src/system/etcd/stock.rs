//! Calls as etcd's own library makes them: to each endpoint in turn, passing over only those that refuse the connection.
//! So a paused member keeps its share. A read is repeated after an error, and a write only if it was never sent.

use std::error::Error;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tonic::{ConnectError, Status};

use super::proto::{Connection, Range, Rpc};

const RETRY_PAUSE: Duration = Duration::from_millis(25);

pub struct RoundRobin {
    pub connections: Vec<Connection>,
    turn: AtomicUsize,
}

impl RoundRobin {
    pub fn new(addresses: &[String]) -> RoundRobin {
        RoundRobin {
            connections: addresses.iter().map(|address| Connection::to(address)).collect(),
            turn: 0.into(),
        }
    }

    pub fn next(&self) -> &Connection {
        &self.connections[self.turn.fetch_add(1, Relaxed) % self.connections.len()]
    }

    pub async fn call<R: Rpc>(&self, request: R) -> Result<R::Response, Status> {
        loop {
            match self.next().call::<R>(request.clone()).await {
                Err(error) if R::PATH == Range::PATH || is_unsent(&error) => {
                    tokio::time::sleep(RETRY_PAUSE).await
                }
                answer => return answer,
            }
        }
    }
}

fn is_unsent(error: &Status) -> bool {
    std::iter::successors(error.source(), |&cause| cause.source()).any(|cause| cause.is::<ConnectError>())
}
