# 4023: A dry run differed from its rollback

**Fixed.** **Found by** an independent tester (a model), on real processes, with no fault.

**How it showed.** For an object uploaded twice with the same data, the dry run said 0 keys and the rollback changed 7. For one whose key had been removed by a plain delete, it said 3 and the rollback changed 0.

**Cause.** The command and the replica each have a planner. Only the command's skipped an object with the same data, and the replica's looked for the parts only of keys that existed then or now.

**Fix.** The command skips only an object that is too large for a transaction, which the replica never plans. Both find the parts with `ObjectPart::objects_cut_by`.

**Not done.** There are still two planners. One reads values lazily within a replica's memory budget, and the other reads the log and archives. Merging them did not fit the time.

**Test.** `a_dry_run_counts_the_keys_that_the_rollback_changes`.
