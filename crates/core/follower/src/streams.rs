//! What a follower remembers of the cluster's streams, which its mirror does not show.
//!
//! A stream can have entries from before the mirror's log. So a follower that is cut off may pass its own first entry off as
//! the oldest only under a prefix that it knows to be in no stream.

use std::io;

use quorumline_disk::Disk;
use serde::{Deserialize, Serialize};

use crate::{Prefixes, sealed};

const FILE: &str = "known-streams";
const DRAFT: &str = "known-streams-draft";
const MAGIC_AND_VERSION: &[u8] = b"streams 1\n";

#[derive(Debug, Serialize, Deserialize)]
pub struct KnownStreams {
    pub cluster: u64,
    /// The prefixes that were asked about.
    pub among: Prefixes,
    /// Any other stream has only entries after this position.
    pub position: u64,
    pub streams: Vec<String>,
}

impl KnownStreams {
    /// Whether a log that begins at `first` lacks nothing of any stream that the prefix lies in.
    pub fn have_nothing_before(&self, prefix: &str, first: u64) -> bool {
        first.saturating_sub(1) <= self.position
            && self.among.cover(prefix.as_bytes())
            && !self.streams.iter().any(|stream| prefix.starts_with(stream))
    }

    pub fn save(&self, disk: &dyn Disk) -> io::Result<()> {
        let draft = disk.create(DRAFT)?;
        draft.write_at(0, &sealed::encode(MAGIC_AND_VERSION, self))?;
        draft.sync()?;
        disk.rename(DRAFT, FILE)?;
        disk.sync()
    }

    /// `None` also if the file is damaged or unreadable, since a source can be asked again.
    pub fn load(disk: &dyn Disk) -> Option<Self> {
        sealed::decode(MAGIC_AND_VERSION, &disk.open(FILE).ok()?.read_all().ok()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prefix_is_plain_only_as_far_as_the_source_was_asked() {
        let known = KnownStreams {
            cluster: 1,
            among: Prefixes::new(["a/"]),
            position: 9,
            streams: vec!["a/s/".into()],
        };
        assert!(known.have_nothing_before("a/p/", 10));
        for (prefix, first) in [("a/p/", 11), ("a/s/", 10), ("a/s/part/", 10), ("b/", 10)] {
            assert!(!known.have_nothing_before(prefix, first), "{prefix} from {first}");
        }
    }
}
