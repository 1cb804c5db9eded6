# 2206: A quiet consumer was trimmed after a restore

**Fixed.**

**Found by** an independent tester (a model).

**How it showed.** After a restore, a consumer of a quiet prefix no longer saved its position. A restart then got `TRIMMED`, though it had missed nothing.

**Cause.** It saved when it trailed by an eighth of the log, counted in positions, which included the jump.

**Fix.** It no longer asks where the log begins. It reads from eight times its gain back, and saves if that is `TRIMMED`, as a read in a gap is. That needs nothing new of
a node.

**What else we tried.** By argument: saving by time would have idle consumers answer each other's writes for ever.

**Cost.** After a jump it saves as often as in a new log.

**Test.** `a_quiet_consumer_saves_its_position_after_a_restore`, in all three languages.
