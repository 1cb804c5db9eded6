# 1082: A site that returns from a cut at peak load slows the others

**Open.** Found by our own runs and reviews. No test is expected to fail: only real processes at peak load have shown it, and not every time.

When a site returns from a cut at peak load, the others' p99 [has reached 1.8
s](../independent-check-runs.md#a6c5ebe), against a target of 1.5, for some seconds. The host may have been
short of cores.

The check's relay was later found to starve in that world. With [a relay of its own](../independent-check-relay.md), the p99 during the catch-up was 413 ms. That was a later commit, so it does not settle this.
