# 207: A rollback missed a write since `seen_position`

**Found by** an independent tester (a model). A key was put and deleted, or purged, after that position, and the rollback brought it back.

**The cause.** Comparisons see 0 for every absent key. And only the first thousand keys were compared one by one, so another's delete was missed.

**The fix.** The replica scans its index for any later version of the keys, deletes included. [A guard](302-a-rollback-restored-a-purged-secret.md)
covers the time from there to the commit. If the index may have dropped such deletes, the answer is `TRIMMED`.

**The cost.** One more pass over the keys' index. At cluster version 2 there is no guard, so such a write during the commit is still missed.

**Tests.** `a_write_that_leaves_no_key_behind_fails_a_rollback` and `no_write_comes_between_what_was_seen_and_a_rollback_that_races_with_it`. Both fail against the binary of release 0.2.0.
