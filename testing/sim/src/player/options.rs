//! The settings of a run that a scenario's file does not give.

use std::collections::BTreeMap;
use std::path::PathBuf;

use quorumline_replica::consensus::Settings;

/// What a scenario file does not say.
#[derive(Clone, Default)]
pub struct Options {
    /// Of every replica.
    pub settings: Settings,
    /// Where to write `history.jsonl`.
    pub out: Option<PathBuf>,
    /// Also count what the replicas' messages on these directed links say, which takes a little longer.
    pub opened_links: Vec<(usize, usize)>,
    /// The chance that a replica loses all the messages that it has from one peer in one turn, after the link has
    /// repaired what it can. It tests that the consensus makes up for such losses by itself.
    pub message_loss: f64,
    /// These writers, by number, do without the client library: each append goes once, to the home replica.
    pub direct_writers: BTreeMap<usize, Marking>,
    /// How fast each WAL's disk writes, if that is to be a bottleneck.
    pub disk_bytes_per_s: Option<f64>,
    /// The size of each replica's disk, which the scenario must not fill. Without it the disks have no limit.
    pub disk_bytes: Option<u64>,
    /// A replica sees the same boot after a power loss, as on no real machine. That shows the delays which the wait after
    /// a reboot would cover up.
    pub hides_reboots: bool,
    /// A trial's score includes the documented wait after a reboot.
    pub scores_reboots: bool,
    /// A replica is short of memory while it copies a peer's state, as one is whose tables do not fit twice.
    pub is_memory_tight: bool,
}

/// How a direct writer marks its appends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Marking {
    Fresh,
    /// As the client library marks an append that was refused before.
    Backlog,
}
