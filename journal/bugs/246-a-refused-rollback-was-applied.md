# 246: At cluster version 2, a rollback was refused and then applied

**Found by** an independent tester (a model), on real processes, who was asked to break the fix of [207](207-a-rollback-missed-a-write.md).
One attempt waited at a replica that was cut off. A key was put and deleted, and a retry was told `CONDITION_FAILED`. Then the first attempt was applied.

**The cause.** The refusal was not recorded under the request's ID.

**The fix.** It is submitted as a transaction that depends only on the wish, and always fails. A retry that finds its ID used tries that one first,
and then the plan. Submitting the plan in spite of the write was rejected on paper, since that brings back 207.

**The cost.** At version 2, one more commit for a refusal or a retry. A late attempt at a node of 0.2.0 should get `ID_REUSED`; that was not run.

**Test.** `an_overtaken_rollback_has_an_outcome_at_cluster_version_2`.
