# 244: A backup of 0.2.0, restored and raised, gave an etcd lock two holders

**Found by** an independent tester (a model), on real processes, while trying to break the fix of [218](218-two-holders-after-a-restore.md). A lease of 120 s from the backup took a lock after 34 s.

**Cause.** The times to live of granted leases were noted as the wait began, and only at cluster version 3. The raise did not make up for that.

**Fix.** A raise during the wait notes them too. Letting each lease wait only for its own time was rejected: a short lease could still take a long one's lock.

**Cost.** A raise soon after a restore or a move can hold granted leases back again, until the longest one's time has passed since then.

**What is left.** Before the raise, the limits of version 2 hold, which the manual lists. A backup of version 2 knows nothing of granted leases that had ended.

**Test.** `a_raise_during_the_wait_makes_it_cover_the_granted_leases_of_the_backup`, seen to fail without the fix.

**Closed at cluster version 4.** A restore now raises the cluster version before it begins its history, and [a loss ends every lease](../a-loss-ends-every-lease.md). A backup from before version 3 is refused without `--hold-leases` or `--keep-leases` if it has a lease or a tick, since replicas tick only while a lease exists. `a_backup_from_before_version_3_that_has_had_leases_needs_the_operators_word` shows it.
