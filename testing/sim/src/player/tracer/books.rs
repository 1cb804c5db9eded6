//! Sums the replicas' own accounts of their traffic.

use std::collections::BTreeSet;

use quorumline_flow::Ledger;
use quorumline_lab::scenario::Site;
use quorumline_replica::consensus::Applied;

/// Sums up the replicas' own ledgers, over all their runs.
pub struct Books {
    /// By site: the latest reading of the present run.
    running: Vec<Ledger>,
    ended: Ledger,
    /// The hashes of the commands that the slots up to `slot` hold.
    commands: BTreeSet<u64>,
    slot: u64,
    /// The commands that a client's retry has put in the log a second time, which no replica can tell from a first copy.
    pub repeated_command_bytes: u64,
}

impl Books {
    pub fn new(sites: usize) -> Books {
        let (running, ended) = (vec![Ledger::default(); sites], Ledger::default());
        Books { running, ended, commands: BTreeSet::new(), slot: 0, repeated_command_bytes: 0 }
    }

    pub fn handle_ledger(&mut self, site: Site, ledger: Ledger) {
        let before = std::mem::replace(&mut self.running[site], ledger);
        if ledger.total < before.total {
            self.ended += before;
        }
    }

    pub fn handle_applied(&mut self, slot: &Applied) {
        if slot.checkpoint.slot() > self.slot {
            self.slot = slot.checkpoint.slot();
            for command in &slot.commands {
                if !self.commands.insert(xxhash_rust::xxh3::xxh3_64(&command.bytes)) {
                    self.repeated_command_bytes += command.bytes.len() as u64;
                }
            }
        }
    }

    pub fn sum(&self) -> Ledger {
        let mut sum = self.ended;
        self.running.iter().for_each(|ledger| sum += *ledger);
        sum
    }
}
