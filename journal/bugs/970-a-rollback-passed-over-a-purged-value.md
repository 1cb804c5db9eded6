# 970: A rollback from the log passed over a purged value

**Found by** its own test, on a busy machine. No release had it.

**How it showed.** A rollback to a position at which a key had a value that was later purged succeeded, and left that key absent. It should have been refused, with nothing changed.

**Cause.** Once a value is erased, its entry reads as deleted. The command took that for a key that did not exist then. The test usually ran before the erasure, when the replica refuses the plan.

**Fix.** An entry that a later purge has erased counts as a value.

**Test.** `beyond_the_history_a_rollback_takes_whole_requests_from_the_log` now tries before and after the erasure.
