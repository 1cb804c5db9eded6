# 205: A busy subscriber was told that an old lag was fresh

**Found by** an independent tester (a model). After 15 s of other work, the next event came with a lag of 0, no silence and a staleness of 137 ms,
although entries of 12 s ago were missing.

**The cause.** All three libraries counted a response's age from when the caller took it.

| option | verdict |
|---|---|
| Count from its arrival | Not enough. Once the read-ahead is full, responses wait in the connection and arrive late. The test fails so in Rust and Python. |
| Compare times of day | Rejected. Staleness must not depend on those clocks. |
| **Compare intervals** | Chosen. A response has the node's steady clock. It was made no later than it arrived, nor later than the one before plus the interval between them. |

We took the first response of a stream to have waited for nothing, [which was wrong](253-a-held-up-first-response-looked-fresh.md).
Each interval is stretched by a thousandth, so that a slow
clock at the node adds no age over days. With a node of release 0.2.0 the libraries count from
the arrival. A node cannot know when one of HTTP's events is read, so those carry `clock_ms` too, and the reader must subtract it.
`an_event_tells_how_long_after_the_request_it_was_made` failed without it.

**The cost.** About seven bytes in each response, except in those to followers.

**Test.** `a_busy_subscriber_is_told_how_old_its_lag_is`, in three languages. Rust's and Python's fail against the binary of release 0.2.0, and
Go's with its dating taken out.
