//! The lab: a wide area on one machine.
//!
//! A [`scenario`] says what the network is like, what the clients do and what goes wrong. The lab plays it
//! against real processes and writes down all that the clients sent and got back. Verdicts and figures come
//! from that history.

pub mod check;
pub mod cluster;
pub mod disk;
pub mod field;
pub mod history;
pub mod host;
pub mod limits;
pub mod load;
pub mod measure;
pub mod network;
pub mod play;
pub mod report;
pub mod run;
pub mod scenario;
pub mod system;
