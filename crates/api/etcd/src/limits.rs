//! Every bound of the translation. Those that a client can notice are etcd's defaults.

use std::time::Duration;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

pub const TXN_OPS_MAX: usize = 128;
/// The largest request that writes.
pub const WRITE_BYTES_MAX: usize = 3 * MIB / 2;
/// The largest request of any kind, and the largest fragment of a watch's response.
pub const MESSAGE_BYTES_MAX: usize = 2 * MIB;
pub const JSON_BYTES_MAX: usize = 2 * MESSAGE_BYTES_MAX;
/// The largest JSON request on a stream, which holds two keys at most.
pub const STREAMED_JSON_BYTES_MAX: usize = 16 * KIB;
/// A larger message is turned into JSON one field at a time.
pub const JSON_PIECE_BYTES: usize = 256 * KIB;
/// An empty operation takes two bytes on the wire and over a hundred once decoded, so they are counted first.
pub const REQUEST_PARTS_MAX: usize = 16 << 10;
/// The buffer for the requests of a gRPC call begins with this size. A stream joins responses that are ready up to the second.
pub const GRPC_BUFFER_BYTES: usize = 512;
pub const GRPC_JOINED_BYTES: usize = 32 * KIB;

/// One response is held in memory whole. This is half of what the client port has for everyone.
pub const RESPONSE_BYTES_MAX: usize = 128 * MIB;
/// A smaller response waits neither for memory nor for its turn.
pub const LARGE_RESPONSE_BYTES: usize = 16 * KIB;
/// What a decoded key-value takes beyond its key and value.
pub const KEY_VALUE_OVERHEAD_BYTES: usize = 128;

pub const LEASE_SECONDS_MIN: i64 = 2;
/// How many groups of one stream's keep-alives may be under way.
pub const KEEP_ALIVE_GROUPS_MAX: usize = 4096;
/// What such a group takes beyond its leases.
pub const KEEP_ALIVE_OVERHEAD_BYTES: usize = 2 * KIB;
/// For how long a stream still takes keep-alives after one was denied, so that it has all that were sent with that one.
pub const DENIAL_DELAY: Duration = Duration::from_millis(250);
/// How long a keep-alive waits at a node that is cut off.
pub const KEEP_ALIVE_PATIENCE: Duration = Duration::from_secs(7);
/// How often a look-up of leases starts from its first page.
pub const LOOK_UP_ATTEMPTS_MAX: usize = 5;
/// The time to live of the lease that a lock or a campaign gets if it names none.
pub const LOCK_LEASE_SECONDS: i64 = 60;
/// For how long after it first read its key a call of a lock or an election tries again, if another call has written that key.
pub const LOCK_RACE_TIME: Duration = Duration::from_secs(1);
/// How long a release waits to read its key from the node's own store, and then through the log.
pub const OWN_READ_WAIT_MAX: Duration = Duration::from_secs(1);
pub const LOG_READ_WAIT_MAX: Duration = Duration::from_secs(9);
/// For how long a stale follower's copy may stand still before the calls that wait there for a lock fail.
pub const STANDSTILL_MAX: Duration = Duration::from_secs(5);
/// For how long a node tries to learn the outcome of a write whose call has ended, and to undo it.
pub const DETACHED_RETRY_TIME: Duration = Duration::from_secs(24 * 60 * 60);
pub const LEAVE_RETRY_PAUSE: Duration = Duration::from_millis(250);
pub const LEAVE_DENIED_PAUSE_MAX: Duration = Duration::from_secs(60);

/// What a watch takes beyond its keys.
pub const WATCH_OVERHEAD_BYTES: usize = 512;
/// How many responses of one stream may wait for its connection.
pub const QUEUED_RESPONSES_MAX: usize = 4;
/// A watch's response ends with the first revision that brings it to this size.
pub const EVENTS_BYTES: usize = MIB;
/// If one revision has more bytes of previous values, they are read for each watch as it is sent.
pub const PREVIOUS_BYTES_AT_ONCE: usize = 2 * MIB;
/// Between a stream's progress notifications: the first, or the second for each of its watches if that is longer.
pub const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
pub const PROGRESS_INTERVAL_PER_WATCH: Duration = Duration::from_millis(5);
/// A stream's unanswered progress requests. More are dropped, as etcd drops any that it cannot answer at once.
pub const PROGRESS_REQUESTS_MAX: usize = 256;

/// How often a stream that requires a leader looks whether its node is cut off.
pub const CUT_OFF_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How long the answer to a write waits for the node's own store, which stands still at a follower with a full disk.
pub const STORE_WAIT_MAX: Duration = Duration::from_secs(2);
/// The same for an answer whose further pages only that store can give. etcd gives a request as long.
pub const PAGE_WAIT_MAX: Duration = Duration::from_secs(7);
/// After this long, the unsent pages of a range are kept only while the node has memory to spare. It looks so often.
pub const UNSENT_PAGES_TIME: Duration = Duration::from_secs(5);
pub const UNSENT_PAGES_POLL_INTERVAL: Duration = Duration::from_millis(20);
