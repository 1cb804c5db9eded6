//! Plays the lab's scenarios on a virtual clock, and gives the lab's report.
//!
//! The replicas, their stores, the clients' routing and the load are the shipped code and the lab's. Everything
//! that crosses the wide area shares the same simulated links: the replicas' datagrams, catch-up transfers, and
//! the clients' TCP connections with their calls, heartbeats and subscriptions. Processors are infinitely fast, unless a
//! `starve` fault limits them.
//!
//! | module | idea |
//! |---|---|
//! | `run` | the phases of a run, and the loop that gives each actor its turn |
//! | `agenda`, `env`, `connections`, `wiring`, `mtu` | the clock and the network |
//! | `replica`, `client` | the two kinds of process |
//! | `work` | what a replica has done, and the processor time that it stands for |
//! | `load`, `faults` | what the scenario does to them |
//! | `record`, `read_back` | the history, from which the lab's checker and measures work |
//! | `tracer`, [`trace`] | where the time went, and what filled the links |
//! | [`worlds`] | many scenarios drawn at random, and one table |
//! | [`search`] | an adversary that breeds scenarios in which a minority makes the majority wait |

mod agenda;
mod client;
mod command;
mod connections;
mod env;
mod faults;
mod frame;
mod journey;
mod load;
mod mtu;
mod options;
mod quic;
mod read_back;
mod record;
mod replica;
mod run;
pub mod search;
mod table;
pub mod trace;
mod tracer;
mod wiring;
mod work;
pub mod worlds;

use quorumline_lab::history::History;

pub use self::command::Command;
pub use self::journey::{Journey, JourneyEnd, STAGES};
pub use self::options::{Marking, Options};
pub use self::run::{play, trace_append};
use self::trace::Samples;

/// What came of a run. Two runs of one scenario on one commit give the same.
pub struct Played {
    pub history: History,
    /// Every append, in the order in which they were due.
    pub journeys: Vec<Journey>,
    pub samples: Samples,
    /// What each running replica has written of its log at the end, as it counts that against its retention.
    pub log_bytes: Vec<u64>,
    /// The replicas' totals at each second of the samples. These alone need not replay exactly, since they depend on the process too.
    memory: Vec<crate::memory::Counts>,
}
