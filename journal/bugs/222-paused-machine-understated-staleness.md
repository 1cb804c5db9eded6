# 222: A pause of a virtual machine made a follower understate its staleness

**Found by** reading, when [W10](w10-follower-staleness.md) was fixed, and listed by an independent tester (a model).

**Cause.** Staleness was measured by the boot clock alone, which some hypervisors stop while the guest is paused. The guest's wall clock is then set forward, by its agent or by NTP.

**Fix.** The follower's clock for staleness also counts each step forward of the wall clock against the boot clock, at the moment of the read. Steps back are not counted. The waits for a move keep the plain clock, since a step must not shorten them.

**Cost.** Setting the wall clock forward overstates the staleness until the next barrier. Each read takes two more readings of a clock, under a lock.

**What cannot be fixed.** While neither clock shows the pause and no source has answered, the process has the same inputs as one that was not paused.

**The libraries** added the age of their last response by the boot clock alone, so a pause of the client's machine was missed in the same way. So was one of a lock's holder, which reads the same clock. All three now count steps too,
and the follower uses the Rust library's code. A holder whose clock is set forward can thus lose its lock early, as it always could outside Linux.

Counting steps alone would have left a fault. A response [is dated from its stream's request](205-an-old-lag-looked-fresh.md), so after a mere correction of the clock every later response of that stream would look that much too old.
A stream that has seen a step is therefore reopened once it has caught up, like one whose request was held up.

**Test.** `staleness_counts_a_pause_that_only_the_wall_clock_shows` failed against the binary of 0.2.0.

`a_subscription_counts_a_step_of_its_own_wall_clock_until_it_has_asked_again` runs the Rust library under a false clock. Go has `TestASubscriptionsStalenessCountsAPauseThatOnlyTheWallClockShows`, and Python
`test_a_subscriptions_staleness_counts_a_pause_that_only_the_wall_clock_shows`. Only the Rust test covers the reopening. `staleness_leaves_out_a_pause_that_no_clock_shows_and_nothing_more` asserts the limit.
