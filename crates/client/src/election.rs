//! Leader election. The leader is whoever holds a key's [`Lock`], and the key's value says who that is.

use std::time::Duration;

use bytes::Bytes;

use crate::{Client, Consistency, Entry, Error, Event, Lock, Start, Subscription};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Leader {
    /// The fencing token of its lock. A later leader always has a higher one.
    pub token: u64,
    /// Its lock's [fence](Lock::fence). Empty if an ordinary append or release 0.1.0 wrote the key.
    pub fence: String,
    /// What it campaigned with, such as its address, or has written to the key since.
    pub value: Bytes,
}

pub struct Election {
    client: Client,
    key: String,
}

impl Client {
    /// The election that is held under one key.
    pub fn election(&self, key: impl Into<String>) -> Election {
        Election { client: self.clone(), key: key.into() }
    }
}

impl Election {
    /// Waits until we are the leader. We lead until the lock is lost, and resign by unlocking it.
    pub async fn campaign(&self, value: impl Into<Bytes>, ttl: Duration) -> Result<Lock, Error> {
        self.client.lock(&self.key, value, ttl).await
    }

    /// The present leader, by a linearizable read. A candidate must ask its own [`Lock`] whether it leads.
    pub async fn leader(&self) -> Result<Option<Leader>, Error> {
        Ok(self.client.get(&self.key, Consistency::Linearizable).await?.entry.and_then(leader_in))
    }

    pub fn observe(&self) -> Observer {
        let subscription = self.client.subscribe(Start::Snapshot, &self.key);
        Observer { subscription, key: self.key.clone(), latest: None, reported: None }
    }
}

/// Follows who leads. It may lag, and may skip a leader that has already been replaced.
pub struct Observer {
    subscription: Subscription,
    key: String,
    latest: Option<Leader>,
    reported: Option<Option<Leader>>,
}

impl Observer {
    /// The first call gives the leader, or `None` if nobody leads. Each later call waits for a change,
    /// through any outage. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Result<Option<Leader>, Error> {
        if self.key.is_empty() {
            return Err(Error::Invalid("a key cannot be empty".into()));
        }
        loop {
            let (entries, is_complete) = match self.subscription.next().await? {
                Event::SnapshotBegin => {
                    self.latest = None;
                    continue;
                }
                Event::Snapshot { entries, .. } => (entries, false),
                Event::SnapshotEnd { .. } => (Vec::new(), true),
                Event::Entries(entries) => (entries, true),
            };
            // The subscription is to a prefix, so it also has the longer keys that begin with ours.
            if let Some(entry) = entries.into_iter().rfind(|entry| entry.key == self.key) {
                self.latest = leader_in(entry);
            }
            if is_complete && self.reported.as_ref() != Some(&self.latest) {
                self.reported = Some(self.latest.clone());
                return Ok(self.latest.clone());
            }
        }
    }
}

fn leader_in(entry: Entry) -> Option<Leader> {
    let token = if entry.token == 0 { entry.position } else { entry.token };
    (!entry.deleted).then_some(Leader { token, fence: entry.fence, value: entry.value })
}
