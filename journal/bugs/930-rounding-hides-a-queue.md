# 930: Rounding hides a queue on a fast link

**Open.** Found while [widening a copy's window](../rebuilding.md).

**How it showed.** In the model of `bulk/tests`, a copy on 1 Gbit/s stood in a queue of 85 ms, while the link's estimate rose to 1.2 Gbit/s. A trace showed 142 MB/s sent and 124 delivered, which adds 4 ms of
queue in each report, yet the reports grew by 1 ms. With as much sent as delivered, they fell by 2.5 ms each.

**Cause.** `link/delay.rs` adds up, packet by packet, the gap between two arrivals less the gap between their stamps. It rounds each gap between arrivals down to whole microseconds, where the stamps are rounded times. So each packet
hides up to 1 µs. That is 4 to 8% of the time at 1 Gbit/s and about 1% at 200 Mbit/s. The creep that is meant to absorb the clocks' drift is 0.1%.

**The fix** is one line: `arrived_at.as_micros().saturating_sub(last_arrived_at.as_micros())`. With it the model's copy takes 90% of the wire, with a mean queue of 3.8 ms.

**Why it is not in.** It moves every simulated history, and it fails `three_copies_that_share_a_thin_wire_leave_most_of_its_queue_empty`. That test's ceiling of 100 ms does not hold across seeds in any case:

| p99 of the queue in ms, `SEED` 1 to 16 | over 100 |
|---|--:|
| Now: 66, 94, 51, 20, 58, 126, 20, 171, 63, 49, 158, 24, 19, 39, 49, 19 | 3 |
| Fixed: 152, 146, 19, 63, 99, 152, 20, 68, 38, 122, 165, 33, 19, 53, 116, 57 | 6 |

So the fix needs either a cure for copies that share a wire (805), or a test over many seeds that someone else has checked.

**A second attempt** (`b9512d15`, reverted) meant to replace that test with one over many seeds. But the test is not only lucky. Of seeds 1 to 180, 43 exceed its ceiling without the fix and **62 with it**, which chance explains
about once in thirty. So the fix seems to lengthen the queue of copies that share a thin wire, and a test that it passes would be a weaker one. Why it does is not traced. On that wire the rounding hides about 0.09% of the time,
which is as much as the creep.

**Test.** `a_queue_on_a_fast_wire_is_measured_in_full`, which is expected to fail.
