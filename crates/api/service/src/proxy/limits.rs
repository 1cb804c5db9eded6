//! The bounds and paces of a proxy's watches.

use std::time::Duration;

/// A watch repeats its wish this often, and the feed drops a prefix that nobody has wished for during the second time.
pub const WISH_INTERVAL: Duration = Duration::from_secs(2);
pub const WISH_AGE_MAX: Duration = Duration::from_secs(10);
/// The memory for which a watch waits before it asks the source for pages. It takes more in such parts, up to the second.
pub const TURN_BYTES: usize = 512 << 10;
pub const QUEUE_BYTES_MAX: usize = 8 * TURN_BYTES;
/// How many previous values are asked for at once: at first, and at most. The keys of one query have at most so many bytes.
pub const LOOKUPS_AT_FIRST: usize = 64;
pub const LOOKUPS_MAX: usize = 1000;
pub const LOOKUP_KEYS_BYTES_MAX: usize = 256 << 10;
/// After a source has refused a watch's query for the moment.
pub const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// For how long a watch that has caught up keeps its turn, in case the feed's next page is not one that it can take.
pub const LINGER_TIME: Duration = Duration::from_millis(50);
