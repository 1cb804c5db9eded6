//! What makes a follower a proxy: its mirror is in memory and has only the rights, and its feed also carries what is watched.

use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use quorumline_api::Entry;
use quorumline_follower::Prefixes;
use quorumline_service::proxy::{Readable, Watched};
use quorumline_service::subscriptions::Subscriptions;
use quorumline_state::RIGHTS_PREFIX;
use tokio::time::Instant;

use crate::limits::{GAIN_RETRY_INTERVAL, PROXY_LAG_MAX};

pub struct Relay {
    /// The keys that callers may read and watch through it.
    pub serves: Prefixes,
    pub watched: Watched,
    subscriptions: OnceLock<Weak<Subscriptions>>,
    /// What the feed carries beside the rights, and until when that must be nothing.
    carried: Mutex<(Prefixes, Instant)>,
}

impl Relay {
    pub fn new(serves: Prefixes) -> Self {
        let carried = (Prefixes::new([""; 0]), Instant::now()).into();
        Self { serves, watched: Watched::default(), subscriptions: OnceLock::new(), carried }
    }

    pub fn connect(&self, subscriptions: &Arc<Subscriptions>) {
        _ = self.subscriptions.set(Arc::downgrade(subscriptions));
    }

    pub async fn new_wish(&self) {
        self.watched.new_wish().await;
    }

    /// Whether the feed should be opened again, since the watches want other prefixes.
    pub fn replan(&self, readable: Readable) -> bool {
        let (carried, bare_until) = &mut *self.carried.lock();
        if Instant::now() < *bare_until {
            return false;
        }
        let planned = self.watched.plan(carried, readable);
        std::mem::replace(carried, planned) != *carried
    }

    /// The prefixes of a feed that goes on after `position`.
    pub fn open_feed(&self, position: u64) -> Prefixes {
        let carried = self.carried.lock().0.clone();
        let all = Prefixes::new(carried.as_slice().iter().map(String::as_str).chain([RIGHTS_PREFIX]));
        self.watched.handle_feed(&all, position);
        all
    }

    /// Leaves only the rights in the feed for a while, after a refusal or before a snapshot. Says whether there was more.
    pub fn carry_only_rights(&self) -> bool {
        let bare = (Prefixes::new([""; 0]), Instant::now() + GAIN_RETRY_INTERVAL);
        !std::mem::replace(&mut *self.carried.lock(), bare).0.as_slice().is_empty()
    }

    /// Call it once the mirror has the rights up to the second position. `entries` is `None` after a snapshot.
    pub async fn publish(&self, positions: (u64, u64), entries: Option<&[Entry]>, revision: u64) {
        if let Some(subscriptions) = self.subscriptions.get().and_then(Weak::upgrade) {
            subscriptions.relay(positions, entries, revision).await;
        }
    }
}

/// Whether the feed keeps up: a position that its source had, and when the feed was told of that.
#[derive(Default)]
pub struct Lag(Option<(u64, Instant)>);

impl Lag {
    /// Call it for each response. It says yes once, and then begins afresh.
    pub fn is_lasting(&mut self, position: u64, head: u64) -> bool {
        let now = Instant::now();
        // A source that cannot confirm where the log ends names one position more than it has.
        self.0 =
            self.0.filter(|(goal, _)| position < *goal).or((head > position + 1).then(|| (head - 1, now)));
        self.0.take_if(|(_, since)| now - *since > PROXY_LAG_MAX).is_some()
    }
}

/// The entries that the mirror keeps, as a feed of only those would have them.
pub fn rights_among(entries: &[Entry]) -> Vec<Entry> {
    let mut rights = Vec::<Entry>::new();
    for entry in entries {
        if entry.key_bytes().starts_with(RIGHTS_PREFIX.as_bytes()) {
            rights.push(entry.clone());
        } else if let Some(last) = rights.last_mut() {
            last.continued &= entry.continued;
        }
    }
    rights
}
