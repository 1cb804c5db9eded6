//! The followers' own readers. Each follower has one subscriber to all that it keeps, its share of its
//! tier's subscribers to narrower prefixes, and a reader that keeps asking how stale it is.

use std::sync::Arc;
use std::time::Duration;

use quorumline_client::{self as library, Consistency, Start, Subscription};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::Load;
use crate::history::{Delivery, Event, Staleness, Watch};
use crate::limits::{PATIENCE, STALENESS_READ_INTERVAL};
use crate::scenario::Site;
use crate::system::quorumline::{connect, digested};
use crate::system::{Client, KEY_PREFIX, Setting};

/// How often a subscriber that is finishing looks whether the log has passed it by without an entry.
const LOOK_INTERVAL: Duration = Duration::from_millis(500);

/// They read until this is dropped.
pub struct Watchers {
    subscribers: JoinSet<()>,
    readers: JoinSet<()>,
    load_ended: CancellationToken,
}

impl Watchers {
    pub fn start<C: Client>(load: &Arc<Load<C>>, setting: &Setting) -> Watchers {
        let mut watchers = Watchers {
            subscribers: JoinSet::new(),
            readers: JoinSet::new(),
            load_ended: CancellationToken::new(),
        };
        let mut numbers = 0..;
        for tier in &setting.scenario.tiers {
            let followers = setting.scenario.followers().filter(|follower| follower.tier == tier);
            for (place, follower) in followers.enumerate() {
                let (site, client) =
                    (follower.site, connect(vec![setting.network.follower_address(follower).to_string()]));
                let stem = if tier.prefix.is_empty() { KEY_PREFIX } else { &tier.prefix };
                let share =
                    place * tier.subscribers / tier.count..(place + 1) * tier.subscribers / tier.count;
                let narrower = share.map(|subscriber| format!("{stem}{:02}", subscriber % 100));
                for (prefix, number) in [tier.prefix.clone()].into_iter().chain(narrower).zip(&mut numbers) {
                    let subscription = client.subscribe(Start::Position(1), &prefix);
                    load.recorder.record(Event::Watch(Watch { site, tier: tier.name.clone(), prefix }));
                    watchers.subscribers.spawn(watch(
                        load.clone(),
                        number,
                        subscription,
                        watchers.load_ended.clone(),
                    ));
                }
                watchers.readers.spawn(ask_staleness(load.clone(), site, client, format!("{stem}0")));
            }
        }
        watchers
    }

    /// Gives each the clients' usual patience to reach the last acknowledged position, and stops them.
    pub async fn finish(mut self) {
        self.load_ended.cancel();
        self.readers.shutdown().await;
        let _ = timeout(PATIENCE, async { while self.subscribers.join_next().await.is_some() {} }).await;
        self.subscribers.shutdown().await;
    }
}

/// One that fails just stops, and the checker misses its entries.
async fn watch<C: Client>(
    load: Arc<Load<C>>,
    subscriber: usize,
    mut subscription: Subscription,
    load_ended: CancellationToken,
) {
    while !load_ended.is_cancelled() || subscription.position() < load.head() {
        let look_again = async {
            load_ended.cancelled().await;
            sleep(LOOK_INTERVAL).await;
        };
        tokio::select! {
            biased;
            event = subscription.next() => {
                let Ok(library::Event::Entries(entries)) = event else { return };
                let (at, entries) = (load.clock.now(), entries.iter().map(digested).collect());
                load.recorder.record(Event::Sighting(Delivery { subscriber, at, entries }));
            }
            () = look_again => {}
        }
    }
}

async fn ask_staleness<C: Client>(load: Arc<Load<C>>, site: Site, client: library::Client, key: String) {
    loop {
        sleep(STALENESS_READ_INTERVAL).await;
        let sent = load.clock.now();
        if let Ok(found) = client.get(&key, Consistency::Stale).await {
            // To say nothing is to claim to be current.
            let (position, staleness_ms) = (found.position, found.staleness_ms.unwrap_or(0));
            load.recorder.record(Event::Staleness(Staleness { site, sent, position, staleness_ms }));
        }
    }
}
