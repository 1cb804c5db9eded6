# 269: Python's subscription kept an earlier response's figures

**Found by** an independent tester (a model), by reading. We reproduced it against a replica that the test plays, not on real processes.

**How it showed.** A subscriber that had caught up reported a `lag` of 6 until the next response. Its `Tail` had the revision of an earlier
position where the node had said 0, for unknown. A follower's earlier staleness also stayed, although the last response gave none.

**Cause.** Responses that the user has not yet taken are joined by `MergeFrom`, which skips a field that is absent or 0.

**Fix.** `Stream._hold` first clears `peers_head` and `staleness_ms`, and `revision` if the position has moved. The mark stays, since an earlier
one is still true. The library's only other `MergeFrom` builds a request.

**Cost.** Up to three more calls for each merged response. That was not timed.

**Test.** `test_responses_that_are_read_ahead_end_with_the_last_ones_figures` failed before the fix, in all three figures.
