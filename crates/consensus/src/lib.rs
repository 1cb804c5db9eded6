//! The protocol, with no I/O, clock or ambient randomness. [`Replica`] is the way in.
//!
//! Each replica streams its own commands to every peer in a *lane*. Consensus never sees them: a
//! *slot* only decides a *cut*, how far each lane has come, and applying the slots in order gives
//! every replica the same commands in the same order. Each slot is one QuePaxa instance
//! (Tennage et al., SOSP 2023) in which every replica may propose.
//!
//! Read in this order:
//!
//! | module | idea |
//! |---|---|
//! | `cut`, `era` | what a slot decides, and how slots are named |
//! | [`slot`] | the register and the proposer: all that agreement rests on |
//! | `lane` | batches: fetching the missing ones, and relaying them around slow links |
//! | `peer` | what we know of the others: silence, round trips, how far their disks had come |
//! | `message`, `wal`, `checkpoint` | what is sent, what is written ahead, and what a start goes on from |
//! | `replica` | the parts put together, one file for each duty |
//!
//! Delays decide only who acts first. Any of them may be zero, or far too long.

mod checkpoint;
mod checksum;
mod codec;
mod cut;
mod describe;
mod era;
mod lane;
pub mod limits;
mod members;
mod message;
mod peer;
mod replica;
mod settings;
pub mod slot;
#[cfg(test)]
mod testing;
mod wal;

pub use checkpoint::Checkpoint;
pub use codec::Malformed;
pub use describe::{describe, votes_shown};
pub use limits::{COMMAND_BYTES_MAX, LANE_BYTES_MAX};
pub use members::{ChangeRefused, DiskId, Member, MemberId, Members};
pub use message::Coverage;
pub use peer::Congestion;
pub use replica::{Applied, Busy, Command, Fork, PeerStatus, Replica, Start, Status, Transmit, Votes};
pub use settings::{Mode, Settings};
pub use wal::{Write, genesis_record};
