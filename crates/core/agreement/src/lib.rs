//! The consensus core. It decides which commands the log holds and in which order, and all safety depends on it.
//!
//! Each replica streams its own commands to every peer in a *lane* of numbered batches. Consensus never
//! sees the commands. A *slot* only decides a *cut*, which says how far each lane has come, and applying
//! the slots in order gives every replica the same commands in the same order. Each slot is one instance
//! of QuePaxa (Tennage et al., SOSP 2023), in which every replica may propose.
//!
//! This crate does no I/O, and it measures no round trip and suspects no peer. A *strategy* does that. It
//! reads [`Agreement`], and asks for [`Moves`] such as "open the next slot" or "hedge". Two properties
//! hold whatever the strategy does:
//!
//! - **Every move is safe.** A strategy cannot reach a register or the write-ahead log (WAL), and a move
//!   that it has no right to make does nothing.
//! - **A connected majority makes progress.** What a strategy leaves undone, the `backstop` does later.
//!
//! In the comments, "we" is the local replica. To *hedge* is to vote for no value in a slot, so that a majority can
//! pass over its first proposer. A *move* is an operator's restart of the cluster from copied disks, which begins a new
//! history. `docs/architecture.md` has the other terms.
//!
//! The table lists the modules from the bottom up, which is the order in which to read them.
//!
//! | module | owns |
//! |---|---|
//! | [`slot`] | the paper's register and proposer, for one slot |
//! | `members`, `cut`, `era`, `checksum`, `timeline`, `checkpoint` | who votes, what a slot decides, and how slots are named |
//! | `batch` | commands, packed for the wire and the disk |
//! | `spans`, `backers`, `vote_counts` | compact summaries of votes, which replicas gossip |
//! | `membership_view`, `signed_views`, `revoked_keys`, `membership_check` | which peers a majority has confirmed to be members still, with good keys |
//! | `wal` | the records that are written ahead, and which of them are synced |
//! | `lane` | the batches that we hold, our own lane, and the batches that peers have asked for |
//! | `probes` | when a linearizable read may be answered |
//! | `message`, `peers` | what replicas say to each other, and what each peer said last |
//! | `recorder` | our registers, which nobody sees before they are synced |
//! | `standing`, `identity`, `vouches` | whether our disk may vote, and in which quorums |
//! | `tally` | which registers a slot's proposer may count |
//! | `history`, `past_slots`, `store`, `retirement` | applied slots, how far the store has taken them, and when they may go |
//! | `spill` | the slots that a replica keeps only in its WAL during a catch-up |
//! | `remains` | what the survivors of a lost majority hold, merged for a successor |
//! | `inflow` | whether that catch-up is delivering, so that we need not fetch old slots |
//! | `gate`, `forks`, `handshake` | which senders are members, whose history differs from ours, and whom we believe |
//! | `later_members` | whether we are restored founders, who have gone on without the members that joined later |
//! | `invariants` | the list of what every build asserts |
//! | `backstop` | which work has been left undone for too long |
//! | `agreement` | the parts put together: inputs, the pipeline of open slots, moves and the read-only view |

mod agreement;
mod backers;
mod backstop;
mod batch;
mod checkpoint;
mod checksum;
mod codec;
mod cut;
mod describe;
mod disk_space;
mod era;
mod forks;
mod gate;
#[cfg(test)]
mod golden;
mod handshake;
mod history;
mod identity;
mod inflow;
mod invariants;
mod keyring;
mod lane;
mod later_members;
pub mod limits;
mod members;
mod membership_check;
mod membership_view;
mod message;
mod past_slots;
mod peers;
mod probes;
mod recorder;
mod remains;
mod removals;
mod results;
mod retirement;
mod revoked_keys;
mod scribe;
mod signed_views;
pub mod slot;
mod spans;
mod spill;
mod standing;
mod store;
mod survey;
mod tally;
#[cfg(test)]
mod testing;
mod timeline;
mod vote_counts;
mod vouches;
mod wal;

pub use agreement::{
    Agreement, Applied, Busy, Command, DiskSpace, Heard, LanePart, Moves, Opening, Proof, Start, Tip,
    VotedBatches, Votes,
};
pub use batch::Weigh;
pub use checkpoint::Checkpoint;
pub use codec::Malformed;
pub use cut::{Cut, Incarnation, Prefix};
pub use describe::{describe, status_shown, votes_shown};
pub use era::{Era, EraId, SlotId};
pub use forks::{Fork, Witnesses};
pub use keyring::{Keyring, SimulatedKeyring};
pub use lane::{HeldBatch, Lane, Lanes};
pub use members::{ChangeRefused, ChangeTerms, DiskId, Member, MemberId, Members, Move};
pub use message::{Coverage, Status};
pub use past_slots::PastSlot;
pub use probes::ConfirmedReads;
pub use remains::{Place, Remain, Remains, Salvage};
pub use revoked_keys::{KeyId, RevokedKeys};
pub use scribe::Scribe;
pub use spill::Read;
pub use standing::{DiskState, Doubt};
pub use survey::Survey;
pub use wal::{Recorded, Write, genesis_record, vouch_record};
