//! What the log means: commands in, entries and outcomes out.
//!
//! The consensus orders opaque bytes. Every replica hands them, in that order, to a [`Machine`],
//! which decodes each as a [`Command`], decides its [`Outcome`] and appends its entries to a
//! [`Ledger`]. Nothing here reads a clock, draws a random number or iterates in hash order, so all
//! replicas reach the same state.
//!
//! A command may be decided any number of times, in any lane, however late. It takes effect at
//! most once: see `requests` for how that is kept in bounded memory.

mod chain;
mod codec;
mod command;
mod entry;
mod fence;
mod history;
mod keys;
mod leases;
mod ledger;
pub mod limits;
mod machine;
mod outcome;
mod purges;
mod queues;
mod quotas;
mod request_limits;
mod requests;
mod retention;
mod revocations;
mod rights;
mod rows;
mod txn;
mod usage;
mod versions;

pub use chain::{Epoch, Parting, Verdict};
pub use codec::Malformed;
pub use command::{Batch, Claim, Command, Condition, Invalid, Operation, Request, Tie, Write};
pub use entry::{Entry, LeaseEnd, LeaseId, Meta};
pub use fence::Fence;
pub use history::{Cause, Histories, History, Jump};
pub use keys::{KeyRange, Keys, is_control_key, key_after};
pub use leases::{HOLD_BACK_TOKEN, Lease};
pub use ledger::{Latest, Ledger, MemoryLedger, View};
pub use limits::Limits;
pub use machine::{ApplyError, Machine, Revisions, Summary, Turn};
pub use outcome::{Answer, Outcome};
pub use purges::Purges;
pub use quorumline_version::ClusterVersion;
pub use quotas::{Amounts, QUOTAS_PREFIX, Quota, Resource, Scope};
pub use request_limits::{REQUEST_IDS_KEY, RequestIdLimits};
pub use requests::{ClientId, RequestId, RequestKey};
pub use retention::{Floors, Retention, Stream, Streams, Uncompacted};
pub use revocations::{REVOKED_KEY, revoked_in};
pub use rights::{Level, RIGHTS_PREFIX, Rights, ServiceName};
pub use rows::Change;
pub use txn::{Allowance, Compare, Field, Halt, Op, Operand, Relation, Step, Trace, Txn};
pub use usage::{Charge, Payer};
pub use versions::{Release, VersionCommand, Versions};
