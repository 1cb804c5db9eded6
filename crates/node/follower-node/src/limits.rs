//! The bounds and paces of a running follower.

use std::time::Duration;

/// A follower is idle once nobody has waited for a position there for this long. Its source then sends it fewer messages.
pub const FOLLOWER_IDLE_DELAY: Duration = Duration::from_secs(3);
/// Between the checkpoints of an idle follower whose copy gains nothing but positions.
pub const IDLE_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);
/// For how long a written append still counts against its caller's share while the follower's mirror lacks it.
pub const MIRROR_WAIT_MAX: Duration = Duration::from_secs(10);
/// How long a follower waits for its feed before it requests a pending barrier.
pub const PENDING_BARRIER_DELAY: Duration = Duration::from_millis(200);
/// How many rounds of barriers may be under way for that.
pub const PENDING_BARRIER_ROUNDS_MAX: usize = 8;
/// Between the barriers with which it checks that each source still has its history.
pub const SOURCE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Staler than this, plus a few times a barrier's wait, a follower advises clients to go elsewhere.
pub const STALENESS_NORMAL: Duration = Duration::from_secs(2);
/// How long a follower stays away from a source that has another history.
pub const SHUN_TIME: Duration = Duration::from_secs(60);
/// The same for one whose move most sources have not confirmed. They may do so at any moment.
pub const MOVED_SHUN_TIME: Duration = Duration::from_secs(5);
/// After a source has refused a follower, or sent it nonsense.
pub const REFUSED_PAUSE: Duration = Duration::from_secs(1);
/// A proxy whose feed has been behind its source for this long skips to the present.
pub const PROXY_LAG_MAX: Duration = Duration::from_secs(2);
/// How long a follower waits after it has failed to gain prefixes, at least.
pub const GAIN_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A follower that has twice lacked the disk space for the same fetch also waits for as long as that fetch took, up to
/// this.
pub const SPACE_PAUSE_MAX: Duration = Duration::from_secs(60);
/// How often a follower's maintenance looks for work. There may be hundreds on a host.
pub const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);
/// How soon a purge reaches the [lost entries](crate::lost), whose files it rewrites.
pub const LOST_PURGE_INTERVAL: Duration = Duration::from_secs(5);
/// The greatest age for which stale ranges may be allowed. After a reboot a copy counts as decades old, which must be too old.
pub const STALE_AGE_MAX: Duration = Duration::from_secs(365 * 24 * 3600);
