# 1080: A rebuild raises the p99 of the nearest sites

**Open.** Found by our own runs and reviews. There is no test that is expected to fail.

While a replica is rebuilt, the nearest sites' p99 [rose by 7 to 70%](../rebuilding.md), against a target of a tenth.

The two runs on quiet hosts had 7 and 2%. The three that missed ran together on a host that withheld processor time. Why a copy makes that hurt more is not traced.
