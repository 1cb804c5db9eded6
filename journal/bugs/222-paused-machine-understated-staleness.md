# 222: A pause of a virtual machine made a follower understate its staleness

**Found by** reading, when [W10](w10-follower-staleness.md) was fixed, and listed by an independent tester (a model).

**Cause.** Staleness was measured by the boot clock alone, which some hypervisors stop while the guest is paused. The guest's wall clock is then set forward, by its agent or by NTP.

**Fix.** The follower's clock for staleness also counts each step forward of the wall clock against the boot clock, at the moment of the read. Steps back are not counted. The waits for a move keep the plain clock, since a step must not shorten them.

**Cost.** Setting the wall clock forward overstates the staleness until the next barrier. Each read takes two more readings of a clock, under a lock.

**What cannot be fixed.** While neither clock shows the pause and no source has answered, the process has the same inputs as one that was not paused. The client libraries add the age of their last response by the boot clock alone.

**Test.** `staleness_counts_a_pause_that_only_the_wall_clock_shows` failed against the binary of 0.2.0.

`staleness_counts_a_pause_that_no_clock_shows` shows what is left, and is expected to fail.
