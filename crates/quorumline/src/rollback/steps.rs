//! Commits a plan that does not fit one transaction.
//!
//! Each step is a rollback of its own range of keys, so it fails if one of those was written or purged since it was seen. A
//! repeat of the command finds only the keys that still differ, and so needs no record of how far this one came.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use bytes::Bytes;
use indicatif::ProgressBar;
use quorumline_client::{
    Append, Client, Compare, Consistency, Error, Keys, Op, Past, PutObject, PutOp, RolledBack, Txn,
};
use quorumline_state::{ObjectPart, key_after};

use super::differences::{Wish, end_of_request, read_log};
use super::plan::{Change, Plan, count_keys, refusal};
use crate::client::{InDoubt, Unfinished};

/// How often a step is tried on a cluster whose history passes faster than the log can be read.
const ATTEMPTS_MAX: usize = 5;

/// Commits planned changes, each unless one of its keys was written since it was seen.
///
/// A replica can tell that only while that position is in its history, which is seconds on a busy cluster. From there on the
/// log tells.
pub struct Committer<'a> {
    client: &'a Client,
    wish: &'a Wish,
    /// The keys that were written after they were seen, up to the position `read_to`.
    written: BTreeSet<Bytes>,
    read_to: u64,
}

impl<'a> Committer<'a> {
    pub fn new(client: &'a Client, wish: &'a Wish) -> Self {
        Self { client, wish, written: BTreeSet::new(), read_to: wish.seen }
    }

    /// `range` is that of a step. Without it, the changes are those of all the keys.
    pub async fn commit(
        &mut self,
        range: Option<RangeInclusive<&Bytes>>,
        ops: Vec<Op>,
    ) -> Result<RolledBack, Error> {
        let keys = match range.clone().map(RangeInclusive::into_inner) {
            None => self.wish.scope.keys(),
            Some((first, last)) if first == last => Keys::one(first),
            Some((first, last)) => Keys::range(first, key_after(last)),
        };
        let mut attempts = 0;
        loop {
            self.check_unwritten(range.clone())?;
            attempts += 1;
            let step =
                Append::roll_back(keys.clone(), Past::Position(self.wish.purges_known_to), self.read_to);
            match self.client.roll_back(step.with_plan(ops.clone())).await {
                Err(Error::Trimmed { .. }) if attempts < ATTEMPTS_MAX => self.read_on().await?,
                done => return done,
            }
        }
    }

    /// Notes the keys that have been written up to now.
    async fn read_on(&mut self) -> Result<(), Error> {
        let Self { client, wish: Wish { scope, .. }, written, read_to } = self;
        let now = end_of_request(client, scope.keys(), None).await?;
        read_log(client, scope, *read_to + 1..=now, |key, _| {
            _ = written.insert(key.slice_ref(ObjectPart::owner_of(&key)))
        })
        .await?;
        *read_to = now;
        Ok(())
    }

    fn check_unwritten(&self, range: Option<RangeInclusive<&Bytes>>) -> Result<(), Error> {
        match range.map_or(self.written.first(), |range| self.written.range::<Bytes, _>(range).next()) {
            Some(_) => Err(Error::ConditionFailed { current: Vec::new() }),
            None => Ok(()),
        }
    }
}

fn keys_of<'a>(step: &[&'a Change]) -> RangeInclusive<&'a Bytes> {
    &step[0].key..=&step[step.len() - 1].key
}

pub async fn commit(client: &Client, wish: &Wish, plan: &Plan) -> Result<RolledBack> {
    let (Wish { to, seen, .. }, total) = (wish, plan.size().0 as u64);
    // A rollback that is bound to be refused must not leave some steps done.
    let (steps, mut committer) = (plan.steps(), Committer::new(client, wish));
    committer.read_on().await?;
    committer.check_unwritten(None)?;
    eprintln!(
        "changing {} in steps; `--to {to} --in-steps` resumes that, and `--to {seen} --in-steps` undoes it",
        count_keys(total)
    );
    let progress = ProgressBar::new(total);
    let all = async {
        for step in &steps {
            let ops = step.iter().flat_map(|it| it.ops.iter().cloned());
            progress.inc(committer.commit(Some(keys_of(step)), ops.collect()).await?.changed_keys);
        }
        for change in plan.changes.iter().filter(|it| !it.fits_a_step()) {
            replace_object(client, wish, change).await?;
            progress.inc(change.ops.len() as u64);
        }
        // No step guards the keys before, between and after them.
        committer.read_on().await?;
        let is_planned = |key: &Bytes| {
            let key = ObjectPart::of(key).map_or(&key[..], |part| part.object);
            plan.changes.binary_search_by_key(&key, |change| &change.key[..]).is_ok()
        };
        ensure!(committer.written.iter().all(is_planned), Error::ConditionFailed { current: Vec::new() });
        anyhow::Ok(())
    };
    let (ended, changed_keys) = (all.await, progress.position());
    let Err(error) = ended else { return Ok(RolledBack { changed_keys, as_of: client.session().position }) };
    let resume = format!("`--to {to} --in-steps` goes on");
    if changed_keys > 0 {
        let error = wish.explain(error);
        return Err(Unfinished(format!(
            "{changed_keys} of {total} keys were rolled back, but then: {error:#}. {resume}"
        ))
        .into());
    }
    match error.downcast_ref() {
        Some(Error::OutcomeUnknown { .. }) => {
            Err(InDoubt(format!("some keys may be rolled back: {error:#}. {resume}")).into())
        }
        _ => Err(error),
    }
}

/// An object that is too large for a step is uploaded again, or deleted as an object. Either way readers see one whole version.
async fn replace_object(client: &Client, wish: &Wish, change: &Change) -> Result<()> {
    let key = str::from_utf8(&change.key).map_err(|_| refusal(&change.key, "is no object's key"))?;
    // A purge that the store has yet to carry out shows only as a delete.
    let put_back = change.chunks.iter().map(|(key, _)| key).chain(change.value.as_ref().map(|_| &change.key));
    futures::future::try_join_all(put_back.map(|key| check_not_purged(client, key, wish.purges_known_to)))
        .await?;
    let Some(bytes) = change.object_bytes() else {
        let seen = change.seen.as_ref().and_then(|it| it.meta.as_ref());
        let guard =
            seen.map_or_else(|| Compare::absent(key), |meta| Compare::revision_is(key, meta.revision));
        let puts = change.value.iter().map(|value| PutOp::new(key, value.clone()));
        let txn = puts.fold(Txn::delete_object(key).when(guard), Txn::then);
        ensure!(client.txn(txn).await?.succeeded, Error::ConditionFailed { current: Vec::new() });
        return Ok(());
    };
    let data = Vec::from_iter(change.chunks.iter().map(|(_, chunk)| &chunk[..])).concat();
    if data.len() as u64 != bytes {
        return Err(refusal(
            &change.key,
            "has lost some of its chunks: `object get --at` it, and put it again",
        ));
    }
    client
        .put_object(PutObject::new(key, data).if_at(change.seen.as_ref().map_or(0, |it| it.position)))
        .await?;
    Ok(())
}

async fn check_not_purged(client: &Client, key: &[u8], to: u64) -> Result<()> {
    let mut at = None;
    loop {
        let page = client.history(key, at, 0, Consistency::Stale).await?;
        if page.entries.iter().any(|entry| entry.purged_by > to) {
            return Err(refusal(key, "has been purged"));
        }
        at = page.next_at.filter(|next| *next > to);
        if at.is_none() {
            return Ok(());
        }
    }
}
