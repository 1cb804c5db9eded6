# 444: A follower spread an ordered stream over its sources

**Found by** an independent tester (a model), on real processes: a follower with three sources and an uplink of 8.5 Mbit/s.

**How it showed.** Of 60 ordered appends of 100 kB, 32 ended in `OUTCOME_UNKNOWN`, and their 6 MB took 24 MB on the link.

**Cause.** The follower routed each append by itself. An upload makes its source silent, so the next append went to another, overtook
its predecessor and was `OUT_OF_ORDER`. The client then sent the whole rest again.

**Fix.** A forwarded append goes to the source that holds its predecessor, and moves only with that (`Call::lead_among`). The source
must still be one that the follower trusts.

**Rejected**, by reading alone: making them an ordered stream of the follower's own. Its successors skip the check of trust, and
fail with their predecessor.

**Measured** with the tester's script, on a busy machine and with a development build. The figures for before are the tester's.

| stream | failed before | failed after | on the link after |
|---|---|---|---|
| 6 MB in 3 s | 32 to 35 of 60 | 0, 0 | 8, 8 MB |
| 16 MB in 8 s | 149 of 160 | 0, 0 | 21, 23 MB |
| 30 MB at 50 Mbit/s | 38 and 45 of 60 | 0 | 39 MB |
| 26 MB in 13 s | not run | 23 of 260 | 35 MB |
| 34 MB in 17 s | not run | 43 of 340 | 39 MB |

**Cost.** Each look at a forwarded ordered append searches up to 128 open calls. That was not timed.

**What is left.** The link carries up to two fifths more than the stream, so the last two rows still fail. By our reading, the oldest open
append is still hedged, and its successors move with it. A predecessor that is over 128 open calls back is not found.
`a_forwarded_backlog_crosses_a_full_uplink_once_with_several_sources` shows the first, and is expected to fail. In its model of a shared uplink, 60 appends get 58 copies with three sources, and none with one. That is more than real links showed.

**Test.** `a_forwarded_append_does_not_overtake_its_predecessor_in_transit` fails without the fix.

**What is left is now a stated limit**, and is not fixed. Its tests [assert the limit](../limits-not-bugs.md).
