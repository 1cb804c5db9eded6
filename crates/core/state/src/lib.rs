//! What the log means: commands in, entries and outcomes out.
//!
//! The consensus orders opaque bytes. Every replica hands them, in that order, to a [`Machine`],
//! which decodes each as a [`Command`], decides its [`Outcome`] and appends its entries to a
//! [`Ledger`]. Nothing here reads a clock, draws a random number or iterates in hash order, so all
//! replicas reach the same state.
//!
//! A command may be decided any number of times, in any lane, however late. It takes effect at
//! most once: see `requests` for how that is kept in bounded memory.

mod auto_compaction;
mod chain;
mod codec;
mod command;
mod compactor;
mod digest;
mod entry;
mod fence;
mod format;
mod history;
mod identities;
mod invalid;
mod kept_rights;
mod keys;
mod known_followers;
mod late_copies;
mod leases;
mod ledger;
pub mod limits;
mod log_retention;
mod machine;
mod objects;
mod outcome;
mod payer;
mod policy;
mod purges;
mod queues;
mod quotas;
mod request_ends;
mod request_id;
mod request_limits;
mod requests;
mod retention;
mod revision_jump;
mod revisions;
mod revocations;
mod rights;
mod rights_changes;
mod roles;
mod roll_back;
mod rows;
mod settings;
mod skipped_time;
mod standstills;
mod stopwatch;
mod txn;
mod txn_trace;
mod usage;
mod versions;
mod write;

pub use auto_compaction::{AutoCompaction, COMPACTION_KEY};
pub use chain::{Epoch, Parting, Verdict};
pub use command::{Batch, Claim, Command, Condition, Operation, Request};
pub use compactor::Compactor;
pub use entry::{Entry, LeaseEnd, LeaseId, Meta, Place, Text};
pub use fence::Fence;
pub use format::Malformed;
pub use history::{Cause, Histories, History, Jump, OldLeases};
pub use identities::{AUTHORITIES_PREFIX, IDENTITY_RULES_KEY, IdentityRule, validate_identity};
pub use invalid::Invalid;
pub use kept_rights::{KeptRights, RightsKeys, differences};
pub use keys::{KeyRange, Keys, is_control_key, key_after};
pub use known_followers::{FollowersCommand, KnownFollowers};
pub use leases::{HOLD_BACK_TOKEN, Lease};
pub use ledger::{Latest, Ledger, MemoryLedger, View};
pub use limits::Limits;
pub use log_retention::{LogRetention, LogRetentionCommand};
pub use machine::LongLeases;
pub use machine::{ApplyError, Machine, Revisions, Summary, Turn};
pub use objects::{ObjectPart, published_upload, stated_object_size};
pub use outcome::{Answer, Outcome};
pub use payer::{Payer, QUOTAS_PREFIX, Scope};
pub use policy::judges_certificates;
pub use purges::{Purges, key_with_value_in};
pub use quorumline_version::ClusterVersion;
pub use quotas::{Amounts, Quota, Resource};
pub use request_ends::RequestEnds;
pub use request_id::{ClientId, RequestId, RequestKey};
pub use request_limits::{FILLER_KEY, REQUEST_IDS_KEY, RequestIdLimits};
pub use retention::{Floors, Retention, Stream, Streams, Uncompacted};
pub use revision_jump::RevisionTooHigh;
pub use revocations::{KeyPrint, OUTSIDE_NOTE, REVOKED_KEY, revoked_in, revoked_peers_in, with_members_last};
pub use rights::SERVICE_PLACEHOLDER;
pub use rights::{Level, RIGHTS_PREFIX, Rights, ServiceName};
pub use rights_changes::RightsChanges;
pub use roll_back::{Past, RollBack, Stage};
pub use rows::Change;
pub use settings::SETTINGS_KEY;
pub use stopwatch::{Reading, Stopwatch};
pub use txn::{Allowance, Compare, Field, Halt, Op, Operand, Relation, Txn};
pub use txn_trace::{Step, Trace};
pub use usage::Charge;
pub use versions::{Release, VersionCommand, Versions};
pub use write::{Origin, Tie, Write};
