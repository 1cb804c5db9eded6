# 2501: Slow subscribers took a proxy past its memory limit

**Fixed.** Found by an independent tester (a model).

**How it showed.** 600 subscribers that began in the past and read nothing took a proxy with a limit of 256 MiB to 1,487 MiB.

**Cause.** Each had its own subscription at the source, whose read-ahead and 8 MiB window filled unpaid. With previous values it
could also hold 128 MiB of one request, and keep a purged value for as long as the subscriber stalled.

**Fix.** A task reads each such subscription without pause, into a queue for whose memory it waits its turn. It closes the
subscription when the queue is full, and drops the queue after 2 s. Snapshots and previous values come by queries. The tester's
script now peaks at 143 MiB. See [the design](../a-proxy-without-a-past.md).

**Cost.** A caller has at most 32 catch-ups at once. A snapshot comes at 2 MiB a round trip, and an entry with its previous value
one round trip later.

**Test.** `subscribers_that_do_not_read_keep_no_subscription_at_the_source`.
