# 1012: The slowest append of `weather-50k` waits 1.3 s

**Open.** Found by our own runs. There is no test that is expected to fail.

It has shown near the end of the slow disk. [The entry on the longest waits](../the-longest-waits.md#what-is-left) has our guess at its cause.
