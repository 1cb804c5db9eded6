# 319: One service's large answers stalled a follower's other services

**Found by** an independent tester (a model), on real processes behind a link of 100 Mbit/s.

**How it showed.** One service kept 60 transactions open at a follower, each of which read 2 MB. Another's puts there took 16 to 20 s, its
linearizable reads failed, and it lost its lock.

**Cause.** A forwarded call counted only for its request. The source sent all answers in order of arrival, and beyond 8 MiB refused every
read of that pipeline, the follower's barriers too. Answers to transactions had no limit.

**Fix**, at both ends.

- [A service's window](321-bulk-writer-stalled-a-follower.md) counts expected answers too, at the size of its recent ones.
- That is only a guess. So the source sends the authors' answers in turns by size, and applies the 8 MiB to each (`service/unsent.rs`). Beyond
  it, a forwarded transaction's large answer becomes `OUTCOME_UNKNOWN`, and the follower asks again under the same ID. Answers of up to 2 KiB are
  never refused.

**Rejected.** Counting each read for the 2 MiB that it may bring would leave a service one transaction for each round trip.

**Measured** with the tester's script, one run each, on a busy machine and with a development build. The lock was kept, and none of the other
service's calls failed.

| flood | the other's put, median / worst |
|---|---|
| 60 callers, 100 Mbit/s | 0.58 / 1.9 s |
| The same, with replicas of 0.2.0 | 0.47 / 2.5 s, and one read took 6.6 s |
| The same, with a follower of 0.2.0 | 1.8 / 2.1 s |
| 200 callers that first ask for small answers | 0.03 / 1.9 s |
| 300 callers, 1 Gbit/s | 0.17 / 0.51 s |

**Cost.** After a pause, a service's first 16 or so calls that read must be answered before more leave. A source may read a transaction's results
more than once.

**What is left.** A forwarded read names no author, so at a middle follower the reads of all services behind one edge share a window.
`large_reads_hold_up_no_other_service_behind_a_second_follower` is expected to fail.

**Tests.** `large_answers_hold_up_no_other_service` failed before the fix. `one_authors_large_answers_neither_delay_nor_crowd_out_anothers`
covers the source's queue.

**What is left is now a stated limit**, and is not fixed. Its tests [assert the limit](../limits-not-bugs.md).
