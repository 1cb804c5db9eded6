//! How far the log can be read here, and where callers wait for it to come further.

use tokio::sync::watch;

/// Clones share one value. The role advances it, and the service watches it.
#[derive(Clone, Default)]
pub struct Position(watch::Sender<u64>);

impl Position {
    /// Says that the store can be read up to `position`. It never blocks, and never goes backward.
    pub fn advance(&self, position: u64) {
        self.0.send_if_modified(|known| {
            let moved = position > *known;
            *known = position.max(*known);
            moved
        });
    }

    pub fn get(&self) -> u64 {
        *self.0.borrow()
    }

    pub async fn reached(&self, position: u64) {
        self.0.subscribe().wait_for(|known| *known >= position).await.expect("we hold the sender");
    }
}
