//! Whole clusters of real processes, operated as `docs/operations.md` says.

#[path = "../harness/mod.rs"]
mod harness;

#[allow(dead_code)]
#[path = "../followers/process.rs"]
mod follower;

mod authorities;
mod backups;
mod catching_up;
mod causes;
mod certificates;
mod copies;
mod crashes;
mod credentials;
mod disks;
mod echoes;
mod far_behind;
mod forgeries;
mod forks;
mod formats;
mod growth;
mod held_leases;
mod lagging;
mod late_commands;
mod layouts;
mod leftovers;
mod listings;
mod members;
mod migrations;
mod moves;
mod observing;
mod parts;
mod power;
mod removed;
mod renewals;
mod repairs;
mod restores;
mod results;
mod retention;
mod stalls;
mod starting;
mod traffic;
mod transactions;
mod tunnels;
mod unreadable;
