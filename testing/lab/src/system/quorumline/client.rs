//! The shipped client library, with its answers put in the history's terms.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use quorumline_client::{
    self as library, Append, Config, Entry, Error, Event, Lease, Range, RequestId, Start,
};
use tokio_util::task::AbortOnDropHandle;

use crate::history::{Answer, Digest, Excerpt, Key, LeaseUse, Outcome, Position, ReadBack, Seen};
use crate::limits::{LEASE_TTL, READ_BACK_PARTS};
use crate::scenario::Site;
use crate::system::{Client, Consistency, LEASE_PREFIX, Query, Write, key_name, key_number, lease_name};

pub fn connect(endpoints: Vec<String>) -> library::Client {
    library::Client::new(Config::new(endpoints)).expect("the lab's own addresses are valid")
}

impl Client for library::Client {
    type RequestId = RequestId;
    const IS_LOG: bool = true;
    fn trace_key(id: RequestId) -> u64 { quorumline_version::trace::key(id.client, id.sequence) }

    fn via(&self, index: usize) -> Self {
        self.via(index)
    }

    async fn request_id(&self) -> Result<RequestId> {
        Ok(self.request_id().await?)
    }

    async fn append(&self, id: RequestId, write: &Write) -> Outcome {
        let mut append = Append::new().with_unsent_id(id);
        for (key, value) in &write.entries {
            append = match key {
                Some(_) => append.put(key_name(*key), value.clone()),
                None => append.value(value.clone()),
            };
        }
        if let Some(condition) = write.condition {
            append = append.if_at(key_name(Some(condition.key)), condition.position);
        }
        // The rare cases are boxed, since a future is as large as its largest case, and is copied whole.
        let written = match write.lease {
            None => self.append(append).await,
            Some(LeaseUse::Holding { token, .. }) => {
                Box::pin(self.append(append.holding(Lease { token }))).await
            }
            Some(LeaseUse::Acquire { lease }) => {
                let value = write.entries[0].1.clone();
                Box::pin(self.acquire(lease_name(lease), value, LEASE_TTL)).await.map(|lease| lease.token)
            }
        };
        match written {
            Ok(position) => Outcome::Written(position),
            Err(error @ (Error::ConditionFailed { .. } | Error::LeaseGone)) if write.lease.is_some() => {
                Outcome::Refused(error.to_string())
            }
            Err(Error::ConditionFailed { current }) if current.len() == 1 => {
                Outcome::Mismatch(current[0].position)
            }
            Err(error @ (Error::Invalid(_) | Error::IdReused | Error::Unavailable(_))) => {
                Outcome::Refused(error.to_string())
            }
            Err(error) => Outcome::Unknown(error.to_string()),
        }
    }

    async fn read(&self, query: Query, consistency: Consistency) -> Option<Answer> {
        let consistency = match consistency {
            Consistency::Linearizable => library::Consistency::Linearizable,
            Consistency::Stale => library::Consistency::Stale,
        };
        match query {
            Query::Key(key) => {
                let got = self.get(key_name(Some(key)), consistency).await.ok()?;
                let latest = got.entry.as_ref().map(digested);
                Some(Answer { position: got.position, seen: Seen::Key { key, latest } })
            }
            Query::Range { mut from, limit } => {
                let mut got = self.read(Range::from(from).limit(limit), consistency).await;
                // A replica that lags may rightly say that the range has not begun. It must have what the session has seen.
                if matches!((&got, consistency), (Err(Error::FuturePosition(_)), library::Consistency::Stale))
                {
                    from = self.session().position.max(1);
                    got = self.read(Range::from(from).limit(limit), consistency).await;
                }
                match got {
                    Ok(got) => {
                        let entries = got.entries.iter().map(digested).collect();
                        Some(Answer { position: got.position, seen: Seen::Range { from, entries } })
                    }
                    Err(Error::Trimmed { first_position }) => {
                        Some(Answer { position: first_position - 1, seen: Seen::Trimmed })
                    }
                    Err(_) => None,
                }
            }
        }
    }

    async fn follow(&self, from: Position, mut deliver: impl FnMut(Excerpt) + Send) -> Position {
        let mut subscription = self.subscribe(Start::Position(from), "");
        loop {
            match subscription.next().await {
                Ok(Event::Entries(entries)) => deliver(entries.iter().map(digested).collect()),
                Err(Error::Trimmed { first_position }) => return first_position,
                _ => tokio::time::sleep(Duration::from_millis(100)).await,
            }
        }
    }

    async fn read_back(&self, site: Site) -> Result<ReadBack> {
        // Whatever the session reads after this is at least as new.
        self.get(key_name(Some(0)), library::Consistency::Linearizable).await?;
        // As tasks of their own, since the digests of gigabytes take several cores.
        let keys = AbortOnDropHandle::new(tokio::spawn(read_keys(self.clone())));
        let log = loop {
            match read_log(self).await {
                // After a heavy load the replica is still trimming. The checker judges whether it kept enough.
                Err(Error::Trimmed { .. }) => {}
                log => break log?,
            }
        };
        let (position, keys) = keys.await??;
        Ok(ReadBack { site, log, position, keys })
    }
}

/// Reads the retained log in several parts at once, since each page waits for the one before it.
async fn read_log(client: &library::Client) -> Result<Excerpt, Error> {
    let first = client.read(Range::from(0), library::Consistency::Stale).await?;
    let mut log: Excerpt = first.entries.iter().map(digested).collect();
    let left = (first.position + 1).saturating_sub(first.next);
    let border = |part| first.next + left * part / READ_BACK_PARTS;
    let parts = (0..READ_BACK_PARTS).filter(|&part| border(part) < border(part + 1)).map(|part| {
        let end = (part + 1 < READ_BACK_PARTS).then(|| border(part + 1));
        let reading = AbortOnDropHandle::new(tokio::spawn(read_part(client.clone(), border(part), end)));
        async { reading.await.expect("reading does not panic") }
    });
    for part in try_join_all(parts).await? {
        part.iter().for_each(|(position, digest)| log.push(position, digest));
    }
    Ok(log)
}

/// Without an `end`, it reads until it has reached the end of the log.
async fn read_part(
    client: library::Client,
    mut next: Position,
    end: Option<Position>,
) -> Result<Excerpt, Error> {
    let mut part = Excerpt::default();
    loop {
        let limit = end.map_or(0, |end| u32::try_from(end - next).unwrap_or(u32::MAX));
        let page = client.read(Range::from(next).limit(limit), library::Consistency::Stale).await?;
        page.entries.iter().map(digested).for_each(|(position, digest)| part.push(position, digest));
        next = page.next;
        if next >= end.unwrap_or(page.position + 1) {
            return Ok(part);
        }
    }
}

/// The latest entry of every key, and the position as of which they were read.
async fn read_keys(client: library::Client) -> Result<(Position, Vec<(Key, Position, Digest)>)> {
    let mut keys = Vec::new();
    let mut snapshot = client.subscribe(Start::Snapshot, "");
    loop {
        match snapshot.next().await? {
            Event::SnapshotBegin | Event::Entries(_) => keys.clear(),
            Event::Snapshot { entries, .. } => {
                for entry in entries.iter().filter(|entry| !entry.key.starts_with(LEASE_PREFIX)) {
                    let key = key_number(&entry.key).context("it holds a key that nobody wrote")?;
                    keys.push((key, entry.position, digested(entry).1));
                }
            }
            Event::SnapshotEnd { position } => return Ok((position, keys)),
        }
    }
}

pub fn digested(entry: &Entry) -> (Position, Digest) {
    (entry.position, Digest::of(entry.key.as_bytes(), &entry.value))
}
