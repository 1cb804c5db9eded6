# 234: A read that waited passed a position that was lost

**Found by** an independent tester (a model). Its script was lost, so we reproduced it from its description, with a move in place of a restore.

**The cause.** A read looked for its `min_position` among the log's gaps only before it waited. A follower that crossed the gap meanwhile was past
the position, and answered.

**The fix.** Every read looks again after its wait or its barrier. A write over HTTP now refuses a bookmark in a gap too. It costs one more look at
the machine's summary for a read that names a position.

**Test.** `a_read_that_waits_for_a_position_fails_if_the_log_jumps_over_it`. It fails against the binary of release 0.2.0.
