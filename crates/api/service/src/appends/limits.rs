//! The bounds and paces of appends.

use std::time::Duration;

/// How long the replica makes request IDs under one identity.
pub const IDENTITY_AGE_MAX: Duration = Duration::from_secs(10);
/// And for how many positions. The log forgets no client until twice as many others have come.
pub const IDENTITY_LAG_MAX: u64 = 25_000;

/// How long a transaction whose outcome came from a peer waits for our store. Its caller then tries another replica.
pub const RESULTS_WAIT_MAX: Duration = Duration::from_secs(1);

/// A rollback whose guard has ended is planned again. After so many plans it is `BUSY`.
pub const ROLLBACK_PLANS_MAX: usize = 3;

/// How long keep-alives gather while the last command of their service is unanswered.
pub const KEEP_ALIVE_GATHERING: Duration = Duration::from_millis(20);

/// How long a denial is held back until the store can tell whether a revoked key was its cause.
pub const DENIAL_WAIT_MAX: Duration = Duration::from_millis(500);

/// How long the answer to a compaction waits for the node's own store, which stands still at a follower with a full disk.
pub const COMPACTION_WAIT_MAX: Duration = Duration::from_secs(2);

/// How long a purge or a revocation at cluster version 4 waits for earlier claims of locks to lapse, and how often it looks. A
/// library's claim lasts for 5 s.
pub const CLAIMS_WAIT_MAX: Duration = Duration::from_secs(8);
pub const CLAIMS_LOOK_INTERVAL: Duration = Duration::from_millis(100);
