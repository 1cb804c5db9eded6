//! etcd as a log. Each put makes one revision, and an empty store is at revision 1, so an entry's position
//! is its revision less one. Subscribers are watches. It has no request IDs: a resent put may land twice.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::{StreamExt, stream};

use super::endpoints::Endpoints;
use super::proto::{
    COMPARE_MOD_REVISION, Compare, Connection, CreateWatch, KeyValue, Operation, Put, Range, Rpc, Txn, Watch,
};
use super::stock::RoundRobin;
use crate::history::{Answer, Condition, Digest, Excerpt, Key, Outcome, Position, ReadBack, Seen};
use crate::scenario::Site;
use crate::system::{Client, Consistency, Query, Write, key_name, key_number};

/// Where entries without a key go.
const NO_KEY: &str = "-";
/// As a range's first key and as its end, means every key.
const ALL: &str = "\0";
const PAGE_KEYS: u64 = 2000;
/// Only a watch can read etcd's history, and one that starts far back takes quadratic time and stalls the
/// member: for each thousand revisions that it sends, it reads all the rest with the store locked.
pub const READ_BACK_ENTRIES: u64 = 10_000;

#[derive(Clone)]
pub struct Session {
    route: Route,
    pinned: Option<usize>,
    read_back_entries: u64,
}

#[derive(Clone)]
enum Route {
    Failover(Arc<Endpoints>),
    Stock(Arc<RoundRobin>),
}

impl Session {
    pub fn new(endpoints: Arc<Endpoints>) -> Session {
        Session { route: Route::Failover(endpoints), pinned: None, read_back_entries: READ_BACK_ENTRIES }
    }

    pub fn stock(addresses: &[String]) -> Session {
        Session {
            route: Route::Stock(RoundRobin::new(addresses).into()),
            pinned: None,
            read_back_entries: u64::MAX,
        }
    }

    fn connection(&self) -> &Connection {
        match (&self.route, self.pinned) {
            (Route::Failover(endpoints), Some(index)) => endpoints.connection(index),
            (Route::Failover(endpoints), None) => endpoints.favourite(),
            (Route::Stock(all), Some(index)) => &all.connections[index % all.connections.len()],
            (Route::Stock(all), None) => all.next(),
        }
    }

    async fn call<R: Rpc>(&self, request: R) -> Result<R::Response> {
        Ok(match &self.route {
            _ if self.pinned.is_some() => self.connection().call::<R>(request).await?,
            Route::Failover(endpoints) => endpoints.call(request).await,
            Route::Stock(all) => all.call(request).await?,
        })
    }

    async fn put_if(&self, put: Put, condition: Condition) -> Result<Outcome> {
        let (key, value) = (put.key.clone(), put.value.clone());
        let mod_revision = Some(if condition.position == 0 { 0 } else { condition.position + 1 });
        let txn = Txn {
            compare: Compare { target: COMPARE_MOD_REVISION, key: key.clone(), mod_revision },
            success: Operation { put: Some(put), range: None },
            failure: Operation { put: None, range: Some(Range { key, ..Range::default() }) },
        };
        let transacted = self.call(txn).await?;
        let current = transacted.response.ranged.and_then(|mut ranged| ranged.kvs.pop());
        Ok(match current {
            _ if transacted.succeeded => Outcome::Written(transacted.header.revision - 1),
            // Another attempt at this very request got there first.
            Some(current) if current.value == value => Outcome::Written(current.mod_revision - 1),
            Some(current) => Outcome::Mismatch(current.mod_revision - 1),
            None => Outcome::Mismatch(0),
        })
    }
}

impl Client for Session {
    type RequestId = ();
    const IS_LOG: bool = false;

    fn via(&self, index: usize) -> Session {
        Session { pinned: Some(index), ..self.clone() }
    }

    async fn request_id(&self) -> Result<()> {
        Ok(())
    }

    async fn append(&self, (): (), write: &Write) -> Outcome {
        let [(key, value)] = &write.entries[..] else { return Outcome::Refused("not a single put".into()) };
        let put = Put { key: stored_name(*key), value: value.clone() };
        let outcome = match write.condition {
            Some(condition) => self.put_if(put, condition).await,
            None => self.call(put).await.map(|done| Outcome::Written(done.header.revision - 1)),
        };
        outcome.unwrap_or_else(|error| Outcome::Unknown(error.to_string()))
    }

    async fn read(&self, query: Query, consistency: Consistency) -> Option<Answer> {
        let Query::Key(key) = query else { return None };
        let serializable = consistency == Consistency::Stale;
        let ranged =
            self.call(Range { key: stored_name(Some(key)), serializable, ..Range::default() }).await.ok()?;
        let latest = ranged.kvs.first().map(digested);
        Some(Answer { position: ranged.header.revision - 1, seen: Seen::Key { key, latest } })
    }

    /// A watch stays with its member until it breaks, as in etcd's own library: see [`READ_BACK_ENTRIES`].
    async fn follow(&self, mut from: Position, mut deliver: impl FnMut(Excerpt) + Send) -> Position {
        loop {
            let _ = watch(self.connection(), from, |entries| {
                from = entries.last().map_or(from, |last| last + 1);
                deliver(entries);
                true
            })
            .await;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    async fn read_back(&self, site: Site) -> Result<ReadBack> {
        let mut range =
            Range { key: ALL.into(), range_end: ALL.into(), limit: PAGE_KEYS, ..Range::default() };
        let mut keys = Vec::new();
        loop {
            let page = self.via(0).call(range.clone()).await?;
            if range.revision == 0 {
                (range.revision, range.serializable) = (page.header.revision, true);
            }
            for entry in page.kvs.iter().filter(|entry| entry.key != NO_KEY) {
                let (position, digest) = digested(entry);
                keys.push((
                    key_number(&entry.key).context("it holds a key that nobody wrote")?,
                    position,
                    digest,
                ));
            }
            match page.kvs.last() {
                Some(last) if page.more => range.key = format!("{}\0", last.key),
                _ => break,
            }
        }
        let (position, mut log) = (range.revision - 1, Excerpt::default());
        if position > 0 {
            let collect = |entries: Excerpt| {
                entries
                    .iter()
                    .take_while(|&(at, _)| at <= position)
                    .for_each(|(at, digest)| log.push(at, digest));
                log.last() < Some(position)
            };
            watch(self.via(0).connection(), position.saturating_sub(self.read_back_entries) + 1, collect)
                .await?;
        }
        Ok(ReadBack { site, log, position, keys })
    }
}

/// Hands over every entry from `from` on, for as long as `wants_more` says so.
async fn watch(
    connection: &Connection,
    from: Position,
    mut wants_more: impl FnMut(Excerpt) -> bool,
) -> Result<()> {
    let create = CreateWatch { key: ALL.into(), range_end: ALL.into(), start_revision: from + 1 };
    let mut responses = connection.watch(stream::iter([Watch { create }]).chain(stream::pending())).await?;
    while let Some(watched) = responses.message().await?.filter(|watched| !watched.canceled) {
        if !wants_more(watched.events.iter().map(|event| digested(&event.kv)).collect()) {
            return Ok(());
        }
    }
    bail!("the member ended the watch")
}

fn stored_name(key: Option<Key>) -> String {
    if key.is_some() { key_name(key) } else { NO_KEY.into() }
}

fn digested(entry: &KeyValue) -> (Position, Digest) {
    let key = if entry.key == NO_KEY { "" } else { &entry.key };
    (entry.mod_revision - 1, Digest::of(key.as_bytes(), &entry.value))
}
