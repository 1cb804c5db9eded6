# 261: A watcher of lost history was never told

**Found by** an independent tester (a model), on etcd's API and followers, with real processes.

**How it showed.** A client saw revision 3 at a replica, and resumed from 4 at a follower that was cut off at 2. The replicas came back
from older volumes with `vouch --accept-data-loss`. The watch went on in the new history, and the client's cache kept the lost value.
A subscription with `from_revision` did the same.

**Cause.** A watch's revision was compared with the compaction point only at its creation, when it was merely in the future.

**Fix.** Both kinds of reader compare again when they cross a jump. etcd's watchers from before it are cancelled as compacted, as
those that reconnect are. So is one whose cursor opens only after the jump. A subscription ends with `COMPACTED` only if it has had no
entry yet, and the log did not reach the revision before `from_revision` until the jump.

**Rejected.** Refusing a watch from a future revision: etcd takes those, and every follower lags a little.

**Cost.** etcd's watchers at a follower list again after a move, also if they lost nothing. A node that no longer knows the revision
before the jump takes the subscriber's for lost.

**Tests.** `a_watcher_of_lost_history_is_told_at_a_node_that_never_had_it` and
`a_subscription_from_a_revision_crosses_a_move_only_if_it_has_seen_nothing_that_is_lost`. No test has the cursor that opens late.
