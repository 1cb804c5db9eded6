//! The one log, with a slot for each command. Its entries come from the shipped machine on a plain ledger.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use quorumline_state::{Answer, ClusterVersion, Command, Entry, LeaseId, Machine, MemoryLedger, Operation};
use tokio::time::Instant;

pub struct Slot {
    pub command: Bytes,
    pub answer: Option<Answer>,
    /// Of the last entry so far.
    pub position: u64,
}

pub struct Log {
    /// Slot 1 is the first.
    pub slots: Vec<Slot>,
    pub machine: Machine,
    pub ledger: MemoryLedger,
    /// When each granted lease ran out.
    pub expired_at: BTreeMap<u64, Instant>,
    /// The positions that rollbacks have written, each with its client's nonce.
    pub rollbacks: Vec<(u64, Range<u64>)>,
}

impl Log {
    pub fn new(limits: quorumline_state::Limits) -> Self {
        let mut machine = Machine::new(limits);
        machine.adopt_cluster_version(ClusterVersion::NEWEST).expect("it is supported");
        let (slots, ledger, expired_at, rollbacks) = Default::default();
        Self { slots, machine, ledger, expired_at, rollbacks }
    }

    pub fn position(&self) -> u64 {
        self.machine.position()
    }

    /// Returns the command's slot.
    pub fn commit(&mut self, command: Bytes) -> usize {
        let before = self.position();
        self.machine.begin_slot(None);
        let answer = self.machine.apply(&command, &mut self.ledger).expect("a command decodes");
        self.machine.end_slot(None, &mut self.ledger).expect("memory does not fail");
        match Command::decode(&command) {
            Ok(Command::ExpireGranted { id, .. }) if self.machine.lease(LeaseId::Granted(id)).is_none() => {
                self.expired_at.entry(id).or_insert_with(Instant::now);
            }
            Ok(Command::Request(request)) if matches!(request.operation, Operation::RollBack { .. }) => {
                let written = before + 1..self.position() + 1;
                if self
                    .entries(written.clone())
                    .any(|it| it.key.as_deref() != Some(quorumline_state::FILLER_KEY.as_bytes()))
                {
                    self.rollbacks.push((request.id.client.nonce, written));
                }
            }
            _ => {}
        }
        self.slots.push(Slot { command, answer, position: self.position() });
        self.slots.len()
    }

    pub fn is_of_rollback(&self, entry: &Entry) -> bool {
        self.rollbacks.iter().any(|(_, positions)| positions.contains(&entry.position))
    }

    pub fn entries(&self, positions: Range<u64>) -> impl Iterator<Item = &Entry> {
        self.ledger.log.iter().filter(move |entry| positions.contains(&entry.position))
    }

    /// The keys with this prefix that existed at a position.
    pub fn keys_at(&self, prefix: &str, position: u64) -> BTreeMap<&Bytes, &Entry> {
        let keyed = self.entries(0..position + 1).filter_map(|entry| Some((entry.key.as_ref()?, entry)));
        let mut keys = BTreeMap::from_iter(keyed.filter(|(key, _)| key.starts_with(prefix.as_bytes())));
        keys.retain(|_, entry| entry.value.is_some());
        keys
    }
}
