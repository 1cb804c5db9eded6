//! Every bound on a command and on the machine's tables.

use serde::{Deserialize, Serialize};

pub const KEY_BYTES_MAX: usize = 4 << 10;
pub const VALUE_BYTES_MAX: usize = 1 << 20;
/// The keys and values of a batch's writes and conditions together.
pub const BATCH_BYTES_MAX: usize = 4 << 20;
pub const BATCH_WRITES_MAX: usize = 1000;
pub const BATCH_CONDITIONS_MAX: usize = 1000;
/// A key that is tied to a lease stays in memory.
pub const LEASED_KEY_BYTES_MAX: usize = 1 << 10;
/// A value in a transaction may be as large as a request to etcd.
pub const TXN_VALUE_BYTES_MAX: usize = 3 << 19;
pub const TXN_DEPTH_MAX: usize = 32;
/// From cluster version 3 on, nested transactions may have more operations and comparisons in all than a batch. Admission still
/// prices so many lookups in full, and the outcome fits one message to a peer.
pub const NESTED_OPS_MAX: usize = 4000;
pub const NESTED_COMPARES_MAX: usize = 2000;
/// They then have at most the size of a request to etcd, and few ranges. So the keys that mark their results' pages fit one message.
pub const NESTED_BYTES_MAX: usize = 2 << 20;
pub const NESTED_RANGES_MAX: usize = 256;
/// What a key of a range takes from a transaction's [`crate::Allowance`], beyond its length.
pub const ALLOWANCE_PER_KEY: u64 =
    quorumline_version::same_at_every_version!(constants.key_overhead_bytes) as u64;
/// Enough for about 200 keys. A transaction that needs more is submitted again with [`ALLOWANCE_GROWTH`] times as much.
pub const ALLOWANCE_FIRST: u64 = 16 << 10;
/// Each try costs a commit, but the disks must have room for all that the last one allows.
pub const ALLOWANCE_GROWTH: u64 = 4;
/// About 50,000 keys. A slot is applied under one lock, so every other request waits for a range delete.
pub const ALLOWANCE_MAX: u64 = quorumline_version::same_at_every_version!(constants.allowance_max);
/// From cluster version 3 on, a transaction that compares and deletes no range has an allowance of up to this, less its own size.
/// So all that it writes fits one response of a subscription.
pub const TXN_WITH_STORED_BYTES_MAX: usize = 6 << 20;
/// What an operation counts for in that size beyond its key and value: an entry's metadata.
pub const TXN_OP_OVERHEAD_BYTES: usize = 160;
/// From cluster version 3 on, a transaction's entries have at most this size. With a header, they fit a message of 8 MiB.
pub const TXN_ENTRIES_BYTES_MAX: usize = (8 << 20) - (64 << 10);
/// What a delete counts for in that size beyond its key and its author's name.
pub const DELETE_OVERHEAD_BYTES: usize = 48;
/// A comparison reads so many bytes of values, and as many as its operand has, without an allowance.
pub const COMPARED_BYTES_FREE: usize =
    quorumline_version::same_at_every_version!(constants.compared_bytes_free);
pub const KEEP_ALIVE_LEASES_MAX: usize = 1000;
pub const SERVICE_NAME_BYTES_MAX: usize =
    quorumline_version::same_at_every_version!(constants.service_name_bytes_max);
/// The text of one service's rights.
pub const RIGHTS_BYTES_MAX: usize = quorumline_version::same_at_every_version!(constants.rights_bytes_max);
/// The rules that map identities to services, how many authorities they may name, and the certificates of one.
pub const IDENTITY_RULES_BYTES_MAX: usize = 256 << 10;
pub const IDENTITY_AUTHORITIES_MAX: usize = 16;
pub const AUTHORITY_BYTES_MAX: usize = 64 << 10;
/// For how many services the rules of their roles are kept worked out.
pub(crate) const ROLE_HOLDERS_CACHED_MAX: usize = 8192;
/// The text of one quota.
pub const QUOTA_BYTES_MAX: usize = 256;
pub const LEASE_TTL_MS_MIN: u64 = 1000;
/// The longest time to live of a lock.
pub const LEASE_TTL_MS_MAX: u64 = 24 * 60 * 60 * 1000;
/// The longest time to live of a granted lease: 285 years, as in etcd, whose users ask for such times when they mean
/// for ever.
pub const GRANTED_TTL_MS_MAX: u64 = 9_000_000_000_000;
/// The longest time to live of a single key.
pub const LONG_TTL_MS_MAX: u64 = 366 * LEASE_TTL_MS_MAX;
/// The memory of the table of leases: its keys' lengths, and [`LEASE_OVERHEAD_BYTES`] for each leased key and each granted lease.
pub const LEASE_TABLE_BYTES_MAX: usize =
    quorumline_version::same_at_every_version!(constants.lease_table_bytes[0]);
pub const LEASE_OVERHEAD_BYTES: usize =
    quorumline_version::same_at_every_version!(constants.lease_table_bytes[1]);
/// So many leased keys fit the table however long they are. It was the whole table up to release 0.1.0.
pub(crate) const LONGEST_LEASED_KEYS_MAX: usize = 50_000;
const _: () =
    assert!(LONGEST_LEASED_KEYS_MAX * (LEASED_KEY_BYTES_MAX + LEASE_OVERHEAD_BYTES) <= LEASE_TABLE_BYTES_MAX);
/// A release hands the lock to the first waiter only if that has claimed it so recently, by the log's time.
pub const HANDOVER_AGE_MS_MAX: u64 =
    quorumline_version::same_at_every_version!(constants.handover_age_ms_max);
/// The least time that a [`crate::Command::Tick`] stands for.
pub const LEASE_TICK_MS: u64 = 1000;
/// The least time for which a new history grants no lease, unless an operator chooses one. It is the command line's
/// default time to live, for the case that the old cluster granted its first lease after the backup.
pub const LEASE_HOLD_BACK_MS_MIN: u64 = 30_000;
/// A lease of up to this long stands for a live holder, so a loss ends it unasked. A longer one may be how a user keeps data.
pub const SESSION_TTL_MS_MAX: u64 = 5 * 60 * 1000;

/// What an entry counts for at least in a prefix's retention. That bounds the memory that the streams' positions take.
pub const RETAINED_ENTRY_BYTES_MIN: u64 = 512;
/// The bounds of a stream's retention.
pub const RETAINED_BYTES: std::ops::RangeInclusive<u64> = 64 << 10..=1 << 50;
/// What a configuration says of [the log's retention](crate::LogRetention) unless an operator has chosen a value. No outcome
/// depends on it.
pub const LOG_RETAINED_BYTES_DEFAULT: u64 = 2_000_000_000;
pub const RETAINED_AGE_MS_MIN: u64 = 1000;
/// Each manifest names every stream's prefix twice, so these bound what a checkpoint writes.
pub const STREAMS_MAX: usize = 1024;
pub const STREAM_PREFIX_BYTES_MAX: usize = 256;
/// The most streams that a service other than `root` may own, so that one cannot take the whole table.
pub const STREAMS_PER_OWNER_MAX: usize = 32;
/// How many purges are remembered, for stores that missed them, and for how long at least.
pub const PURGES_MAX: usize = 4096;
pub const PURGE_REMEMBERED_MS_MIN: u64 = 60 * 60 * 1000;
/// How many keys a purge deletes with an object's: the chunks of the largest version and of the largest upload, and a marker.
pub const PURGED_PARTS_MAX: usize = 2 * 2048 + 1;

/// The start of 2026, in microseconds since 1970. The revisions of a new history count from here.
pub const REVISION_EPOCH_MICROS: u64 = 1_767_225_600_000_000;
/// The highest position at which a history may begin. It leaves 2^50 more that JSON's numbers hold exactly.
pub const FIRST_POSITION_MAX: u64 = (1 << 53) - (1 << 50);

/// How many epochs at the end of a series are never merged. They cover the slots that were open when the cluster restarted.
pub const UNMERGED_EPOCHS: usize = 8;
/// How many epochs are remembered besides the recent ones. A series leaves at most nine, so this is over 7,000 restarts.
pub const OLD_EPOCHS_MAX: usize = 1 << 16;

/// The [prints](crate::KeyPrint) of one certificate: its key's, and one for each of its identities.
pub const CERTIFICATE_PRINTS_MAX: usize = 128;
/// Those that a follower sends with a call: of eight certificates, and one that marks the end of the author's.
pub const FORWARDED_PRINTS_MAX: usize = 8 * CERTIFICATE_PRINTS_MAX + 1;
/// A request's header, with eight followers' names and all their prints.
const HEADER_BYTES_MAX: usize = 1024 + 8 * (FORWARDED_PRINTS_MAX + CERTIFICATE_PRINTS_MAX);

/// No valid command encodes to more than this.
pub const COMMAND_BYTES_MAX: usize = BATCH_BYTES_MAX + (64 << 10);
// A write, an operation, a condition or a comparison costs at most 24 bytes beyond its keys and value.
const _: () = assert!(
    BATCH_BYTES_MAX + 24 * (BATCH_WRITES_MAX + BATCH_CONDITIONS_MAX) + HEADER_BYTES_MAX <= COMMAND_BYTES_MAX
);
const _: () = assert!(
    NESTED_BYTES_MAX + 24 * (NESTED_OPS_MAX + NESTED_COMPARES_MAX) + HEADER_BYTES_MAX <= COMMAND_BYTES_MAX
);

/// The sizes of the machine's tables. They decide outcomes, so they travel with a cluster's state,
/// and only [a write](crate::REQUEST_IDS_KEY) changes them. The simulator makes them tiny.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// How many outcomes are remembered, roughly: each takes 20 to 40 bytes of memory.
    pub outcomes_max: usize,
    /// How many client identities are remembered.
    pub clients_max: usize,
    /// How many keys may be tied to leases, the locks' own keys among them. A granted lease counts as one more.
    pub leased_keys_max: usize,
    /// How many services may have rights.
    pub services_max: usize,
}

impl Limits {
    /// How many requests that changed rights are remembered for an archive, and in how many bytes: by default 4,096 in 512 KiB.
    pub(crate) fn rights_changes_max(&self) -> (usize, usize) {
        (self.services_max, 128 * self.services_max)
    }

    /// How many of the latest epochs are kept apart. There is at most one for each slot that has entries, so 87,500 cover about as
    /// long as the outcomes do even if every slot begins one.
    pub(crate) fn recent_epochs_max(&self) -> usize {
        (self.outcomes_max.min(Self::default().outcomes_max) / 16).max(2)
    }
}

impl Default for Limits {
    fn default() -> Self {
        // The outcomes cover 25 s of the largest burst, and four minutes of the usual peak.
        Self { outcomes_max: 1_400_000, clients_max: 50_000, leased_keys_max: 300_000, services_max: 4096 }
    }
}
