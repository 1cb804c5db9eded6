//! The bounds and paces of subscriptions. `memory_pool` says how their memory is counted.

use std::time::Duration;

use quorumline_port::limits::SUBSCRIPTIONS_MAX;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

/// A subscriber is told that its lag is 0 only if its node has passed a barrier that began no longer ago than this.
pub const CURRENT_STALENESS_MAX: Duration = Duration::from_secs(5);
/// How often a subscription looks again at a store that a slow lookup holds up.
pub const HELD_UP_PAUSE: Duration = Duration::from_millis(100);

/// `Subscribe` keeps this much of one request in one response: any batch or transaction.
pub const UNCUT_RESPONSE_BYTES_MAX: usize = quorumline_state::limits::TXN_ENTRIES_BYTES_MAX;
/// The tail takes this much of one request, and a follower is sent this much before it is given a place to stand.
pub const UNCUT_REQUEST_BYTES_MAX: usize = 6 * MIB;
/// A server-sent event has whole requests. The subscription ends at one that is larger with its previous values.
pub const EVENT_WITH_PREVIOUS_BYTES_MAX: usize = 32 * MIB;

pub const OWNER_SUBSCRIPTIONS_MAX: usize = SUBSCRIPTIONS_MAX * 4 / 5;
/// At a node that others have filled, a service can still have so many. That holds for `root`, and for so many services at once.
pub const RESERVED_SUBSCRIPTIONS: usize = 64;
pub const RESERVED_SERVICES_MAX: usize = 128;
/// What an idle subscription is taken to cost, in place of `REQUEST_OVERHEAD_BYTES`.
pub const SUBSCRIPTION_OVERHEAD_BYTES: usize = 6 * KIB;
/// The newest pages of the log that are kept for all subscribers: over a second of the log at 5,000 appends a second.
/// As many again are kept with metadata, if any subscriber wants that.
pub const TAIL_BYTES_MAX: usize = 8 * MIB;
/// The older ones that unsent responses may keep alive.
pub const PINNED_BYTES_MAX: usize = 16 * MIB;
/// A subscriber looks at so many of them for one response.
pub const TAIL_PAGES_AT_ONCE_MAX: usize = 64;
/// The tail wakes so many subscribers, and then lets the tasks that are ready run.
pub const WAVE_SUBSCRIBERS: usize = 64;
/// The tail rests for this long for each subscriber that it has woken, if that comes to a pause between these two.
pub const WAKE_TIME: Duration = Duration::from_micros(4);
pub const TAIL_PAUSE_MIN: Duration = Duration::from_millis(1);
pub const TAIL_PAUSE_MAX: Duration = Duration::from_millis(20);
/// What is set aside for a page beyond its nominal size, until it has been read: one large value, or thousands of tiny entries.
pub const PAGE_OVERHEAD_BYTES: usize = MIB;
/// What an entry takes in JSON beyond its key and its value.
pub const JSON_ENTRY_BYTES: usize = 64;
/// A response that copies less waits for nothing, and is charged to its connection.
pub const SMALL_RESPONSE_BYTES_MAX: usize = 2 * KIB;
/// A shorter run of entries is copied into its response.
pub const SLICE_BYTES_MIN: usize = 16 * KIB;
/// Less of a page than this is not compressed for a follower.
pub const PACK_BYTES_MIN: usize = 256;
/// The latest packs are kept for other followers, as far as their entries come to this much. The packs take less.
pub const PACKED_BYTES_MAX: usize = 8 * MIB;
/// A subscriber that has waited this long for an acknowledgement gives back its page of the store.
pub const IDLE_LOAN_TIME_MAX: Duration = Duration::from_millis(250);
/// A page of the store is read again after this time, so that a purged value leaves the subscribers' pages too.
pub const PAGE_AGE_MAX: Duration = Duration::from_secs(2);

/// Entries, or news that there are none, gather for this long between two messages to a follower.
pub const FOLLOWER_SPACING: Duration = Duration::from_millis(20);
/// The same for news that there are no entries, while nobody at the follower waits for a position.
pub const IDLE_FOLLOWER_SPACING: Duration = Duration::from_millis(200);
