# 263: At cluster version 2, a grant that was written was told "not done"

**Found by** an independent tester (a model), on real processes, while trying to break the fix of 412. No release had it.

**How it showed.** A replica's disk took 1.2 s for each read. 21 of 58 grants that got `UNAVAILABLE` there existed afterwards.

**Cause.** Since [242](242-leases-passed-as-a-moved-cluster-started.md), a replica looks at its state machine after such a commit. If the store counted as hung, that refusal replaced the outcome.

**Fix.** It answers `OUTCOME_UNKNOWN`, so the caller retries under the same ID.

**Cost.** None.

**Test.** `at_version_2_a_grant_that_was_written_is_not_refused_when_the_store_hangs` goes on until a written grant meets the hung store. The tester's script passes.

**Since 0.4.0.** [Cluster version 2 is gone](../dropping-cluster-version-2.md), and with it this code and its test.
