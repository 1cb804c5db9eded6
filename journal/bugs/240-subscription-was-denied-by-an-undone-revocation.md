# 240: A subscription was denied by a revocation that was long undone

**Found by** an independent tester (a model), on real processes of release 0.2.0.

**How it showed.** A right was revoked and granted again while a follower was cut off. Catching up, the follower ended the
reader's subscription with `DENIED`, which is final.

**Cause.** Opening a subscription passed a barrier before any denial. Its later responses were judged by the store alone.

**Fix.** Those denials pass a barrier too, at replicas as well, and for etcd's watches. Nothing is sent meanwhile. If the
barrier fails, the subscription ends with `UNAVAILABLE`. On one stream of etcd's API, a confirmed denial stands for a second,
so that thousands of watches do not each wait.

**Looked at and left.** A stale read is still judged by the rights that the store holds.

**Cost.** A true revocation ends a subscription up to 250 ms and one barrier later.

**Test.** `a_subscription_outlasts_a_revocation_that_was_undone_before_its_follower_heard_of_it` failed before the fix. The
tester's script was lost, so it is made from the description. No test shows the same for etcd's watches.
