//! Attacks on the consensus by removed members, strangers and forked members.
//!
//! The attacker needs well-formed messages that say false things. It records them from a *twin*: a second
//! cluster with the same seeds and the same past, which then goes on to decide something else.

mod cluster;
mod forks;
mod removals;
mod senders;
