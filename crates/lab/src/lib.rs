//! The lab: a wide area on one machine.
//!
//! A [`scenario`] says what the network is like, what the clients do and what goes wrong. The lab plays it
//! against real processes and writes down all that the clients sent and got back. Verdicts and figures come
//! from that history.

pub mod check;
pub mod disk;
pub mod history;
pub mod measure;
pub mod report;
pub mod scenario;
