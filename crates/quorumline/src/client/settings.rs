//! Changing rights, quotas and streams so that a command which has timed out cannot undo a later one.

use anyhow::Result;
use bytes::Bytes;
use quorumline_client::{Append, Client, Consistency, Error, Retention};
use quorumline_state::{RIGHTS_PREFIX, SETTINGS_KEY};

/// How often a revocation loses to other writes of its key before it goes without a condition.
const GUARDED_TRIES: usize = 3;

/// The cluster's count of changes of settings, which a condition that cannot hold brings back. The `probe` is never carried out, and
/// shows the caller's right to the setting. `None` where cluster version 4 refuses the condition.
async fn count_of_changes(client: &Client, probe: Append) -> Result<Option<u64>, Error> {
    match client.append(probe.if_at(SETTINGS_KEY, u64::MAX)).await {
        Err(Error::ConditionFailed { current }) => Ok(current.first().map(|count| count.position)),
        Err(Error::OutcomeUnknown { reason, .. }) => Err(Error::Unavailable(reason)),
        // If such a refusal has another cause, the command itself gets it too.
        Ok(_) | Err(Error::Invalid(_) | Error::Denied(_)) => Ok(None),
        Err(error) => Err(error),
    }
}

/// Puts or deletes a key that was at this position, which is `None` if the caller may not read it.
async fn write(client: &Client, key: &str, seen: Option<u64>, value: Option<Bytes>) -> Result<u64, Error> {
    // A delete makes a key absent again. A revocation does without the count where it can, since others could keep that moving.
    let needs_count = seen.is_none_or(|position| position == 0 && value.is_some());
    let delete = || Append::new().delete(key);
    let mut append = value.map_or_else(delete, |value| Append::new().put(key, value));
    if let Some(position) = seen {
        append = append.if_at(key, position);
    }
    if needs_count && let Some(count) = count_of_changes(client, delete()).await? {
        append = append.if_at(SETTINGS_KEY, count);
    }
    client.append(append).await
}

/// A key's position and value, if the caller may read it.
async fn read(client: &Client, key: &str) -> Result<(Option<u64>, Option<Bytes>), Error> {
    Ok(match client.get(key, Consistency::Linearizable).await {
        Err(Error::Denied(_)) => (None, None),
        found => found?.entry.map_or((Some(0), None), |old| (Some(old.position), Some(old.value))),
    })
}

/// Puts or deletes a key, unless another command does so first. Also returns the old value, if the caller may read it.
pub async fn overwrite(
    client: &Client,
    key: &str,
    value: Option<String>,
) -> Result<(u64, Option<Bytes>), Error> {
    let (seen, old) = read(client, key).await?;
    Ok((write(client, key, seen, value.map(Bytes::from)).await?, old))
}

/// Deletes a key, and does not lose to a grant that lands just then. Whoever keeps writing the key cannot hold it up.
pub async fn withdraw(client: &Client, key: &str) -> Result<(u64, Option<Bytes>), Error> {
    for _ in 0..GUARDED_TRIES {
        match overwrite(client, key, None).await {
            Err(Error::ConditionFailed { .. }) => {}
            written => return written,
        }
    }
    let (_, old) = read(client, key).await?;
    Ok((client.append(Append::new().delete(key)).await?, old))
}

/// What an [`edit`] does if another command writes its key first.
#[derive(Clone, Copy, PartialEq)]
pub enum Edit {
    /// It fails, since the other may have been meant to call it off.
    Grant,
    /// It starts again. Its key is never deleted, so it needs no count.
    Revocation,
}

/// Replaces a key's text by what `change` makes of it.
/// If `change` refuses, it writes the text as it is, which voids an earlier command that is still under way.
pub async fn edit(
    client: &Client,
    key: &str,
    kind: Edit,
    change: impl Fn(&str) -> Result<String>,
) -> Result<u64> {
    loop {
        let entry = client.get(key, Consistency::Linearizable).await?.entry.unwrap_or_default();
        let changed = change(&String::from_utf8_lossy(&entry.value));
        let text = changed.as_ref().map_or(entry.value, |text| text.clone().into());
        let written = match kind {
            Edit::Grant => write(client, key, Some(entry.position), Some(text)).await,
            Edit::Revocation => client.append(Append::new().put(key, text).if_at(key, entry.position)).await,
        };
        match written {
            Err(Error::ConditionFailed { .. }) if kind == Edit::Revocation => {}
            // Its refusal says that earlier commands are void, so a failure of the write comes first.
            written => return written.map_err(Into::into).and_then(|position| changed.map(|_| position)),
        }
    }
}

/// Sets or ends a stream's retention, unless another command does so first.
pub async fn retain(client: &Client, prefix: &str, retention: Option<Retention>) -> Result<(), Error> {
    let [probe, mut append] = [None, retention].map(|retention| Append::of_retention(prefix, retention));
    if let Some(count) = count_of_changes(client, probe).await? {
        append = append.if_at(SETTINGS_KEY, count);
    } else if let Err(error @ Error::Unavailable(_)) =
        client.get(RIGHTS_PREFIX, Consistency::Linearizable).await
    {
        // At least no command is left in a replica that is cut off already. Every node keeps that key, and denies it only after a barrier.
        return Err(error);
    }
    client.append(append).await.map(drop)
}
