//! Sleeping until there is news for a waiter in a lock's queue.

use quorumline_api::{TurnRequest, TurnResponse};
use tokio::time::sleep;

use crate::{
    Client,
    limits::backoff,
    net::{driver::LinkState, link},
    routing::ConnectionId,
};

impl Client {
    /// Asks the favourite, and moves with it. It is no call on the pipeline, where it would soon count as overdue.
    pub(crate) async fn await_turn(&self, request: TurnRequest) -> (TurnResponse, ConnectionId) {
        let (mut view, mut failures) = (self.shared.driver.view.clone(), 0);
        loop {
            let favourite = view.borrow().favourite;
            let replica = self.pinned.unwrap_or(favourite);
            let link = view.borrow().links[replica].clone();
            if let LinkState::Up { channel, generation, .. } = link {
                let mut log = link::log(channel);
                tokio::select! {
                    answer = log.await_turn(request) => if let Ok(turn) = answer {
                        return (turn.into_inner(), ConnectionId { replica, generation });
                    },
                    () = async { drop(view.wait_for(|view| view.favourite != favourite).await) } => {}
                }
            }
            sleep(backoff(failures)).await;
            failures += 1;
        }
    }
}
