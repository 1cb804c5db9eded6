//! What a follower must remember besides entries. The store saves it atomically with them.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Prefixes;

const LATEST: &[u8] = b"follower 5\n";
/// This follows a note whose mirror needs no [audit](crate::audit). Release 0.2.0 ignores it, and drops it.
const AUDITED: &[u8] = b"audited";
/// These end with one more field, which is no longer read.
const LONGER: [&[u8]; 2] = [b"follower 4\n", b"follower 3\n"];
/// This format recorded only the wall-clock time at which it was current, so its mirror may be of any age.
const BEFORE_BOOTS: &[u8] = b"follower 2\n";
/// A mirror of this format may end within a request, and the entries that it lacks do not say where theirs end. So it
/// is read only once it has passed another barrier, which lies beyond all of those.
const BEFORE_WHOLE_REQUESTS: &[u8] = b"follower 1\n";

#[derive(Debug, Serialize, Deserialize)]
pub struct Note {
    pub prefixes: Prefixes,
    /// The ID of the mirrored cluster, or 0 until a source has given it.
    pub cluster: u64,
    /// By the wall clock, as that last stood.
    pub current_at: Option<Duration>,
    /// The same moment, by a clock that cannot be set.
    pub current_at_uptime: Option<Uptime>,
}

/// A reading of the clock that counts from the machine's boot.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Uptime {
    /// The ID of the boot. Two uptimes can be compared only within one boot.
    pub boot: u64,
    pub elapsed: Duration,
}

impl Note {
    pub fn encode(&self) -> Bytes {
        postcard::to_extend(self, LATEST.to_vec()).expect("a vector has room").into()
    }

    pub fn encode_marked(&self, is_audited: bool) -> Bytes {
        if is_audited { [&self.encode(), AUDITED].concat().into() } else { self.encode() }
    }

    pub fn is_marked_audited(bytes: &[u8]) -> bool {
        let taken =
            bytes.strip_prefix(LATEST).and_then(|bytes| postcard::take_from_bytes::<Self>(bytes).ok());
        taken.is_some_and(|(_, rest)| rest == AUDITED)
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        if let Some(bytes) = [LATEST].iter().chain(&LONGER).find_map(|magic| bytes.strip_prefix(*magic)) {
            return postcard::from_bytes(bytes).ok();
        }
        let older = |magic| {
            let (prefixes, cluster, current_at) = postcard::from_bytes(bytes.strip_prefix(magic)?).ok()?;
            Some(Self { prefixes, cluster, current_at, current_at_uptime: None })
        };
        older(BEFORE_BOOTS).or_else(|| Some(Self { current_at: None, ..older(BEFORE_WHOLE_REQUESTS)? }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_note() {
        quorumline_golden::check("follower-note", |page, _| page.add_samples(Note::encode));
    }
}
