//! What a replica's message says, read from its one-line description.

use std::collections::BTreeSet;

use quorumline_replica::consensus::describe;

/// A lane, as `member.generation`, and the number of one of its batches.
pub type BatchName = (String, u64);

pub struct Batch {
    pub name: BatchName,
    /// The slot that it opens, and the cut that it proposes: how many batches of each lane.
    pub opens: Option<(u64, Vec<BatchName>)>,
}

impl Batch {
    /// Reads `batch 7 of 2.1`, which may go on with ` opens 40@9f3c with [1.1:12 2.1:7]`.
    pub fn parse(description: &str) -> Option<Batch> {
        let mut words = description.strip_prefix("batch ")?.split(' ');
        let (index, lane) = (words.next()?.parse().ok()?, words.nth(1)?.to_owned());
        let opens = description.split_once(" opens ").and_then(|(_, opening)| {
            let cut = opening.split_once('[')?.1.split_once(']')?.0.split(' ').filter_map(|prefix| {
                let (lane, count) = prefix.split_once(':')?;
                Some((lane.to_owned(), count.parse().ok()?))
            });
            Some((opening.split_once('@')?.0.parse().ok()?, cut.collect()))
        });
        Some(Batch { name: (lane, index), opens })
    }

    /// Whether it is in the lane of the founder at this site.
    pub fn is_of(&self, site: usize) -> bool {
        founder_of(&self.name.0) == Some(site)
    }
}

/// The site of the founder that a lane belongs to, if it is a founder's.
pub fn founder_of(lane: &str) -> Option<usize> {
    lane.split_once('.')?.0.parse::<usize>().ok()?.checked_sub(1)
}

/// What the messages that arrive on a link are counted as.
pub const CONTENTS: [&str; 6] = ["own lane", "other lanes", "duplicate", "statuses", "catch-up", "other"];

/// How the descriptions begin of the messages that a replica sends at intervals, whatever the load.
const STATUSES: [&str; 4] = ["status", "report", "heartbeat", "measurements"];

/// Sorts the messages that reach one replica into [`CONTENTS`].
#[derive(Default)]
pub struct Sorter {
    /// The batches that it has had, from anyone.
    seen: BTreeSet<BatchName>,
}

impl Sorter {
    pub fn sort(&mut self, from: usize, message: &[u8]) -> usize {
        let description = describe(message);
        match Batch::parse(&description) {
            Some(batch) if !self.seen.insert(batch.name.clone()) => 2,
            Some(batch) => usize::from(!batch.is_of(from)),
            None if STATUSES.iter().any(|word| description.starts_with(word)) => 3,
            None if description.starts_with("bytes") => 4,
            None => 5,
        }
    }
}
