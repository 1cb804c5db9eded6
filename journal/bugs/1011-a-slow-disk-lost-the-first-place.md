# 1011: A slow disk cost the best first proposer its place, again and again

**Found in** [the median of `weather`](../the-longest-waits.md), which had risen by 5 ms since release 0.3.0.

**How it showed.** While the first proposer's syncs took 300 ms, the lead went to a worse site, and changed hands up to eight times in 20 s.

**Cause.** [A replica whose syncs took a second longer than a majority's](../lagger-stream.md#a-disk-that-hangs) had no place in the order. A group of the WAL takes two to four syncs, and a write first waits
for the group before it. So such a disk reports between one and two groups' time, in a sawtooth that crosses that second. The player charges a group one sync, and showed it only with `delay_ms = 900`.

The rule is there because unsynced records fill the memory. At 5,000 appends a second that takes over half a minute, so the handover gained nothing.

**Fix.** The limit is the time in which a quarter of that memory fills at the WAL's present rate, between 1 and 5 s. A replica without a place gets one only at half of the limit, which is the depth of the sawtooth.
At 50,000 a second the limit is still 1 s.

**What it costs.** At light load, a first proposer whose disk hangs for good stays for about 5 s, and not 1. It opens slots meanwhile as before.

**Test.** `a_slow_disk_costs_a_place_only_if_memory_may_fill_and_gets_it_back_at_half_that_sync_time`.
