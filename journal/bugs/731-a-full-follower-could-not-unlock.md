# 731: A full follower refused `Unlock` and `Resign`

**Found by** an independent tester (a model), on etcd's API and followers, with real processes. It came with the fix of 105.

**How it showed.** A follower's disk filled. It went on renewing a lock's lease, and answered the release with `unhealthy cluster`.

**Cause.** A release first reads its key linearizably, and did so only from the node's own store.

**Fix.** If that store is stale, refuses, or takes over a second, the key is read by a transaction that goes through the log and writes
nothing. That read too has a time limit and needs a majority, so a node that is cut off still submits no delete.

**Rejected.** Always reading through the log is simpler, but would cost every release a second commit.

**Cost.** That commit, at such a node.

**Test.** `a_full_follower_unlocks_and_resigns`. A lagging replica was not tried.
