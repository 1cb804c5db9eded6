# 4002: A denied clean-up left an etcd waiter in the queue

**Fixed.** **Found by** an independent tester (a model), on real processes. It is a sibling of [440](440-revocation-left-an-etcd-waiter.md).

**How it showed.** A `Lock` timed out at a proxy that lacked `forward` for a few seconds. Its key stayed, and nobody got the lock while its lease lived.

**Cause.** The node repeated the delete after an outage, but gave up at the first denial. The caller's own rights had the same effect.

**Fix.** It repeats a denied delete too, for the same day, with pauses that grow from 250 ms to a minute. It cannot stop when the lease ends, since without the rights it cannot look that up.

**Cost.** If the rights are gone for good, each such waiter makes one denied request a minute, for a day.

**Test.** `a_waiter_that_fails_without_its_rights_leaves_the_queue_once_they_are_back`.
