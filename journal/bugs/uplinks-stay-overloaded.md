# A short pause can leave shared uplinks overloaded for as long as the load lasts

**How it showed.** At `f468917` the lab's `shared-uplink` broke Progress: 32,722 of 300,149 appends went unanswered, nearly all refused. Each site's appends need 36 Mbit/s of an uplink of 60.
The run was healthy until one replica was paused for 3 s. From then on the median wait stayed near 3 s, and the uplinks' queues kept overflowing. The host was busy, and the lab 9 ms late at p99, but the player shows the same with no such noise.

| variant, one run each in the player | unanswered at `4bda1e4` | at `f468917` |
|---|--:|--:|
| seeds 3 and 4 | 0, 0 | 554, 0 |
| 6 ms of jitter, seeds 1, 2, 4 and 5 | 0, 0, 0, 0 | 41,707, 0, 0, 39,393 |
| a fifth of the load, on 16 Mbit/s, with 6 and 15 ms of jitter | 0, 0 | 0, 0 |
| the same on 15.5 with 10 ms, and on 15 with 6 | 0, 0 | 1,077, 6,353 |
| the same on 15 with 15 ms, and on 14 with 6 | 2,862, 7,817 | 5,804, 7,489 |

So `4bda1e4` collapses in the same way, but **the fixes since then have made it happen sooner**, and the scenario now lies at the edge. As written, it still passes in the player.

**Cause.** Second copies of late batches took over a third of each uplink, which made the next batches late. It resembles [M11](m11-backlog-refused.md), where the downlink is short.

**What failed.** Looking for the one fix to undo. Of four variants, `81d1eb0` broke two, its successor `fb5339c` none, and the later `6e24088` one: so close to the edge, any change of history decides a run. `9ee8435` passed 32 s of the two worst full-size variants, and broke the small one of the test. No cure was tried.

**Test.** `uplinks_that_are_half_full_recover_from_a_short_pause` passes since each batch has [one supplier](../one-supplier.md) and links resend all that they lose. It is the variant on 15 Mbit/s with 6 ms of jitter.
