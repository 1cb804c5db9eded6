# 363: One slow clock of three stopped the log's time after a restart

**Found by** a tester (a model), on real processes. It is a sibling of [122](122-restart-beside-wrong-clocks.md).

**How it showed.** One replica of three had a clock that was ten minutes behind. All were killed, and that replica and one other started again. The log's time stood still until the third returned, and a read as of the present got `INVALID`, "in the future".
By reading, the entries of that span were dated too early, so that a read by time showed later values, and the log took the slow clock's timestamps for a standstill, whose times it refuses for good.

**Cause.** A silent voter counts with the earliest clock that is not behind the log, but the choice was capped at the median of the clocks heard. Of two clocks the median is the earlier, so the rule never applied to two replicas of three. Its test had five voters.

**Fix.** The cap is the later of the two middle clocks. Nothing changes for an odd number of clocks, or while no clock is behind the log.

**Cost.** If the log's time is already ahead of a right clock, and the only other clock heard is wrong and further ahead, that clock is now taken. Its readings are those of a right clock beside a slow one.

**Test.** `one_clock_that_is_behind_the_log_does_not_stop_its_time_when_two_of_three_start`.
The simulator's seeds 6000 to 6199 pass with the fix.
