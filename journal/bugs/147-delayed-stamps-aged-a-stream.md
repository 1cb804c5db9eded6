# 147: Stamps that were delayed for over a minute aged a stream

**Found by** our own sweep of the simulator: seed 552300009750, at `72d7735d`. No release had it: it came with the fix of [109](109-clock-ahead-emptied-a-stream.md).

**How it showed.** "Entry 25 left its stream too soon." A print in that build showed why: a stamp that was 93 s behind the log's time aged every stream by 1.1 s.

**Cause.** After a wrong clock has jumped ahead, the log's time stands still, and what corrected clocks measure within that jump ages the streams. But an idle time before a restart is such a jump too.
A replica that was cut off meanwhile returns with stamps from within it, and those looked like a corrected clock's. They aged entries that had only just been written, by up to the length of the cut.

**Fix.** A stamp says whether its replica knew the log's time to be ahead of its clock. Only such a stamp can age anything while the time stands still.
Counting one stamp for each slot was rejected on paper, since a long lane comes in several slots.

**Cost.** One more byte in some stamps of cluster version 3, which no release has yet.

**Tests.** `stamps_that_were_delayed_across_an_unmeasured_time_age_no_stream` fails without the new condition. `a_stamp_says_whether_the_applied_log_is_ahead_of_its_clock` holds the other half.
