//! Whether a follower of release 0.1.0 has left wrong entries in a mirror.
//!
//! Such a follower, if it was fed by a later release, dropped the fields that it did not know: metadata, binary keys and
//! purges. Its entries then pass for ones from before metadata, in its own mirror and in those that it feeds. In the true
//! log those all come first. So if a source agrees that the mirror's last such entry is old, all of them are.

use quorumline_state::Entry;
use quorumline_store::{ReadError, Store};

use crate::Prefixes;

/// What the mirror itself shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    Sound,
    /// It is sound if a source's entry at this position [looks old](looks_old) too.
    OldUntil(u64),
    /// The entries that would tell are gone.
    Unknowable,
}

/// Whether it has no metadata, or only what stands in for that.
pub fn looks_old(entry: &Entry) -> bool {
    let stands_in = |meta: &quorumline_state::Meta| meta.time_ms == 0 && meta.author.is_empty();
    entry.meta.as_ref().is_none_or(stands_in) && entry.revision() == entry.position
}

/// This reads all of a mirror whose first entry looks old.
pub fn examine(mirror: &Store, prefixes: &Prefixes) -> Result<Finding, ReadError> {
    let (head, mut next, mut last_old) = (mirror.head().position, 1, None);
    while next <= head {
        let entries;
        (entries, next) = mirror.held_from(next)?;
        if last_old.is_none() && entries.first().is_some_and(|first| !looks_old(first)) {
            break;
        }
        last_old = entries.iter().rfind(|entry| looks_old(entry)).map(|entry| entry.position).or(last_old);
    }
    Ok(match last_old {
        None => Finding::Sound,
        // An entry with a binary key was kept as one without a key, and so went with the log.
        Some(last) if prefixes.cover(b"") && last + 1 < mirror.status().first => Finding::Unknowable,
        Some(last) => Finding::OldUntil(last),
    })
}
