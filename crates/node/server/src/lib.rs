//! A running replica or follower: everything between the pure protocol and the operating system.
//!
//! Each module uses only those in the rows below it, and `cargo xtask lint` fails on a cycle.
//!
//! | module | holds |
//! |---|---|
//! | `replica`, [`follower`] | the two roles. Each starts a process, and puts the service in front of its copy of the log |
//! | `engine` | the threads that drive a replica's protocol, its write-ahead log and its store |
//! | `service` | the API that clients call, over either role |
//! | `port` | connections, TLS, and each caller's fair share of them |
//! | `traffic` | each service's counters, and the audit lines of the log |
//! | [`setup`] | the folders and certificates that a process starts from, and how they are made |
//! | `space`, `disk_calls`, `memory` | how full the disks are; whether one has hung; how much memory is free, and what must give way |
//! | [`config`], `process` | the configuration file; threads, sockets and limits from the operating system |
//! | `limits`, `errors`, `failure` | every bound; what a client is told; why a replica stops |

mod clock;
pub mod config;
mod decay;
mod disk_calls;
mod engine;
mod errors;
mod failure;
pub mod follower;
mod limits;
mod memory;
mod port;
mod process;
mod replica;
mod service;
pub mod setup;
mod space;
mod traffic;

pub use failure::Forked;
pub use replica::run;
pub use service::json;
