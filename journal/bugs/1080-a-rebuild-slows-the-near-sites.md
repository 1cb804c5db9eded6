# 1080: A rebuild raises the p99 of the nearest sites

**Open.** Found by our own runs and reviews. There is no test that is expected to fail.

While a replica is rebuilt, the nearest sites' p99 [rose by 7 to 70%](../rebuilding.md), against a target of a tenth.
