# 737: A watch is told `COMPACTED` at a move that lost nothing

**Found by** an independent tester (a model), on real processes, while trying to break the fix of 261. No release had it.

**How it shows.** A library watches from a revision at a follower of prefixes, which restarts while the replicas are moved. The watch ends, although it has had entries and nothing is lost.

**Cause, by reading.** The libraries send `from_revision` with each reconnection. The follower does not know the revision just before the jump, and `check_not_lost` takes that for a loss.

**Fix.** The check needs only a revision that the log had reached, and not the exact one. `Store::revision_reached_by` takes the highest that it knows of: that of the last entry
held, of the last position at which the follower has stood, and of the position at which it started.

**Cost.** None. A follower that has only heard of a revision together with the jump, and holds no entry of it, still cannot tell that it was kept.

**Test.** `a_subscription_crosses_a_move_at_a_follower_of_prefixes_that_has_restarted_meanwhile` failed before.
