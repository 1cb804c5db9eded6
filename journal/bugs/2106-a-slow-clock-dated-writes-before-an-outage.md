# 2106: One slow clock dated writes before an outage

**Fixed.** **Found by** an independent tester (a model), on real processes. It is a sibling of [363](363-one-slow-clock-stopped-the-logs-time.md).

**How it showed.** One clock of three was an hour behind. All replicas were killed, and that one and another returned. A write was dated at the last write before the outage.

**Cause.** Of two clocks, the earlier is taken unless it is behind the log. But that compared with the log's time at the last *checkpoint*, read once at the start, which in a young cluster is 0.

**Fix.** It compares with the time of the last applied slot, which `Clocks` had in a second field. The two fields are one now.

**Cost.** None.

**The limit.** If the outage is longer than the clock is slow, that clock is not behind the log. The readings are then those of a right clock beside a fast one, and the earlier is taken until a third replica returns. Waiting for it would stop a majority. The manual says so.

**Test.** `a_slow_clock_is_judged_by_the_replayed_log_and_not_by_the_last_checkpoint`.
