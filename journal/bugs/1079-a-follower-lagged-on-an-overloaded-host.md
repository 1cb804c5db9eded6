# 1079: A follower lagged and kept changing its source on an overloaded host

**Open.** Found by our own runs and reviews.

On an overloaded host, a follower has lagged, changed its source every few seconds, and answered no linearizable read for
90 s, in [two worlds of the independent check](../independent-check-runs.md#an-early-build-of-040-a-selection).

[The final check](../independent-check-final-0.4.0.md) met it twice more, in `limit-follower-folder` and `limit-small-disk-needed`, at a load average of over 200. Both times the follower
had no UDP to its sources, and so used TCP. The check carries TCP inside its clients' process, whose timers ran 144 and 284 ms late, so the check itself may have been the thin link.
Neither world showed it on less crowded cores, and nor did the first two.

The first run of `busy-trims` met it again, with all on two cores and the clients' timers 129 ms late. The follower of the whole log used TCP, and took in 300 entries a second of 3,000, which is under 100 KB.
It was trimmed past after 30 s, and then began a snapshot four times in 100 s without finishing one. Our guess is that the feed's pacing takes the relay's lateness for a queue.

## Traced

We put a relay between a follower and three replicas, with a round trip of 20 ms and no UDP. It stalled for 100 ms on average after each 20 ms of work. The log grew by 500 kB a second, and a linearizable read began each second.

**The feed's window takes the stalls for a queue, and falls to two packets:** about 50 kB a second. It needs 10 to 25 s to learn that the delay is not its own. With one source it then caught up, and stayed current, in four runs of four.
With three it seldom got that long. Over TCP each new stream has a new window, the stalls keep changing the favourite, and a follower that is behind goes there when its trial ends. Two things kept the trials short:

- A trial ended when the follower reached where the log had ended when it last kept up, however long ago that was. It must now get there within half a second.
- Trials doubled only up to 16 s. A follower's now go up to 64. The first change alone did not help.

| three runs of 110 s, side by side | reads that failed, of 109 | the last read ended after |
|---|--:|--:|
| Before | 15, 17, 47 | 150, 175, 290 s |
| After | 8, 19, 21 | 110, 120, 135 s |

**It is not cured.** The follower now catches up after about 50 s, but moves again at the next long stall, and starts over. One run over QUIC did no better. The cure is a window that does not blame itself for a late
acknowledgement, as for [321](321-bulk-writer-stalled-a-follower.md#the-reads-traced). Until then, give a follower on such a host one source.

**Test** of the trials: `a_follower_that_stays_behind_moves_ever_more_seldom_although_it_reaches_where_the_log_once_ended`.

**Expected to fail:** `it_keeps_up_with_a_subscriber_that_runs_only_now_and_then`. In that model the subscriber lags by 12 s, and by 0.2 s without the window. It has one source, so it leaves out the moves.
