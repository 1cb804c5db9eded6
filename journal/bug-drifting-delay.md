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

**What is left.** A window that begins during a drift, on a path of 200 ms, can stay far below the log's rate. `a_subscription_that_begins_on_a_long_path_whose_delay_drifts_opens` is expected to fail.
A follower that was behind also [hopped between its sources](bug-follower-hops-between-sources.md).
