# 262: After a restore, a lease was confirmed although it had lost its lock's key

**Found by** an independent tester (a model), on real processes, while trying to break the second fix of [130](130-move-deleted-renewed-leases.md). No release had it.

**How it showed.** An etcd session existed at the backup, and took a mutex afterwards. The restored cluster confirmed its keep-alives, and later gave that mutex to a second session. Both
held it for good. In the mirror case, a mutex that was unlocked after the backup came back, and blocked everyone for as long as its unknowing holder lived.

**Cause.** That fix proved that the *lease* had not run out. But a holder's belief rests on the *keys* of its lease, which a loss can change. The refusal was the only word that reached it.

**Fix.** After a restore, or a move that accepts a loss, no renewal is confirmed during the wait. That removes the rule for short leases, and all of the test for a client that resends.

**Cost.** 130 is back there: etcd's Go client gives up its lease. The two cannot both be cured. The backup and the keep-alives are the same bytes whether or not the session took a mutex in
the lost appends, so a confirmation that saves the one session gives the other's lock two holders. The resending client is no longer confirmed after a move at cluster version 2 either, where the log cannot tell whether a loss was accepted.

**Tests.** `a_short_lease_that_the_old_cluster_may_have_revoked_is_not_confirmed` was an expected failure. `a_lease_that_may_have_lost_keys_is_confirmed_to_nobody` replaces a test that asserted the opposite,
and fails without the fix. Both of the tester's scripts pass.
