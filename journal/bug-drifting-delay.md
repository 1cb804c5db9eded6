# A delay that drifts was taken for a queue

**How it showed.** On links with no loss and no cap, a follower's delay was made to drift by 0 to 30 ms each way. Its feed fell from the 550 kB/s that the log needed
to as little as 33, it was 22 s stale, and its linearizable reads went unanswered. A catch-up of 40 MB took 26 s in place of 2.7. A host that waits for cores showed the same,
also at `4bda1e4`. No answer was wrong.

**Cause.** `DelayWindow` widened its target only by how far the delay *turns back* from one step to the next, and a drift is as smooth as a queue. Each rise began a quick retreat, and each dip only a slow
recovery. A trace from a busy host also showed new windows that fell to 3 kB in their first two round trips, and then grew by 1% a round trip although noise had widened their target to 50 ms.

**Fix.** Our own queue cannot fall by a greater share than our bytes in flight do. If the delay keeps falling further than that, *and* yielding has cost 40% of our best rate, those falls are a drift (`bulk/drift.rs`).
The window then grows within 0.4 of the drift, and holds still within twice the drift. And under a target that is wider than 30 ms, a follower's or subscriber's growth resumes faster.

**Tests.** `a_follower_keeps_up_while_the_delay_drifts` and its two siblings failed before. `all_keep_up_whether_the_drift_is_quick_or_slow_and_the_path_short_or_long` and `windows_that_begin_while_the_delay_drifts_open` are new.
This is what follower, subscriber and catch-up carry in a minute, as multiples of the peak log, of 2.0 offered. The drift is that of the audit: both directions head for a random delay of up to 30 ms, by 1 ms in 4.

| round trip | before | after | before, if it begins in the drift | after |
|---|---|---|---|---|
| 20 ms | 0.0, 0.0, 0.2 | 1.4, 1.4, 1.7 | 0.0, 0.0, 0.2 | 1.3, 1.4, 1.7 |
| 90 ms | 0.1, 0.1, 0.2 | 1.5, 1.5, 1.6 | 0.0, 0.0, 0.2 | 1.2, 1.0, 1.5 |
| 200 ms | 0.3, 0.5, 0.7 | 1.6, 1.7, 1.8 | 0.0, 0.0, 0.6 | 0.5, 0.0, 1.4 |

Over drifts of 10 to 100 ms at four speeds, 46 of 108 cases carried less than the log before, and 3 do now. The least is 0.5.
On real processes, in one run each of the audit's `drift` with seed 7, the follower was 21 s stale before, and is now within the bound of 10 s.

**Cost.** Bursts of other traffic on a full link look like a drift, and the window then keeps a longer queue. This is a follower's median queue in the model, beside 8 Mbit/s of datagrams, at round trips of 20 and 90 ms:

| link | before | after |
|---|---|---|
| 20 Mbit/s, bursts of 16 kB | 12; 13 ms | 42; 13 ms |
| 20 Mbit/s, bursts of 64 kB | 32; 30 ms | 88; 91 ms |
| 20 Mbit/s, no bursts, four followers | 5; 6 ms | 21; 6 ms |
| 100 Mbit/s, no bursts, four or ten followers | 4 to 6 ms | 4 to 5 ms |

**What failed.** The shares and times were chosen by trying some 200 settings against the tests of `crates/feed`, and many of their neighbours fail a test of a shared link.

- Counting every such fall, with no test of the rate, carried more under drift, and filled the queue of every thin link.
- Taking the whole drift for the target, or the range of the delay during a deep retreat: windows that share a link took each other's retreats for drift, until it was full.
- A floor of 32 kB filled a thin link.

**Attacked**, in a packet model of its own, with 696 cases that it was not tuned on: round trips of 5 to 300 ms, links of 2 to 1,000 Mbit/s, buffers of 0.1 and 2 s, 1 to 20 windows, smooth and bursty live traffic, and
drifts of 40 to 60 ms as sines, steps and sawteeth. On a fast link it held: the mean share of what was offered rose from 0.45 to 0.74 under sines, 0.83 to 0.94 under steps and 0.38 to 0.70 under sawteeth. A sawtooth of 3 s on a path of
150 ms or more got worse in five cases, once from 0.47 to 0.02. One catch-up beside live traffic kept the queue that it kept before, and cost that traffic no packet.

**But several windows on one full link, with no drift at all, took each other's retreats for one.** Each then bore a longer queue, which made larger falls for the rest. That is open. Two rules were tried against it:

- A delay that stays above the least ever by a third of the drift for 2 s ends the belief, for 15 s and then twice as long each time. A window that has lately been more than was needed, or has just carried a record rate, is excused.
- A subscription believes in a drift only if its window has lately been more than it needed. Subscriptions contest a standing queue, so one mistake kept it for good. **That undoes the fix for one that begins with a backlog during a drift.**

| the p99 of the queue in the tests' models, on 20 Mbit/s | before the fix | with it | with the two rules |
|---|---|---|---|
| three subscribers, 10 ms | 11 ms | 98 ms, which is full | 11 ms |
| three catch-ups, 45 ms | 20 ms | 84 ms | 43 ms |
| three followers, 10 ms | 11 ms | 40 ms | 19 ms |
| eight followers, 10 ms | 22 ms | 87 ms | 90 ms |

Of 504 cases without a lasting drift, the fix had lengthened the p99 by more than half and 15 ms in 164. With the two rules it did in 66. `a_few_on_a_thin_link_do_not_take_each_others_retreats_for_a_drift` and
`neither_followers_nor_catch_ups_fill_a_link_by_taking_each_others_retreats_for_a_drift` are expected to fail, and passed with them. These rules were tuned too, over some 40 settings. A cap on the drift, a fixed allowance for the standing delay, and a trial of yielding did little
or failed the tests of drift.

The two rules are not in the code. The lab's `followers` scenario failed its one run with them, on a crowded host, with reads that waited 20 s, and no run without them was there to compare.
`many_transfers_on_a_short_thin_link_keep_its_queue_short` fails with them too. Eight catch-ups, or eight subscribers, filled such a queue before the fix as well.

**What is left.** A window that begins during a drift, on a path of 200 ms, can stay far below the log's rate. `a_subscription_that_begins_on_a_long_path_whose_delay_drifts_opens` is expected to fail.
A follower that was behind also [hopped between its sources](bug-follower-hops-between-sources.md).
