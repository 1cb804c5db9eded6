//! A running replica: everything between the pure protocol and the operating system.
//!
//! | module | holds |
//! |---|---|
//! | [`config`], [`setup`] | the files that a replica starts from, and how they are made |
//! | `lifecycle` | start, repair and stop: [`run`] |
//! | `space` | how full the disks are, and whether to refuse growth |
//! | `engine` | the threads that drive the replica, the WAL and the Store |
//! | [`follower`] | the same service in front of a copy of the log, in place of an engine |
//! | `service` | what clients call |
//! | `admin`, `observe` | what operators and their monitoring call |

mod admin;
pub mod config;
mod engine;
pub mod follower;
mod lifecycle;
mod limits;
mod observe;
mod service;
pub mod setup;
mod space;

pub use engine::Forked;
pub use lifecycle::run;
