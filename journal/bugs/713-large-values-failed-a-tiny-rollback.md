# 713: Large present values failed a tiny rollback

**Found by** an independent tester (a model). Five small values were overwritten with 1 MB each, and putting 25 bytes back got `TOO_MANY_KEYS`.

**The cause.** The plan read all old and all present values into memory to compare them, and held each set to the limit of a transaction.

**The fix.** It compares them a page at a time, and counts only what it puts back. Large values that were written again unchanged no longer count
either. The cost is that such a rollback now reads all of those values.

**Test.** `only_the_values_that_are_put_back_count_against_the_limit`. It fails against the binary of release 0.2.0.
