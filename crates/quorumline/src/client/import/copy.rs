//! Writes etcd's keys and changes, each at the revision that it has in etcd.
//!
//! A transaction gets the next revision. So the writes go in the order of their revisions, and the log skips the gaps.
//! Each put states the key's create revision, by which locks and elections queue, and its version.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, future::LocalBoxFuture, stream};
use quorumline_api::{DeleteOp, Entry, Keys, Op, PutOp, ReadOp, Txn};
use quorumline_client::{Client, Consistency, Error, LeaseId};
use quorumline_etcd::mvccpb::{Event, KeyValue, event::EventType};
use quorumline_state::is_control_key;
use quorumline_state::limits::{BATCH_WRITES_MAX, KEY_BYTES_MAX, LEASED_KEY_BYTES_MAX, TXN_VALUE_BYTES_MAX};

use super::last_deletes::LastDeletes;
use super::leases::Leases;
use super::source::{Changes, Source, key_after};

const REVISIONS_IN_FLIGHT: usize = 2000;

pub struct Copier<'a> {
    source: &'a Source,
    client: &'a Client,
    leases: &'a Leases<'a>,
    /// The cluster's.
    pub revision: u64,
    /// Whether anything may have been written.
    pub has_begun: bool,
}

impl<'a> Copier<'a> {
    pub async fn new(source: &'a Source, client: &'a Client, leases: &'a Leases<'a>) -> Result<Self> {
        // This changes nothing, and fails at once without an administrator's rights.
        let revision = client.skip_to_revision(1).await?;
        Ok(Self { source, client, leases, revision, has_begun: false })
    }

    /// Fills an empty cluster, or checks that the cluster holds what an earlier import has left.
    pub async fn begin(&mut self) -> Result<()> {
        let latest = self.source.revision().await?;
        if self.revision == 1 {
            self.copy_keys(latest).await?;
        } else {
            self.leases.adopt().await?;
            self.compare().await.context(
                "the cluster has been written to, and does not hold what etcd held at the same revision. Import into a new cluster",
            )?;
            self.has_begun = true;
        }
        // The keys are right only from this revision on.
        match self.client.compact(self.revision).await {
            Ok(()) | Err(Error::Compacted { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    async fn copy_keys(&mut self, revision: u64) -> Result<()> {
        let mut deletes =
            LastDeletes::new(revision, self.source.deletes_at(revision).await?, |kv| put(kv).is_ok());
        let (mut pages, mut writes) = (self.source.keys_at(revision), BTreeMap::<i64, Vec<Op>>::new());
        let mut leases = BTreeSet::new();
        let mut add = |kv: KeyValue| {
            writes.entry(kv.mod_revision).or_insert_with(|| Vec::with_capacity(1)).push(put(&kv)?);
            leases.insert(kv.lease);
            anyhow::Ok(())
        };
        while let Some(page) = pages.next().await? {
            page.into_iter().inspect(|kv| deletes.spare(&kv.key)).try_for_each(&mut add)?;
        }
        deletes.keys().try_for_each(add)?;
        let last_batch = deletes.add_to(&mut writes)?;
        self.has_begun = true;
        self.leases.copy(leases).await?;
        self.write(writes).await?;
        if let Some(batch) = last_batch {
            check_revision(self.client.skip_to_revision(revision - 1).await?, revision - 1)?;
            self.client.append(batch).await?;
        }
        self.revision = self.client.skip_to_revision(revision).await?;
        check_revision(self.revision, revision)
    }

    pub async fn catch_up(&mut self, changes: &mut Changes<'_>) -> Result<()> {
        let latest = self.source.revision().await?;
        while self.revision < latest {
            self.apply(changes.next().await?).await?;
        }
        Ok(())
    }

    /// Takes the events of whole revisions.
    pub async fn apply(&mut self, events: Vec<Event>) -> Result<()> {
        let changes: Vec<_> =
            events.into_iter().map(|event| (event.r#type(), event.kv.unwrap_or_default())).collect();
        let revisions: Vec<_> = changes.chunk_by(|a, b| a.1.mod_revision == b.1.mod_revision).collect();
        let is_small = |changes: &&[Change]| changes.len() <= BATCH_WRITES_MAX;
        let leases = self.leases;
        let copy_leases =
            async |changes: &[Change]| leases.copy(changes.iter().map(|(_, kv)| kv.lease)).await;
        if copy_leases(&changes).await?.is_none() && revisions.iter().all(is_small) {
            return self.write(revisions.into_iter().map(to_write).collect::<Result<_>>()?).await;
        }
        for changes in revisions {
            copy_leases(changes).await?;
            match is_small(&changes) {
                true => self.write([to_write(changes)?].into()).await?,
                false => self.apply_large(changes).await?,
            }
        }
        Ok(())
    }

    /// A revision with more changes than a transaction has operations comes from the end of a lease, or from range deletes.
    async fn apply_large(&mut self, changes: &[Change]) -> Result<()> {
        let (deletes, puts): (Vec<_>, Vec<_>) =
            changes.iter().partition(|(kind, _)| *kind == EventType::Delete);
        let deleted: BTreeSet<&[u8]> = deletes.iter().map(|(_, kv)| &*kv.key).collect();
        let mut ops = Vec::new();
        if let Some((first, last)) = deleted.first().zip(deleted.last()) {
            let span = ReadOp { keys_only: true, ..ReadOp::new(Keys::range(first, key_after(last))) };
            let entries = self.client.range(span, Consistency::Linearizable).await?.entries;
            let id = LeaseId(
                entries.first().and_then(|entry| entry.meta.as_ref()).map_or(0, |meta| meta.lease_id),
            );
            if puts.is_empty()
                && id.0 != 0
                && let Some(lease) = self.client.lease_info(id).await?
                && lease.keys.iter().map(|key| &key[..]).collect::<BTreeSet<_>>() == deleted
            {
                self.revision += 1;
                return self.leases.revoke(id).await;
            }
            for run in entries.split(|entry| !deleted.contains(entry.key_bytes())) {
                if let Some((first, last)) = run.first().zip(run.last()) {
                    ops.push(
                        DeleteOp::new(Keys::range(first.key_bytes(), key_after(last.key_bytes()))).into(),
                    );
                }
            }
        }
        for change in puts {
            ops.push(to_op(change)?);
        }
        self.write([(changes[0].1.mod_revision, ops)].into()).await
    }

    async fn write(&mut self, revisions: BTreeMap<i64, Vec<Op>>) -> Result<()> {
        let state = (self.client.ordered(), revisions.into_iter(), &mut self.revision);
        let sent = stream::try_unfold(state, async |(mut ordered, mut revisions, current)| {
            let Some((revision, then)) = revisions.next() else { return anyhow::Ok(None) };
            let revision = u64::try_from(revision)?;
            let skipped = match revision > *current + 1 {
                true => Some(ordered.skip_to_revision(revision - 1).await?),
                false => None,
            };
            let written = ordered.txn(Txn { then, ..Txn::new() }).await?;
            *current = revision;
            let checked: LocalBoxFuture<_> = async move {
                if let Some(skipped) = skipped {
                    skipped.await?;
                }
                check_revision(
                    written.await.with_context(|| format!("cannot write revision {revision}"))?,
                    revision,
                )
            }
            .boxed_local();
            Ok(Some((checked, (ordered, revisions, current))))
        });
        sent.try_buffered(REVISIONS_IN_FLIGHT).boxed_local().try_collect().await
    }

    /// Checks that the cluster has just the keys that etcd had at the cluster's revision, and counts them.
    pub async fn compare(&self) -> Result<usize> {
        let (mut pages, mut start, mut count) = (self.source.keys_at(self.revision), Bytes::new(), 0);
        while let Some(theirs) = pages.next().await? {
            let read = ReadOp {
                limit: theirs.len() as u32 + 1,
                ..ReadOp::new(Keys::range(&start, &pages.next_key))
            };
            let ours = self.client.range(read, Consistency::Linearizable).await?.entries;
            let equal = theirs.iter().zip(&ours).take_while(|(kv, entry)| is_copy(entry, kv)).count();
            let unequal = [theirs.get(equal).map(|kv| &*kv.key), ours.get(equal).map(Entry::key_bytes)];
            if let Some(key) = unequal.into_iter().flatten().min() {
                bail!("the key \"{}\" differs at revision {}", key.escape_ascii(), self.revision);
            }
            (start, count) = (pages.next_key.clone(), count + equal);
        }
        check_revision(self.client.skip_to_revision(1).await?, self.revision)?;
        Ok(count)
    }
}

type Change = (EventType, KeyValue);

fn to_write(changes: &[Change]) -> Result<(i64, Vec<Op>)> {
    Ok((changes[0].1.mod_revision, changes.iter().map(to_op).collect::<Result<_>>()?))
}

fn to_op((kind, kv): &Change) -> Result<Op> {
    match kind {
        EventType::Put => put(kv),
        EventType::Delete => Ok(DeleteOp::new(Keys::one(&kv.key)).into()),
    }
}

fn put(KeyValue { key, value, lease, create_revision, version, .. }: &KeyValue) -> Result<Op> {
    let key_bytes_max = if *lease == 0 { KEY_BYTES_MAX } else { LEASED_KEY_BYTES_MAX };
    let problem = if is_control_key(key) {
        "Quorumline keeps rights and quotas under that name".into()
    } else if key.len() > key_bytes_max {
        format!("it has {} bytes, and the limit is {key_bytes_max}", key.len())
    } else if value.len() > TXN_VALUE_BYTES_MAX {
        format!("its value has {} bytes, and the limit is {TXN_VALUE_BYTES_MAX}", value.len())
    } else {
        let (create_revision, version) = (create_revision.cast_unsigned(), version.cast_unsigned());
        let put = PutOp { key: key.clone(), value: value.clone(), lease_id: *lease, ..PutOp::default() };
        return Ok(PutOp { create_revision, version, ..put }.into());
    };
    let shown = key[..key.len().min(100)].escape_ascii();
    Err(Error::Invalid(format!("cannot import the key \"{shown}\": {problem}")).into())
}

fn is_copy(entry: &Entry, kv: &KeyValue) -> bool {
    let numbers = entry
        .meta
        .as_ref()
        .map(|meta| (meta.create_revision.cast_signed(), meta.revision.cast_signed(), meta.lease_id));
    entry.key_bytes() == kv.key
        && entry.value == kv.value
        && numbers == Some((kv.create_revision, kv.mod_revision, kv.lease))
}

fn check_revision(ours: u64, theirs: u64) -> Result<()> {
    ensure!(
        ours == theirs,
        "etcd's revision {theirs} has become {ours}: another client has written to the cluster, or an imported lease has expired. Import into a new cluster"
    );
    Ok(())
}
