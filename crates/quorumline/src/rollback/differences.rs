//! Which keys were written between two positions, and what they held at each.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use quorumline_client::{Client, Consistency, Entry, Error, Keys, LeaseEnd, Range, ReadOp, Txn};
use quorumline_state::{ObjectPart, Place};

use crate::operate::PastKeys;

/// How many keys one query reads, and how many such queries are under way.
const QUERY_KEYS: usize = 500;
const QUERIES_AT_ONCE: usize = 8;

/// The keys that were named. The parts of an object go with its key.
pub enum Scope {
    Key(String),
    Prefix(String),
}

impl Scope {
    pub fn text(&self) -> &str {
        let (Self::Key(text) | Self::Prefix(text)) = self;
        text
    }

    pub fn keys(&self) -> Keys {
        if let Self::Key(key) = self { Keys::one(key) } else { Keys::prefix(self.text()) }
    }

    /// The ranges that hold the keys and their objects' parts.
    fn ranges(&self) -> Vec<Keys> {
        let Self::Key(key) = self else { return vec![self.keys()] };
        let objects = ObjectPart::objects_cut_by(&quorumline_state::Keys::One(key.clone().into()));
        [self.keys()]
            .into_iter()
            .chain(objects.iter().map(|it| Keys::prefix(ObjectPart::prefix_of(it))))
            .collect()
    }

    fn contains(&self, key: &[u8]) -> bool {
        let key = ObjectPart::owner_of(key);
        match self {
            Self::Key(named) => key == named.as_bytes(),
            Self::Prefix(prefix) => quorumline_state::Keys::prefix(prefix.clone().into()).contains(key),
        }
    }
}

/// What is asked, with both moments as positions.
pub struct Wish {
    pub scope: Scope,
    pub to: u64,
    pub seen: u64,
    /// The plan has heeded every purge up to here, and the cluster must check the later ones. An archive can tell those that a
    /// successor has only repeated.
    pub purges_known_to: u64,
}

impl Wish {
    pub fn explain(&self, error: anyhow::Error) -> anyhow::Error {
        let Self { to, seen, .. } = self;
        match error.downcast_ref() {
            Some(Error::OutcomeUnknown { .. }) => error.context(format!("with `--to {to} --seen {seen}`")),
            Some(Error::ConditionFailed { .. }) => {
                error.context(format!("a key has been written since position {seen}"))
            }
            _ => error,
        }
    }
}

/// What a key held earlier.
#[derive(Clone, Debug)]
pub enum Then {
    Absent,
    Present(Entry),
    /// The key had a lease, as the delete at the end of that lease shows.
    Leased,
    /// The log has been trimmed up to this position, and the key was last written before it.
    Unknown(u64),
}

#[derive(Clone, Debug)]
pub struct Difference {
    pub then: Then,
    pub now: Option<Entry>,
}

/// It has the key of each object whose parts differ too.
pub type Differences = BTreeMap<Bytes, Difference>;

pub async fn find(client: &Client, wish: &Wish, archived: Option<PastKeys>) -> Result<Differences> {
    let seen = end_of_request(client, wish.scope.keys(), Some(wish.seen)).await.map_err(explain_seen)?;
    if wish.to > seen {
        anyhow::bail!(Error::Invalid(format!("position {} is after the keys were seen, at {seen}", wish.to)));
    }
    let finder = Finder { client, scope: &wish.scope, seen };
    let mut differences = match archived {
        Some(archived) => finder.in_archive(&archived).await?,
        None => match finder.in_history(wish.to).await {
            Err(Error::Trimmed { .. } | Error::PageExpired) => {
                finder.in_log(wish.to).await.map_err(explain_trimmed)?
            }
            found => found?,
        },
    };
    let objects = differences.keys().filter_map(|key| Some(key.slice_ref(ObjectPart::of(key)?.object)));
    let mut unwritten = Vec::from_iter(objects.filter(|object| !differences.contains_key(object)));
    unwritten.dedup();
    for (key, now) in unwritten.iter().zip(finder.entries(&unwritten, seen).await?) {
        differences
            .insert(key.clone(), Difference { then: now.clone().map_or(Then::Absent, Then::Present), now });
    }
    Ok(differences)
}

pub fn explain_trimmed(error: Error) -> anyhow::Error {
    let is_trimmed = matches!(error, Error::Trimmed { .. });
    let error = anyhow::Error::new(error);
    match is_trimmed {
        true => error.context(
            "not rolled back: the log no longer reaches that far. --archive takes the old values from a continuous backup, and \
             `quorumline stream set` keeps more of them",
        ),
        false => error,
    }
}

fn explain_seen(error: Error) -> anyhow::Error {
    anyhow::Error::new(error).context("cannot read the keys as they were seen")
}

/// The position before the first entry of this entry's request.
pub fn before_request(entry: &Entry) -> u64 {
    let place =
        entry.meta.as_ref().map_or_else(Place::default, |it| Place::from_number(it.place, it.request_length));
    entry.position.saturating_sub(u64::from(place.index) + 1)
}

/// A copy that does not keep the page in memory from which it came.
fn own(entry: Entry) -> Entry {
    Entry {
        value: Bytes::copy_from_slice(&entry.value),
        binary_key: Bytes::new(),
        key: String::new(),
        ..entry
    }
}

/// Where the request of this position ends, or else the log.
pub async fn end_of_request(client: &Client, keys: Keys, position: Option<u64>) -> Result<u64, Error> {
    let look = Txn::new().then(ReadOp { limit: 1, keys_only: true, ..ReadOp::new(keys) });
    Ok(client.query(look, position, Consistency::Linearizable).await?.position)
}

pub async fn read_log(
    client: &Client,
    scope: &Scope,
    positions: RangeInclusive<u64>,
    mut note: impl FnMut(Bytes, Entry),
) -> Result<(), Error> {
    let (mut from, last) = positions.into_inner();
    while from <= last {
        // The session has seen `last`, so a stale read reaches it.
        let page =
            client.read(Range::from(from).with_meta().prefix(scope.text()), Consistency::Stale).await?;
        let is_wanted = |it: &Entry| it.position <= last && scope.contains(it.key_bytes());
        for entry in page.entries.into_iter().filter(is_wanted) {
            note(Bytes::copy_from_slice(entry.key_bytes()), own(entry));
        }
        from = page.next;
    }
    Ok(())
}

struct Finder<'a> {
    client: &'a Client,
    scope: &'a Scope,
    seen: u64,
}

impl Finder<'_> {
    async fn in_history(&self, to: u64) -> Result<Differences, Error> {
        let to = end_of_request(self.client, self.scope.keys(), Some(to)).await?;
        let (then, now) = tokio::try_join!(self.positions(to), self.positions(self.seen))?;
        let keys = written(&then, &now);
        let (olds, news) = tokio::try_join!(self.entries(&keys, to), self.entries(&keys, self.seen))?;
        let differ = |(old, now): (Option<Entry>, _)| Difference {
            then: old.map_or(Then::Absent, Then::Present),
            now,
        };
        Ok(keys.into_iter().zip(olds.into_iter().zip(news).map(differ)).collect())
    }

    async fn in_archive(&self, archived: &PastKeys) -> Result<Differences> {
        let mut olds = BTreeMap::new();
        archived.for_each(self.scope.text(), |entry| {
            if self.scope.contains(entry.key_bytes()) {
                olds.insert(Bytes::copy_from_slice(entry.key_bytes()), own(entry));
            }
        })?;
        let then = olds.iter().map(|(key, entry)| (key.clone(), entry.position)).collect();
        let keys = written(&then, &self.positions(self.seen).await?);
        let news = self.entries(&keys, self.seen).await?;
        let differ = |(key, now)| {
            let then = olds.remove(&key).map_or(Then::Absent, Then::Present);
            (key, Difference { then, now })
        };
        Ok(keys.into_iter().zip(news).map(differ).collect())
    }

    /// The log after `to` shows which keys were written, and the log up to it what they replaced.
    async fn in_log(&self, to: u64) -> Result<Differences, Error> {
        let (mut differences, mut end) = (Differences::new(), to);
        let note_later = |key: Bytes, entry: Entry| {
            // A position stands for its whole request.
            if before_request(&entry) < to {
                return end = entry.position;
            }
            let then = match entry.meta.as_deref() {
                Some(meta) if meta.version == 1 && !entry.predates_meta() => Then::Absent,
                Some(meta) if meta.lease_end() != LeaseEnd::None => Then::Leased,
                _ => Then::Unknown(0),
            };
            let now = Some(entry).filter(|it| !it.deleted);
            differences.entry(key).or_insert(Difference { then, now: None }).now = now;
        };
        read_log(self.client, self.scope, to + 1..=self.seen, note_later).await?;

        let mut first = 1;
        let is_unknown = |it: &Difference| matches!(it.then, Then::Unknown(_));
        while first <= end && differences.values().any(is_unknown) {
            let mut olds = BTreeMap::new();
            let note = |key, entry| {
                if differences.get(&key).is_some_and(is_unknown) {
                    olds.insert(key, entry);
                }
            };
            match read_log(self.client, self.scope, first..=end, note).await {
                // What was read before a trimmed part may have been overwritten in it.
                Err(Error::Trimmed { first_position }) if first_position > first => first = first_position,
                Err(error) => return Err(error),
                Ok(()) => {
                    for (key, old) in olds {
                        // An erased value reads as deleted too, and the plan must refuse it.
                        let then = if old.deleted && old.purged_by <= old.position {
                            Then::Absent
                        } else {
                            Then::Present(old)
                        };
                        differences.get_mut(&key).expect("only those were noted").then = then;
                    }
                    break;
                }
            }
        }
        for difference in differences.values_mut().filter(|it| is_unknown(it)) {
            difference.then = if first == 1 { Then::Absent } else { Then::Unknown(first) };
        }
        Ok(differences)
    }

    /// The position of each key's entry.
    async fn positions(&self, at: u64) -> Result<BTreeMap<Bytes, u64>, Error> {
        let reads =
            self.scope.ranges().into_iter().map(|keys| ReadOp { keys_only: true, ..ReadOp::new(keys) });
        let found =
            self.client.query_whole(reads.fold(Txn::new(), Txn::then), Some(at), Consistency::Stale).await?;
        let entries = found.txn.unwrap_or_default().results.into_iter().flat_map(|result| result.entries);
        let entries = entries.filter(|it| self.scope.contains(it.key_bytes()));
        Ok(entries.map(|it| (Bytes::copy_from_slice(it.key_bytes()), it.position)).collect())
    }

    async fn entries(&self, keys: &[Bytes], at: u64) -> Result<Vec<Option<Entry>>, Error> {
        let read = async |keys: &[Bytes]| {
            let reads = keys.iter().map(|key| ReadOp::new(Keys::one(key))).fold(Txn::new(), Txn::then);
            let results = self
                .client
                .query_whole(reads, Some(at), Consistency::Stale)
                .await?
                .txn
                .unwrap_or_default()
                .results;
            Ok::<_, Error>(Vec::from_iter(
                results.into_iter().map(|mut result| result.entries.pop().map(own)),
            ))
        };
        stream::iter(keys.chunks(QUERY_KEYS)).map(read).buffered(QUERIES_AT_ONCE).try_concat().await
    }
}

/// In order, the keys whose entries differ.
fn written(then: &BTreeMap<Bytes, u64>, now: &BTreeMap<Bytes, u64>) -> Vec<Bytes> {
    let added = now.keys().filter(|key| !then.contains_key(*key));
    let mut keys =
        Vec::from_iter(then.keys().filter(|key| then.get(*key) != now.get(*key)).chain(added).cloned());
    keys.sort();
    keys
}
