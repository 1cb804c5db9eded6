//! A subscriber whose position is kept in a key, so that another process can go on where it stopped.

use crate::{Append, Client, Consistency, Entry, Error, Event, Range, Start, Subscription};

/// Each entry is delivered at least once. Writes that are given to [`Self::commit`] happen exactly once.
pub struct Consumer {
    client: Client,
    subscription: Subscription,
    key: String,
    /// Where the key's latest entry is, or 0. Another consumer's commit moves it, and so fails ours.
    key_position: u64,
    /// The position after the last entry that was delivered.
    next: u64,
}

impl Client {
    /// Follows a prefix from the position that `key` holds, in decimal, or else from the first entry that is kept.
    pub async fn consumer(&self, prefix: &str, key: &str) -> Result<Consumer, Error> {
        if key.starts_with(prefix) {
            return Err(Error::Invalid("a consumer's key cannot lie in the prefix that it consumes".into()));
        }
        let saved = self.get(key, Consistency::Linearizable).await?.entry;
        let next = match &saved {
            None => self.start_of(Range::from(0), prefix).await?,
            Some(Entry { value, .. }) => str::from_utf8(value)
                .ok()
                .and_then(|text| text.trim().parse().ok().filter(|position| *position > 0))
                .ok_or_else(|| Error::Invalid(format!("the key {key:?} holds no position")))?,
        };
        let (subscription, key_position) =
            (self.subscribe(Start::Position(next), prefix), saved.map_or(0, |entry| entry.position));
        Ok(Consumer { client: self.clone(), subscription, key: key.into(), key_position, next })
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
                return Ok(entries);
            }
        }
    }

    /// Saves that all entries so far are done, together with `writes`, which may be empty. If another consumer has
    /// committed under the same key, it fails with [`Error::ConditionFailed`]. After any error, open a new consumer.
    pub async fn commit(&mut self, writes: Append) -> Result<(), Error> {
        let earlier = writes.request.writes.len() as u64;
        let append = writes.put(&self.key, self.next.to_string()).if_at(&self.key, self.key_position);
        self.key_position = self.client.append(append).await? + earlier;
        Ok(())
    }
}
