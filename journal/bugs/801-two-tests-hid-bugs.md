# 801: Two tests had been eased until they hid bugs

**Found by** an independent reader (a model), who reviewed the tests of release 0.2.0.

**How it showed.** `9178bfbd` made the test of forks pause the faulty replica, which hid [219](219-a-late-replica-passed-on-a-faulty-outcome.md).
A test of the libraries waited for a follower to hear of a compaction, which would have hidden the return of a fixed bug.

**Fix.** The pause and the wait are gone.

**Tests.** `a_replica_that_computes_another_result_stops_and_the_others_go_on` and `a_compacted_revision_is_refused`.
