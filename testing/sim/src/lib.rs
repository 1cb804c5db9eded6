//! A deterministic simulator: the shipped consensus, state and storage code in one thread, on a
//! simulated network, disk and clock. One seed picks the whole world, and replays it exactly.
//!
//! | module | idea |
//! |---|---|
//! | `plan` | what a seed picks: the cluster, its settings, the load and the mix of faults |
//! | `world` | the phases of a run: chaos, then only a majority, then everyone |
//! | `env`, `network` | the clock, the queue of events, the trace; links that lose and delay |
//! | `driver` | connects the shipped replica to its WAL and store, here and in the player |
//! | `host`, `process` | a replica's machine; when its driver takes each step, and what is checked then |
//! | `strategies` | idle, random and spiteful strategies, which some seeds play in place of the shipped one |
//! | `followers` | copies of the log, fed by replicas and by each other |
//! | `clients`, `nemesis` | the load and the faults |
//! | `volume`, `tenants` | small disks, which some seeds have, and the load that fills them |
//! | `promise` | which faults the promises cover, so that the nemesis stays within them |
//! | `witness` | what a replica must remember across a restart, and may not do once it has forgotten |
//! | `reference` | the one log, with which everything that a replica shows is compared |
//!
//! The [`player`] is a second world around the same replica. It plays the lab's scenarios, to measure speed.
//!
//! A broken promise is a panic, like a broken invariant of the code under test.

mod clients;
mod clocks;
mod disks;
mod driver;
mod env;
mod event;
mod follower_events;
mod followers;
mod holders;
mod host;
mod keyspace;
mod memory;
mod nemesis;
mod network;
mod past;
mod pick;
mod plan;
pub mod player;
mod process;
mod promise;
mod reference;
mod sending;
mod strategies;
mod streams;
mod sweep;
mod tenants;
mod volume;
mod wal_contents;
mod witness;
mod world;

pub use env::{Detail, Tally};
pub use plan::{Fault, Plan, Shape, Strategy};
pub use sweep::{Sweep, sweep};
pub use world::{Run, simulate};
