# 428: A `Lock` that waited at a full follower hung, and blocked the lock

**Found by** an independent tester (a model), on etcd's API and followers, with real processes.

**How it showed.** A call waited at a follower whose disk then filled. The holder unlocked. A minute later that call had neither the lock
nor an error, and a caller behind it at a replica still waited.

**Cause.** A waiter watches the node's own store, which stood still.

**Fix.** It fails with `unhealthy cluster`, and so deletes its key, once a stale copy has not moved for 5 s although its source serves.

**Rejected.** Failing whenever the node is stale. Waiters would lose their places in every outage, and in the moment after it.

**Cost.** A waiter also loses its place during a long snapshot. One at a follower that is behind but moving learns of its turn late.

**Test.** `a_waiter_at_a_follower_that_fills_fails_and_leaves_the_queue`.
