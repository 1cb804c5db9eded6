//! Plays the lab's scenarios on a virtual clock, and gives the lab's report.
//!
//! The replicas, their stores, the clients' routing and the load are the shipped code and the lab's. Everything
//! that crosses the wide area shares the same simulated links: the replicas' datagrams, catch-up transfers, and
//! the clients' TCP connections with their calls, heartbeats and subscriptions. Processors are infinitely fast.
//!
//! | module | idea |
//! |---|---|
//! | `run` | the phases of a run, and the loop that gives each actor its turn |
//! | `agenda`, `env`, `connections` | the clock and the network |
//! | `replica`, `client` | the two kinds of process |
//! | `load`, `faults` | what the scenario does to them |
//! | `record`, `read_back` | the history, from which the lab's checker and measures work |
//! | [`trace`] | where the time went, and what filled the links |
//! | [`worlds`] | many scenarios drawn at random, and one table |
//! | [`search`] | an adversary that breeds scenarios in which a minority makes the majority wait |

mod agenda;
mod client;
mod command;
mod connections;
mod env;
mod faults;
mod load;
mod quic;
mod read_back;
mod record;
mod replica;
mod run;
pub mod search;
pub mod trace;
pub mod worlds;

use std::collections::BTreeMap;
use std::path::PathBuf;

use quorumline_lab::history::History;
use quorumline_replica::consensus::Settings;

pub use self::client::Marking;
pub use self::command::Command;
pub use self::record::{Journey, JourneyEnd, STAGES};
pub use self::run::{play, trace_append};
use self::trace::Samples;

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
}

/// What came of a run. Two runs of one scenario on one commit give the same.
pub struct Played {
    pub history: History,
    /// Every append, in the order in which they were due.
    pub journeys: Vec<Journey>,
    pub samples: Samples,
}
