//! Where callers wait for the log to reach a position.

use tokio::sync::watch;

use crate::engine::Listener;

#[derive(Default)]
pub struct Waiters {
    /// The last position that can be read.
    position: watch::Sender<u64>,
}

impl Listener for Waiters {
    fn handle_position(&self, position: u64) {
        self.position.send_if_modified(|known| {
            let moved = position > *known;
            *known = position.max(*known);
            moved
        });
    }
}

impl Waiters {
    pub(in crate::service) fn position(&self) -> u64 {
        *self.position.borrow()
    }

    pub(in crate::service) async fn reached(&self, position: u64) {
        self.position.subscribe().wait_for(|known| *known >= position).await.expect("we hold the sender");
    }
}
