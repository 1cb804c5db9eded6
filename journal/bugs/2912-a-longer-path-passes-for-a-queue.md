# 2912: A follower's feed takes a longer path for a queue

**Open.** **Found by** an independent tester (a model), on real processes of release 0.4.0.

**How it shows.** The log grows by 500 kB a second, and a follower's round trip steps from 20 to 180 ms, with no loss and no limit. For about 20 s its linearizable reads take up to 20 s, or fail.
If the round trip is 180 ms from the start, they take 0.2 s. It passes sooner with one source.

**Cause.** The feed's window takes the added delay for a queue of its own, and shrinks, as in [1079](1079-a-follower-lagged-on-an-overloaded-host.md) and [321](321-bulk-writer-stalled-a-follower.md#the-reads-traced).

**What it would take.** The one-way delay that those two need would not help, since it rises too. The window must accept a new round trip sooner, and the follower must keep its source meanwhile. That has not been tried.

**Expected to fail:** `it_keeps_up_when_a_short_path_becomes_long`. In that model the window alone, with one source, makes the subscriber lag by 6 s. On a path that is long from the start it lags by 0.9 s.
