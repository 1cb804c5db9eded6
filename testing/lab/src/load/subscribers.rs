//! Subscribers, which follow the whole log from its first entry.

use std::sync::Arc;

use futures::future::join_all;
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::Load;
use crate::history::{Delivery, Event, Excerpt, Position, Subscription};
use crate::limits::PATIENCE;
use crate::system::Client;

/// They follow until this is dropped.
pub struct Subscribers {
    tasks: JoinSet<()>,
    /// The last position delivered to each.
    reached: Vec<watch::Receiver<Position>>,
}

impl Subscribers {
    pub fn start<C: Client>(load: &Arc<Load<C>>) -> Subscribers {
        let mut subscribers = Subscribers { tasks: JoinSet::new(), reached: Vec::new() };
        for subscriber in 0..load.clients.subscribers.len() {
            let (reached, watched) = watch::channel(0);
            subscribers.reached.push(watched);
            subscribers
                .tasks
                .spawn_on(follow(load.clone(), subscriber, reached), load.clients.pool.of(subscriber));
        }
        subscribers
    }

    /// Gives each the clients' usual patience to reach `head`, and stops them.
    pub async fn finish(mut self, head: Position) {
        let arrive =
            self.reached.iter_mut().map(async |reached| drop(reached.wait_for(|&at| at >= head).await));
        let _ = tokio::time::timeout(PATIENCE, join_all(arrive)).await;
        self.tasks.shutdown().await;
    }
}

async fn follow<C: Client>(load: Arc<Load<C>>, subscriber: usize, reached: watch::Sender<Position>) {
    let (site, Some(client)) = &load.clients.subscribers[subscriber] else { return };
    let deliver = |entries: Excerpt| {
        if let Some(last) = entries.last() {
            load.recorder.record(Event::Delivery(Delivery { subscriber, at: load.clock.now(), entries }));
            reached.send_replace(last);
        }
    };
    let mut from = 1;
    loop {
        let at = load.clock.now();
        load.recorder.record(Event::Subscription(Subscription { subscriber, site: *site, at, from }));
        from = client.follow(from, deliver).await;
    }
}
