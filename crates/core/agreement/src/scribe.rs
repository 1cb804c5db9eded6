//! The records of a cluster's lanes and decisions, without its votes, for simulations of what survivors make of them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorumline_version::ClusterVersion;

use crate::batch::{self, Batch};
use crate::checkpoint::Checkpoint;
use crate::codec::encode;
use crate::cut::{Cut, Incarnation, Prefix};
use crate::era::Value;
use crate::lane::OwnLane;
use crate::wal::Record;

/// Packs and applies commands as replicas do, in the slots that its caller chooses.
pub struct Scribe {
    version: ClusterVersion,
    lanes: BTreeMap<Incarnation, (OwnLane, Vec<Arc<Batch>>)>,
    /// Where the log stands.
    pub applied: Checkpoint,
}

impl Scribe {
    /// Of a cluster that runs at this version.
    pub fn new(applied: Checkpoint, version: ClusterVersion) -> Self {
        Self { version, lanes: BTreeMap::new(), applied }
    }

    /// The records that put these commands into a lane, and where that then ends.
    pub fn send(
        &mut self,
        lane: Incarnation,
        commands: &[Bytes],
        since_1970: Duration,
    ) -> (Vec<Bytes>, Prefix) {
        let (own, sent) = self.lanes.entry(lane).or_insert_with(|| (OwnLane::new(lane), Vec::new()));
        own.handle_time_of_day(Duration::ZERO, since_1970.as_millis() as u64);
        commands.iter().for_each(|command| own.submit(0, command.clone()));
        let mut records = Vec::new();
        while own.has_queued() {
            let batches = own.flush((self.version, Duration::ZERO), |_| None);
            records.extend(batches.iter().map(|batch| batch.encoded.clone()));
            sent.extend(batches);
        }
        (records, own.end())
    }

    /// Decides the next slot, and returns its record and its commands.
    pub fn decide(&mut self, cut: Cut) -> (Bytes, Vec<Bytes>) {
        let mut commands = Vec::new();
        for Prefix { incarnation, count } in cut.prefixes() {
            let added = self.applied.cut.count(incarnation).min(count) as usize..count as usize;
            commands
                .extend(batch::commands(&self.lanes[&incarnation].1[added]).map(|(_, it)| Bytes::from(it)));
        }
        let (slot, value) = (self.applied.next_slot(), Arc::new(Value { cut, next: None }));
        self.applied.advance(&value, std::iter::empty());
        (encode(&Record::Decided { slot, value }), commands)
    }
}
