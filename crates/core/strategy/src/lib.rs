//! Everything that only makes agreement faster: who seems to have failed, when to open a slot or to hedge in
//! one, which replica should go first, and whom to ask for what we lack.
//!
//! A strategy reads [`Agreement`](quorumline_agreement::Agreement) and makes
//! [`Moves`](quorumline_agreement::Moves). It cannot reach a register or the write-ahead log, and it only
//! names the batches to send, so no change to this crate can fork the log. Nor can it stall a majority, since agreement does by itself what has been
//! left undone for too long. Every delay here may be zero, or far too long.
//!
//! Each module depends only on those above it in this table.
//!
//! | module | decides |
//! |---|---|
//! | `message` | what strategies tell each other: heartbeats and measurements |
//! | `peers` | which peers are suspected of having failed, how far away the rest are, and the pace of a majority |
//! | `situation` | whether we are connected and current, and how long to wait before a retry |
//! | `meters` | how busy we are, and how fast our disk is |
//! | `lanes` | by which way each batch goes, whom to ask for missing ones, and how much of a lane to propose |
//! | `order` | which hedging order we would like |
//! | `overdue` | when a batch has gone unproposed for too long |
//! | `proposer` | when to open a slot, to hedge in one, or to propose as one of equals |
//! | `retry` | when to ask again about a slot that is slow to be decided |
//! | `catch_up` | whose state to copy |
//! | `cadence` | when to send |
//! | `strategy` | nothing: it calls the others in turn |

mod cadence;
mod catch_up;
mod lanes;
mod message;
mod meters;
mod order;
mod overdue;
mod peers;
mod proposer;
mod retry;
mod settings;
mod situation;
mod status;
mod strategy;
#[cfg(test)]
mod tests;

pub use lanes::BatchRef;
pub use message::describe;
pub use peers::Tunnel;
pub use settings::{Mode, Settings};
pub use status::{PeerStatus, Status};
pub use strategy::Strategy;
