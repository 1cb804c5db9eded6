//! Real followers in front of real replicas.

#[path = "../harness/mod.rs"]
mod harness;

mod audits;
mod batches;
mod clocks;
mod commands;
mod copying;
mod firewall;
mod folders;
mod gains;
mod guards;
mod histories;
mod lacking;
mod listing;
mod mirrors;
mod moves;
mod outages;
mod partings;
mod process;
mod prometheus;
mod revisions;
mod rights;
mod shares;
mod sources;
mod transactions;
mod transports;
mod unchecked;

use quorumline_client::Consistency::{Linearizable, Stale};
use quorumline_client::{Append, Client, Entry, Error, Event, Range, Start, Subscription};

use self::harness::{Cluster, PATIENCE, eventually};
use self::process::Follower;

async fn put(client: &Client, key: &str, value: &str) -> u64 {
    client.append(Append::new().put(key, value.to_owned())).await.unwrap()
}

async fn next_event(subscription: &mut Subscription) -> Result<Event, Error> {
    tokio::time::timeout(PATIENCE, subscription.next()).await.expect("the subscription is not stuck")
}

/// The entries up to the one at `last`.
async fn entries_until(subscription: &mut Subscription, last: u64) -> Vec<Entry> {
    let mut all = Vec::<Entry>::new();
    while all.last().is_none_or(|entry| entry.position < last) {
        let Event::Entries(entries) = next_event(subscription).await.unwrap() else { panic!("a snapshot") };
        all.extend(entries);
    }
    all
}

/// Compares the keys, and the log from `from` on, with the cluster's. Nothing may be appended meanwhile.
async fn assert_same(cluster: &Client, follower: &Client, prefix: &str, from: u64) {
    let mut both = Vec::new();
    for client in [cluster, follower] {
        let keys = client.list(prefix, Linearizable).await.unwrap();
        let (mut log, mut next) = (Vec::new(), from);
        while next <= keys.position {
            let page = client.read(Range::from(next).prefix(prefix), Stale).await.unwrap();
            log.extend(page.entries);
            next = page.next;
        }
        both.push((keys.position, keys.entries, log));
    }
    assert!(both[0] == both[1], "the follower differs from the cluster under {prefix:?}");
}
