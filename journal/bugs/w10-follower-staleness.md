# W10: A follower understated its staleness

**How it showed.** A follower reported 52 ms when it was 5 s stale: after its machine had been suspended, and after its wall clock had been corrected while it ran and it was then restarted.

**Cause.** Its clock was the wall clock at its start plus the monotonic clock, which stands still in a suspension. It saved its last barrier's time by that clock, so a correction never reached the disk.
At a start it took a saved time in the future for now.

**Fix.** It measures by the boot clock. It saves the barrier's time by the wall clock as that stands, and saves it again if that is set back, also while it is cut off. A saved time in the future now means that the copy may be of any age.

**Tests.** `staleness_counts_a_suspension` and `staleness_outlasts_a_correction_of_the_wall_clock_and_a_restart`. Both failed before.

**Cost.** None. The format is unchanged.

**What is left.** A wall clock that is set back while the follower is stopped [was fixed later](clock-set-back-while-stopped.md). A pause of a virtual machine that the guest's boot clock does not count.

**Attacked.** The follower's own clocks were only read. But all three client libraries added the age of a subscription's last response by the monotonic clock, so a subscriber that woke after an hour
reported 5 ms. They now use the boot clock too: `a_subscriptions_staleness_counts_a_suspension`, and its namesakes in Go and Python, all failed before.
