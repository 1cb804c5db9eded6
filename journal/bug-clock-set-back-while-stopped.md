# A wall clock that is set back while a follower is stopped understates its staleness (open)

This is left of [W10](bug-w10-follower-staleness.md), and is a wrong answer until the follower reaches a source.

**Cause.** The follower saves the time of its last barrier by the wall clock. It notices a step back only if the saved time is then in the future.

**Test.** `staleness_outlasts_a_wall_clock_that_is_set_back_while_the_follower_is_stopped` is expected to fail. The follower is stopped for an hour, the clock is set back by as much, and it reports a few seconds.

**Toward a cure.** None was tried. Within one boot, it could save the boot's ID and the boot clock. Across a reboot no clock can be trusted, so the copy would have to count as of any age until the next barrier.
That would cost a follower that reboots while it is cut off its bound on staleness.
