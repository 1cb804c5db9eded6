# 723: Long leases end late after the upgrade

**Found by** an independent tester (a model), on real processes. A lease of two days, granted by 0.2.0 and 80 s old, had 14 s too much time left after a rolling upgrade, and still after the raise.

**Cause.** Release 0.2.0 took such a lease's age from the calendar, which [a wrong clock could advance](109-clock-ahead-emptied-a-stream.md). Now a restarted replica takes the greater of the ticks, which run a sixth slow,
and [the stopwatch](701-leases-ended-late-after-restarts.md), which starts only at the raise.

**Fix.** Until the raise, a lease of over a day goes by the calendar again, unless that shows more than twice its ticks. The raise sets the stopwatch to each lease's age, and no clock counts after it.
Shorter leases gain too: their ticks from before the raise and the stopwatch's time now add up.

Release 0.2.0 took twice the ticks where the calendar showed more, so a clock that was a year ahead halved a lease. Such a jump now counts for nothing. Only adding the ticks to the stopwatch would have left a year's lease up to two months late.

**Cost.** Before the raise, a majority of clocks that is ahead by less than a long lease's age ends it early by that much, as in release 0.2.0. The raise writes each lease's row once.

**Test.** `a_long_lease_from_before_the_raise_keeps_its_age_across_a_restart` was an expected failure. It now has the stamps that a real log has, and checks before the raise too.
