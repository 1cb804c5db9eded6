# 241: etcd's mutex had two holders after a restore

**Found by** an independent tester (a model), on real processes, while trying to break the fix of [218](218-two-holders-after-a-restore.md). The backup had A's lock, which had then passed to B.
A called `Lock` again in its old session, and got it.

**Cause.** The mutex puts its key unless that exists. It did exist, so the transaction only read, and the wait looked only at the branch that was taken.

**Fix.** The puts of both branches count, as they do for rights. **Cost.** During the wait, a transaction is refused even if it would not have used the lease.

**Test.** `a_transaction_waits_for_a_lease_in_the_branch_that_it_does_not_take`, seen to fail without the fix.
