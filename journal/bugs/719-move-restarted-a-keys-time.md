# 719: A move restarted a key's time to live

**Found by** an independent tester (a model), on real processes. The script was lost, so the cause is from reading the code, and was shown again only by the test below.

**Cause.** A new history started every lease's time again, since a holder may have renewed it in the old one.

**Fix.** Only locks, and granted leases of up to a day, start again. Those must, because a waiter for one of etcd's locks goes ahead when its predecessor's key is gone. No outcome depends on it, so it works at every cluster version.

**Cost.** A renewal that the backup lacks no longer lengthens the life of the others.

**Test.** `a_new_history_restarts_the_time_only_of_what_may_guard_a_lock`.
