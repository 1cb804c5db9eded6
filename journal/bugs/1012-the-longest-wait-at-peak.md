# 1012: The slowest append of `weather-50k` waits 1.3 s

**Open.** Found by our own runs. There is no test that is expected to fail.

It has shown near the end of the slow disk. [The entry on the longest waits](../the-longest-waits.md#what-is-left) has our guess at its cause.

In [the release's runs](../against-0.3.0.md#the-release) the longest wait was 677 ms on a quiet host, so it does not always show. It was 1.4 and 4.4 s where the host withheld 11 and 6% of the cores, and the last run's p99 was 720 ms. Neither is traced.
