//! One whole replica, with no I/O, clock or ambient randomness. The server and the simulator both drive
//! [`Replica`], and differ only in what they give it for threads, sockets and disks.
//!
//! ```text
//!  calls, datagrams ─▶ Input ─▶ Replica::turn ─▶ Ready ─▶ answers, datagrams
//!                        ▲                         │ writes, jobs
//!                        └── Report ◀── the driver's WAL and store
//! ```
//!
//! | module | owns |
//! |---|---|
//! | `interface` | [`Input`] and [`Ready`] |
//! | `replica` | the order in which the parts are called |
//! | [`consensus`] | agreement and its strategy |
//! | `envelope` | which of those two a peer's message is for |
//! | `forwarding` | tunnels through neighbours, between members that have no good link |
//! | `waiters`, `barriers` | admission, and the callers that wait for a command to be applied |
//! | `reads` | the callers that wait until the store is recent enough for a linearizable read |
//! | `ahead` | large values, which are sent to the peers before they enter the lane |
//! | `outcomes` | the outcomes that replicas send each other, so that one that lags can answer its clients |
//! | [`expiry`] | the timers of leases |
//! | `lag` | what a replica whose store is behind refuses |
//! | `disks` | how much work the WAL and the store have been given, and the jobs for the store |
//! | `anchor` | whether the data folder is the one that last ran here, as the driver must find out before a start |
//! | `space` | what this replica's disk can pay for, and what a majority's can |
//! | `screen` | what is refused before it is replicated, and what an append costs |
//! | `transfers` | when the store copies a peer's state, or fetches the old log |
//! | `bulk` | the requests and responses of those transfers |
//! | `repair` | how far a lost disk has been made up for |
//! | `status` | what the replica says of itself, to operators and to clients |
//! | `successors` | where a removed replica sends its clients |
//! | `versions` | when the replica advertises its release, and whether the cluster version may be raised |

mod ahead;
mod anchor;
mod barriers;
mod bulk;
mod clocks;
pub mod commands;
pub mod consensus;
mod declining;
mod disks;
mod envelope;
pub mod expiry;
mod forwarding;
mod interface;
mod lag;
pub mod limits;
mod outcomes;
mod reads;
mod repair;
mod replica;
pub mod retention;
mod screen;
mod space;
mod status;
mod successors;
mod transfers;
mod unapplied;
mod versions;
mod waiters;

pub use anchor::{Anchor, AnchorPlace, Seal};
pub use bulk::{Question, Response};
pub use disks::{
    BackfillPlan, CatchUpPlan, Job, SlotAnswers, apply, backfill, catch_up, parting, stored_checkpoint,
};
pub use interface::{BadInput, Call, Change, Findings, Input, Ready, Report, Stop, Transmit, Way};
pub use lag::Lag;
pub use quorumline_flow::Bottleneck;
pub use quorumline_flow::Urgency;
pub use repair::Repair;
pub use replica::{Hooks, Replica};
pub use screen::{Append, Price, Screened, screen};
pub use space::{Space, SpaceStatus};
pub use status::{ClientHeartbeat, ReplicaStatus};
pub use successors::ClientAddresses;
pub use versions::{advertisement, raise};
pub use waiters::{Reply, Writer};
