# 251: A rollback that 0.2.0 had written was told "not written" after the upgrade

**Found by** an independent tester (a model), on real processes. The retry of a rollback to a position within a batch got `ID_REUSED`.

**Cause.** Release 0.2.0 recorded a rollback as its planned transaction, and took the position as it was. This release moves it to the request's end, so it planned another transaction.

**Fix.** If the ID has an outcome and today's plan does not match it, the replica also plans with the positions as they are. That plan is submitted only under an ID that has an outcome already.

**Cost.** One more plan and commit before a truly reused ID is refused.

**What is left.** By reading, the other direction remains while releases are mixed: a node of 0.2.0 does not recognise such a rollback that a newer one has written. Nor is a plan of 0.2.0 made again if it changed a key that is [now spared](208-a-rollback-ignored-old-leases.md).

**Test.** `a_retry_is_recognised_if_release_0_2_rolled_back_to_the_middle_of_a_request` failed before.

`a_retry_is_recognised_if_release_0_2_rolled_back_an_old_leased_key` shows what is left, and is expected to fail.

**Closed** with [206](206-a-retried-rollback-was-told-not-done.md#closed-with-cluster-version-2): such a retry is told that its outcome is unknown, whatever 0.2.0 planned. Both tests went with the code that they tested.
