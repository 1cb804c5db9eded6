//! The lab: a wide area on one machine.
//!
//! A [`scenario`] says what the network is like, what the clients do and what goes wrong. The lab plays it
//! against real processes and writes down all that the clients sent and got back. Verdicts and figures come
//! from that history.
//!
//! | module | idea |
//! |---|---|
//! | [`run`], [`upgrade`], [`play`], [`field`] | the ways in: a scenario played whole, with an upgrade, by hand, or at someone's own cluster |
//! | [`cluster`], [`network`], [`disk`] | the processes, the links and the disks, and the faults in force on them |
//! | [`system`] | Quorumline or etcd, behind two traits |
//! | [`load`], [`history`] | the clients, and the record of what they saw |
//! | [`check`], [`measure`], [`report`] | the verdict, the figures, and the pages that show them |

pub mod check;
pub mod cluster;
pub mod disk;
mod disks;
pub mod field;
pub mod history;
pub mod host;
pub mod limits;
pub mod load;
pub mod measure;
mod nap;
pub mod network;
pub mod play;
mod pool;
mod processors;
pub mod quota;
pub mod report;
pub mod run;
pub mod scenario;
pub mod staffing;
pub mod system;
mod timer;
pub mod upgrade;
