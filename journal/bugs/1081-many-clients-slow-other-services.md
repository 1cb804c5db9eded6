# 1081: Very many clients slow other services, and followers fill slowly

**Open.** Found by our own runs and reviews. There is no test that is expected to fail.

Very many clients raise another service's p99 by 1 to 35 ms, and a new follower fills at only 60 to 160 MB/s. See
[the figures](../figures-of-0.2.0.md#what-falls-short).
