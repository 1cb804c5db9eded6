//! The steps that connect a [`Replica`](quorumline_replica::Replica) to its WAL, its anchor and its store.
//!
//! Each step takes work from the replica's [`Ready`](quorumline_replica::Ready), makes blocking calls through the `Disk`
//! trait, and returns the [`Report`] for the replica. No step has a thread or a clock, or touches the replica. So the
//! server runs each kind on a thread of its own, and the simulator runs the same code as events that may come late.
//!
//! | work | step | report |
//! |---|---|---|
//! | a process begins | [`start`] | |
//! | `Ready::writes` | [`WalWriter`] | `Synced` |
//! | `Ready::reads` | [`read_back`] | `ReadBack` |
//! | `Job::Apply` | [`quorumline_replica::apply`] | `Applied` |
//! | `Job::CatchUp`, `Job::Backfill`, `Ready::responses` | [`Fetch`], with its [`Inbox`] | `Asks`, `CaughtUp`, `Backfilled` |
//! | `Ready::questions` | [`serve`] | `Served` |
//! | about once a second | [`Checkpointer`] | `Stored` |

mod checkpointer;
mod fetch;
mod host;
mod rounds;
mod start;
mod token;
mod wal_writer;
mod workload;

use quorumline_replica::consensus::Read;
use quorumline_replica::{Question, ReplicaStatus, Report};
use quorumline_store::Store;
use quorumline_wal::Reader;

pub use self::checkpointer::Checkpointer;
pub use self::fetch::{BadCheckpoint, Fetch, Inbox, Next, Phase};
pub use self::host::Host;
pub use self::rounds::Rounds;
pub use self::start::{StartError, start};
pub use self::token::{Replies, Token};
pub use self::wal_writer::{Group, WalWriter};
pub use self::workload::Workload;

/// Reads back the slots that a replica which is behind keeps in its WAL alone.
pub fn read_back(wal: &Reader, read: Read) -> Report {
    Report::ReadBack { records: wal.read(&read.records), read }
}

/// Answers one request of a peer's transfer.
pub fn serve(store: &Store, status: &ReplicaStatus, Question { ticket, body }: Question) -> Report {
    Report::Served { ticket, answer: store.serve(&body, status.consensus.replicated_to) }
}
