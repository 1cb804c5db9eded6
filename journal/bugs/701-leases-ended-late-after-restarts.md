# 701: Leases ended late after a rolling restart

**Found by** an independent tester (a model), on real processes. A key of 65 s was deleted 6 s late.

**Cause.** A restarted replica took a lease's age from [the ticks](../lease-clock.md), each of which loses a step and a commit.

**Fix.** From cluster version 3 on the log has a stopwatch. One replica puts a reading of its own clock in the log with each step, and another takes over after 500 ms of silence. So time is lost only at a takeover.
A lease notes the first reading from after its renewal. The tester's key then went 0.6 s late, in one run.

Carrying each tick's remainder over would stop the drift without a new command, but two whole ticks must then be left out of each age, which is over the promised second. The log's time would let a skewed clock end a lock early. Neither was built.

**Cost.** While any lease exists, five small commands a second. A renewed lease's row is changed once more.

**What is left.** Each takeover in a lease's life loses up to a step and a commit, which adds up for a very long lease. Leases of under 4 s count only a part of the stopwatch's time, so that no outage takes too much off them.
Time from before the raise is known only by its ticks. Leases of over a day [use the calendar for it](723-long-leases-end-late-after-the-upgrade.md).

**Tests.** `an_old_lease_ends_on_time_after_a_rolling_restart`. `a_lease_ends_while_replicas_restart_in_turn_and_never_early` now runs at both versions. It caught a first draft in which a renewal kept its old reading.
`a_lease_ends_on_time_after_a_hundred_restarts` is expected to fail. A successor cannot know how long the last reading was under way, and a guess could end a lease early.

**What is left is now a stated limit**, and is not fixed. Its tests [assert the limit](../limits-not-bugs.md).
