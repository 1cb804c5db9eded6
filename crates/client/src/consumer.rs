//! A subscriber whose position is kept in a key, so that another process can go on where it stopped.
//!
//! While the prefix is quiet, the position is moved on in the background, so that the log is not trimmed past it. Such a
//! move passes no entry. So it fails no commit, whichever consumer has made it and however late it arrives.

use quorumline_api::limits::HEARTBEAT_INTERVAL;
use tokio::{task::JoinSet, time::Instant};

use crate::error::is_transient;
use crate::limits::CONSUMER_SAVES_PER_LOG;
use crate::{Append, Client, Consistency, Entry, Error, Event, Range, Start, Subscription};

/// Each entry is delivered at least once. Writes that are given to [`Self::commit`] happen exactly once.
pub struct Consumer {
    subscription: Subscription,
    saved: Saved,
    /// The position after the last entry that was delivered.
    next: u64,
    /// The first entry that was delivered since the last commit.
    uncommitted: Option<u64>,
    /// At most one run of [`Saved::keep_up`].
    keeping_up: JoinSet<Result<(Saved, u64), Error>>,
    /// The position for which that last succeeded, and when it may run again.
    checked: u64,
    check_at: Instant,
}

/// What the key held when we last saw it.
#[derive(Clone)]
struct Saved {
    client: Client,
    prefix: String,
    key: String,
    /// Where the key's latest entry is, or 0. Another consumer's commit moves it, and so fails ours.
    key_position: u64,
    next: u64,
}

impl Client {
    /// Follows a prefix from the position that `key` holds, in decimal, or else from the first entry that is kept.
    pub async fn consumer(&self, prefix: &str, key: &str) -> Result<Consumer, Error> {
        if key.starts_with(prefix) {
            return Err(Error::Invalid("a consumer's key cannot lie in the prefix that it consumes".into()));
        }
        let (key_position, next) = match self.get(key, Consistency::Linearizable).await?.entry {
            None => (0, self.start_of(Range::from(0), prefix).await?),
            Some(entry) => positions_in(entry)
                .ok_or_else(|| Error::Invalid(format!("the key {key:?} holds no position")))?,
        };
        let next = self.past_loss(next, prefix).await?;
        Ok(Consumer {
            subscription: self.subscribe(Start::Position(next), prefix).with_progress(),
            saved: Saved { client: self.clone(), prefix: prefix.into(), key: key.into(), key_position, next },
            next,
            uncommitted: None,
            keeping_up: JoinSet::new(),
            checked: 0,
            check_at: Instant::now(),
        })
    }
}

impl Client {
    /// A commit that was open at a succession may have saved a lost position. The consumer then goes on behind the gap, unless the
    /// successor has entries of the prefix from its survivors, which the commit may have covered.
    async fn past_loss(&self, next: u64, prefix: &str) -> Result<u64, Error> {
        let Some(inherited) = self.shared.seen.losses().inherited_after(next - 1) else { return Ok(next) };
        let first = self.start_of(Range::from(inherited.start), prefix).await?;
        Ok(if first >= inherited.end { inherited.start } else { next })
    }
}

impl Consumer {
    /// Waits for the next entries, which are whole requests. [`Error::Trimmed`] says that some were dropped unread.
    pub async fn next(&mut self) -> Result<Vec<Entry>, Error> {
        loop {
            if let Event::Entries(entries) = self.subscription.next().await?
                && let Some(last) = entries.last()
            {
                self.next = last.position + 1;
                self.uncommitted.get_or_insert(entries[0].position);
                return Ok(entries);
            }
            self.keep_up();
        }
    }

    /// Saves that all entries so far are done, together with `writes`, which may be empty. If another consumer has
    /// committed under the same key, it fails with [`Error::ConditionFailed`]. After any error, open a new consumer.
    pub async fn commit(&mut self, writes: Append) -> Result<(), Error> {
        self.note_kept_up();
        let seen = &self.saved.client.shared.seen;
        if let Some(inherited) = seen.losses().inherited_after(self.next - 1) {
            seen.raise(inherited.start - 1);
            return self.saved.client.tell_of_loss().and(Err(crate::client::lost(self.next - 1)));
        }
        self.saved.write(writes, self.next, self.quiet_until()).await?;
        (self.uncommitted, self.check_at) = (None, Instant::now() + HEARTBEAT_INTERVAL);
        Ok(())
    }

    /// The prefix has no entry from the saved position on, and before this one.
    fn quiet_until(&self) -> u64 {
        self.uncommitted.unwrap_or(self.subscription.position() + 1)
    }

    fn keep_up(&mut self) {
        self.note_kept_up();
        let (now, next) = (Instant::now(), self.quiet_until());
        let has_news = self.saved.key_position != 0 && next > self.checked.max(self.saved.key_position + 1);
        // Its read would be told of a loss in the caller's place.
        let has_news = has_news && !self.saved.client.shared.seen.losses().is_untold();
        if has_news && now >= self.check_at && self.keeping_up.is_empty() {
            self.check_at = now + HEARTBEAT_INTERVAL / 2;
            self.keeping_up.spawn(self.saved.clone().keep_up(next));
        }
    }

    fn note_kept_up(&mut self) {
        if let Some(Ok(Ok((saved, checked)))) = self.keeping_up.try_join_next()
            && saved.key_position >= self.saved.key_position
        {
            (self.saved, self.checked) = (saved, checked);
        }
    }
}

impl Saved {
    /// Saves `next` if that is worth a write. Otherwise idle consumers would answer each other's writes for ever.
    async fn keep_up(mut self, next: u64) -> Result<(Self, u64), Error> {
        // It is, unless the log reaches back so many times as far as the gain. A jump in the positions ends it as a trim does.
        let is_due =
            match next.checked_sub(next.saturating_sub(self.next).saturating_mul(CONSUMER_SAVES_PER_LOG)) {
                None | Some(0) => true,
                Some(from) => match self
                    .client
                    .read(Range::from(from).limit(1).prefix(&self.prefix), Consistency::Stale)
                    .await
                {
                    Err(Error::Trimmed { .. }) => true,
                    read => read.map(|_| false)?,
                },
            };
        if is_due {
            match self.write(Append::new(), next, next).await {
                Err(error) if is_transient(&error) => return Err(error),
                _ => {}
            }
        }
        Ok((self, next))
    }

    /// It tries again if the key has only been moved on, and no further than `quiet_until`.
    async fn write(&mut self, mut writes: Append, next: u64, quiet_until: u64) -> Result<(), Error> {
        loop {
            let next = next.max(self.next);
            let append = writes.clone().put(&self.key, next.to_string()).if_at(&self.key, self.key_position);
            let failure = match self.client.append(append).await {
                Err(failure @ Error::ConditionFailed { .. }) => failure,
                position => {
                    (self.key_position, self.next) = (position? + writes.request.writes.len() as u64, next);
                    return Ok(());
                }
            };
            let found =
                self.client.get(&self.key, Consistency::Linearizable).await?.entry.and_then(positions_in);
            (self.key_position, self.next) =
                found.filter(|(_, next)| self.next < *next && *next <= quiet_until).ok_or(failure)?;
            writes = writes.without_id();
        }
    }
}

/// The entry's own position, and the one that it holds.
fn positions_in(entry: Entry) -> Option<(u64, u64)> {
    let next = str::from_utf8(&entry.value).ok()?.trim().parse().ok()?;
    (next > 0).then_some((entry.position, next))
}
