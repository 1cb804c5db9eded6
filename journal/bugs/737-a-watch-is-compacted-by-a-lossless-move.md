# 737: A watch is told `COMPACTED` at a move that lost nothing

**Found by** an independent tester (a model), on real processes, while trying to break the fix of 261. It is open, and no release has it.

**How it shows.** A library watches from a revision at a follower of prefixes, which restarts while the replicas are moved. The watch ends, although it has had entries and nothing is lost.

**Cause, by reading.** The libraries send `from_revision` with each reconnection. The follower does not know the revision just before the jump, and `check_not_lost` takes that for a loss.

**No fix was tried.** The revision of the last entry that it holds would settle most such cases.

**Test.** None.
