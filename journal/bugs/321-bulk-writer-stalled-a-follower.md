# 321: A bulk writer, even without rights, stalled a follower's other services

**Open.** Partly fixed. **Found by** an independent tester (a model), on real processes behind a link of 100 Mbit/s.

**How it showed.** One service kept 60 puts of 500 kB open at a follower. Another's puts there took 4 to 14 s, and it lost a lock of 10 s.

**Cause.** The follower sent every call at once, over one connection. So up to 32 MiB of one caller lay in front of each renewal.

**Fix.** Each service has a window (`follower/src/window.rs`), and its other calls wait at the follower. The window is 256 KiB plus what
the service has had answered lately, so it follows the link's rate. Services behind another follower have one each, but only if our copy
shows that the caller may forward: anyone can name authors.

**Rejected**, by reasoning alone.

- Checking rights at the follower: they may be stale, and a writer with rights did the same harm.
- A fixed window: one that is short at 20 Mbit/s would starve a fast link across an ocean.
- One window for all, with a fair queue: a service could hold it with calls that the source is slow to deny.

**Measured** with the tester's script, one run each, on a busy machine and with a development build. The lock was kept in all.

| flood | the other's put, median / worst |
|---|---|
| No rights, 100 Mbit/s | 0.24 / 0.50 s |
| The same, with replicas of 0.2.0 | 0.23 / 0.47 s |
| No rights, 20 Mbit/s | 0.60 / 1.5 s |
| With rights, 100 Mbit/s | 0.24 / 0.82 s |

**Cost.** A burst of over 256 KiB after a pause takes some round trips more, while the window opens. A call that waits for 10 s gets
`BUSY`. Throughput over long links was checked only in the unit test's model.

**What is left.** A service's renewals waited behind its own large appends on the same connection, until [445](445-a-spike-shut-a-followers-window.md). A call is never cut, so each
flooding service delays the others by one or two of its messages. A follower of 0.2.0 has no windows.
`a_renewal_overtakes_the_large_appends_of_its_own_connection` now passes. The other two have no test.

**Linearizable reads still fail** beside a writer with rights, as another independent tester (a model) found with only the uplink
shaped. At 20 Mbit/s a get took up to 28 s, or failed after 10 s. At 8 Mbit/s, 3 of 5 and 3 of 6 failed, and 2 of 4 after the fixes of
443 and 444. At 100 Mbit/s, or with UDP blocked at 20, none failed. It also happened before the windows. It is [traced below](#the-reads-traced), and has no test.

**Tests.** `large_appends_hold_up_no_other_service_whatever_authors_they_name` failed before the fix.
`a_flood_fills_any_link_and_leaves_a_short_queue_there` covers the window.

## Still open: `BUSY` within a caller's share

**Found by** a second reader (a model). Release 0.2.0 lets a caller have 32 MiB under way (F12). The limit of 10 s refuses some of that on a link of under 27 Mbit/s.

**What failed.** We took the limit out, and ran the window's model with calls of 100 kB and a link of 1 MB/s.

| | with the limit | without |
|---|--:|--:|
| Refused, of a burst of 300 | 196 | 0 |
| Answered within a library's 20 s, of the 3,000 that the link carries in 300 s of twice its load | 3,000 | 399 |

A full share takes 34 s there. So without the limit a lasting overload ends every call in `OUTCOME_UNKNOWN`, where only the excess is to be refused (R14). That is worse, and the limit stays.

**Tests.** `a_burst_within_a_callers_share_is_not_refused_however_thin_the_link` is expected to fail. `under_lasting_overload_the_link_carries_only_calls_whose_callers_still_wait` fails without the limit.

## The reads, traced

The kernel shaped only the follower's uplink, with a queue of 200 ms, and a relay added a round trip of 20 ms. For 25 s, thirty callers kept puts of 500 kB open, and a linearizable read began each second. One run each, at 20 Mbit/s:

| sources, and the feed | reads that failed, of 24 | the downlink in each 5 s, in kB/s | streams opened |
|---|--:|---|--:|
| Three, over QUIC | 13 | 72, 299, 49, 1,262, 1,125 | 14 |
| The same, with [1079](1079-a-follower-lagged-on-an-overloaded-host.md)'s longer trials | 4 | 58, 521, 1,528, 345, 2,700 | 9 |
| One, over QUIC | 9 | 62, 154, 93, 2,233, 4,682 | 2 |
| Three, over TCP | 0, but they took up to 11.5 s | 803, 2,006, 904, 1,706, 704 | 22 |

The feed must bring the writer's 1,800 kB a second back before a read can be answered. **Its acknowledgements wait in the uplink's queue, so its window takes an empty downlink for a full one,** and shrinks to a few packets. The window's
experiments end that only while the queue is steady. We had blamed the changes of source, but it happens with one source too.

A cure must tell the two directions apart: the follower would send the time at which each packet came, and the window would steer by the delay of its own direction. QUIC's acknowledgements have no such field in our library. Not built.
Holding a writer's window until its appends have been copied would also bound the lag, but a slow feed would then stop appends, which it must not.

## What a user still meets in 0.4.0

- **A bulk writer that fills a follower's thin uplink can fail other services' linearizable reads there** (321). At 20 Mbit/s
  they took up to 28 s, and at 8 Mbit/s about half failed. Their appends succeeded. Give that writer another follower.
  Only real links have shown it, so a test would depend on the host's speed.
