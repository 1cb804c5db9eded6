# 723: Long leases end late after the upgrade (open)

**Found by** an independent tester (a model), on real processes. A lease of two days, granted by 0.2.0 and 80 s old, had 14 s too much time left after a rolling upgrade, and still after the raise.

**Cause.** Release 0.2.0 took such a lease's age from the calendar, which [a wrong clock could advance](109-clock-ahead-emptied-a-stream.md). Now a restarted replica takes the greater of the ticks, which run a sixth slow,
and [the stopwatch](701-leases-ended-late-after-restarts.md), which starts only at the raise.

**No fix was built.** Going back to the calendar would let a wrong clock end a lease early, which is worse. Adding the ticks from before the raise to the stopwatch would stop the error from growing afterwards, but would not remove it.

**Test.** `a_long_lease_from_before_the_raise_keeps_its_age_across_a_restart` is expected to fail.
