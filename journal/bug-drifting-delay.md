# A delay that drifts is taken for a queue (open)

**How it showed.** On links with no loss and no cap, a follower's delay was made to drift by 0 to 30 ms each way, in steps of 1 ms every 4 ms. Its feed fell from the 550 kB/s that the log needed
to as little as 33, it was 22 s stale, and its linearizable reads went unanswered. It caught up once the drift ended. A catch-up of 40 MB took 26 s in place of 2.7. A host that waits for cores showed the same,
also at `4bda1e4`. No answer was wrong.

**Cause, by reading.** `DelayWindow` takes the least delay ever seen for the base, and widens its target only by how far the delay *turns back* from one step to the next. A drift is as smooth as a queue, so it widens the target too
little. The window retreats, and takes the delay for another's only after it has sat at its floor without a break. A drift dips often enough to break that, and each rise begins another retreat from a smaller window.

**Tests.** `a_follower_keeps_up_while_the_delay_drifts`, `a_subscriber_keeps_up_while_the_delay_drifts` and `a_catch_up_keeps_up_while_the_delay_drifts` are expected to fail. On a calm path, each of the three carries all that is offered, which is
twice the peak log. This is what they carry in a minute of drift, as multiples of that log, over six seeds:

| round trip | drift each way | follower | subscriber | catch-up |
|---|---|---|---|---|
| 20 ms | 10 ms | 0.1 to 0.3 | 0.8 to 1.3 | 1.2 to 1.3 |
| 90 ms | 10 ms | 0.2 to 0.3 | 0.2 to 0.6 | 0.4 to 0.9 |
| 90 ms | 30 ms | 0.1 to 0.7 | 1.2 to 1.9 | 0.7 to 1.6 |
| 200 ms | 30 ms | 0.5 to 0.9 | 0.3 to 2.0 | 0.8 to 1.9 |

The tests use the two rows of 90 ms. The model has no QUIC or TCP under the window, and does not fall as far as the processes did.

**Toward a cure.** None was tried. A smaller drift can be worse, so a cure must be tried at several sizes. A follower does worst, and it alone has both a second of patience and no contest. Our own queue shortens when the window
shrinks, and a drift does not, so a retreat could be judged by that, across dips. A floor of the log's rate would be simpler, but would fill a thin link. The tests of thin and shared links in `crates/feed` must still pass.

Also, a follower that is behind moves only by pages of 256 KiB. At such rates its position stands still for 8 to 15 s, and it hops between sources, onto cold connections. That has no test.
