//! Retention for each prefix, worked out a second time from the commands and the log alone.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use quorumline_state::{Entry, Machine, Outcome, Retention};

/// Each stream's retention, and the position, time and size of each entry that the machine has not given up.
#[derive(Default)]
pub struct Streams(BTreeMap<Bytes, (Retention, VecDeque<[u64; 3]>)>);

impl Streams {
    pub fn handle_retain(&mut self, prefix: &Bytes, retention: Option<Retention>, outcome: &Outcome) {
        let overlaps =
            |other: &Bytes| other != prefix && (other.starts_with(prefix) || prefix.starts_with(other));
        match (outcome, retention) {
            (Outcome::StreamsOverlap, _) => {
                return assert!(self.0.keys().any(overlaps), "no stream overlaps");
            }
            (Outcome::Transacted(_), None) => _ = self.0.remove(prefix),
            (Outcome::Transacted(_), Some(retention)) => {
                self.0.entry(prefix.clone()).or_insert((retention, VecDeque::new())).0 = retention
            }
            _ => return,
        }
        assert!(!self.0.keys().any(overlaps), "two streams overlap");
    }

    /// Checks that the machine has given up only what is beyond a limit, and has noted all the rest.
    pub fn handle_applied(&mut self, machine: &Machine, written: &[Entry]) {
        assert!(
            machine.streams().iter().map(|(prefix, _)| prefix).eq(self.0.keys()),
            "the streams are wrong"
        );
        for ((prefix, (retention, kept)), (_, stream)) in self.0.iter_mut().zip(machine.streams().iter()) {
            for entry in written.iter().filter(|entry| has_prefix(entry, prefix)) {
                let bytes = [&entry.key, &entry.value].into_iter().flatten().map(Bytes::len).sum::<usize>();
                kept.push_back([entry.position, entry.time_ms(), (bytes as u64 + 64).max(512)]);
            }
            while let Some([position, time_ms, _]) =
                kept.pop_front_if(|[position, ..]| *position <= stream.floor())
            {
                let is_old =
                    retention.age_ms.is_some_and(|age_ms| time_ms + age_ms <= machine.revisions().time_ms);
                let later_bytes = kept.iter().map(|[.., bytes]| bytes).sum::<u64>();
                assert!(
                    is_old || later_bytes >= retention.bytes,
                    "entry {position} left its stream too soon"
                );
            }
            assert_eq!((stream.entries(), stream.retention()), (kept.len() as u64, *retention));
        }
    }
}

pub fn has_prefix(entry: &Entry, prefix: &[u8]) -> bool {
    entry.key.as_ref().is_some_and(|key| key.starts_with(prefix))
}
