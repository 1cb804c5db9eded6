//! Whole clusters of real processes, operated as `docs/operations.md` says.

#[path = "../harness/mod.rs"]
mod harness;

mod backups;
mod catching_up;
mod crashes;
mod disks;
mod forgeries;
mod forks;
mod lagging;
mod members;
mod observing;
mod starting;
