# A copy of the cluster answers clients that it cannot check (open)

These are left of [W9](bug-w9-clients-mixed-histories.md). Each test is expected to fail.

**A lagging replica of a copy acknowledges an append of the original's session.** That is a wrong answer. Its outcomes come from its peers, and its store is too short to check the mark.
Withholding such outcomes was tried, and ended that. But then no replica that lags, or has lost its disk, answered a session of its own cluster that was ahead of its store, which it is promised
to do. So only followers withhold them. Judging the mark when applying would fork the log if two replicas' epochs differed, as they may where a release without epochs wrote.
Not tried: the replica could ask a peer to check the mark. Test: `a_replica_that_lags_tells_its_own_sessions_from_those_of_another_history`.

**A bare position gets the copy's entries.** That is a wrong answer too, but the request is byte for byte one that the copy's own clients send, so no replica can refuse it.
Test: `a_bare_position_is_refused_by_a_copy`.

**A very short copy writes the append.** The client is told that the outcome is unknown, which is true. Test: `a_copy_that_is_too_short_to_check_writes_nothing`.
