//! One slot of QuePaxa. Agreement rests on this module alone; it is public for the model check.
//!
//! Each replica has a [`Register`] (the paper's algorithm 3) and runs the proposer (algorithm 4)
//! beside it. A step is `4 × round + phase`. We depart from the paper in three ways.
//!
//! **Recorders tell everyone.** A replica proposes only to its own register, and sends the
//! register to all once it is synced. That does the work of both request and reply: see
//! [`Register::hear`] and [`propose`]. The proposer then needs no state of its own, since its step
//! and its proposal are the register's `step` and `best`.
//!
//! **The first proposer has a step of its own**, [`OPENING`], ahead of round 1. A recorder either
//! backs the first's value there or *hedges*, which backs nothing. A majority of backers decides,
//! as on the paper's fast path. That frees round 1's reserved priority for the *handover*, one
//! value that all replicas compute alike, and that anyone may propose who has seen a majority
//! hedge. So a silent first proposer is passed over in two one-way delays instead of three round
//! trips. Whoever sees a backer carries the first's value into round 1, with the lowest priority.
//!
//! **A proposal keeps its priority until round 3.** In rounds 1 and 2 only a replica that proposes a
//! value of its own draws one. A new draw by a slow replica that merely carries a value could reach
//! only some recorders in time, and so spoil a round in which all agree already. Any priorities are
//! safe. Termination rests on the later rounds, which draw for each recorder as the paper does.
//!
//! The caller must see to it that:
//! - the first proposer opens a slot with one value only;
//! - a register is heard, by its own replica too, only after it was synced;
//! - [`propose`] is shown no recorder twice at one step.

mod proposer;
mod register;

pub use proposer::{Move, Rules, propose};
pub use register::{OPENING, Proposal, RESERVED, ROUND_ONE, Register, Step};

#[cfg(test)]
mod tests;
