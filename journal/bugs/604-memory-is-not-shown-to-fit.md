# 604: Memory was not shown to stay flat, and its bounds passed the limit

**Open.** Partly fixed. **Found by** the independent check's `soak`, and by an independent tester (a model) reading [our sum](../memory-limit.md).

## The sum

It came to 816 MiB, without the queue of datagrams (32), a copy's buffers (64), and the batches that pile up while no majority can sync a checkpoint (188 more). With them it was 1,100 MiB, against a limit of 1,024.

**Fix.** A replica that cannot apply takes batches up to 304 MiB, and no longer 384. That is one spilled range above the most that it keeps by choice. The sizes that were derived from the old bound are unchanged.

**Cost.** While no majority's stores advance, it stops voting 80 MiB sooner.

**Test.** `the_buffers_that_only_faults_fill_fit_the_default_limit_too` was an expected failure, and now comes to 1,020 MiB. It is arithmetic: no run has filled all the buffers at once.

**What is left.** A catch-up during an attack on the peer port comes to 1,076 MiB, and to 1,184 with the batches that a catch-up holds: `a_catch_up_during_an_attack_on_the_peer_port_fits_the_default_limit_too` is expected to fail.
Halving the unfinished handshakes would not be enough, and their number is promised. By reading, a catch-up also holds a second copy of the tables, which no sum counts. We tried no fix for either.

## The growth

In half an hour, replicas had grown from 280 MiB to as much as 500. We ran three replicas on loopback for 40 minutes, at 4,000 puts of 1,000 bytes a second to 10,000 uneven keys, with 16 MB of log and no faults.
That fills the table of 1.4 million request IDs nearly seven times. The third replica had `history_bytes` of 8 MB. The build was from before this fix, and the host's load was between 35 and 100 on 32 cores.

| minutes | appends, millions | resident MiB |
|--:|--:|---|
| 0 | 0 | 36, 37, 36 |
| 0.5 | 0.1 | 220, 217, 89 |
| 5.5 | 1.3 | 265, 265, 165 |
| 10.5 | 2.5 | 292, 292, 176 |
| 15.5 | 3.7 | 313, 325, 206 |
| 25.5 | 6.1 | 322, 322, 205 |
| 39.5 | 9.5 | 319, 320, 209 |

So the program takes 36 MiB, and the history of slots about 115 more than a short one. Another 100 to 120 come with the request IDs, and memory is level for the last six million appends.
It grew until the table had been filled over twice, and we did not trace why that takes longer than one filling. At the load of `soak` that is about three hours, so its half hour could only show growth.
This run does not show that faults leak nothing.

## What a user still meets in 0.4.0

- The sum above can pass the limit.
- In [an hour of random faults](../sizes-of-0.4.0.md#an-hour-of-faults) at 20,000 appends a second, memory levelled off near 600 MiB, and peaked at 923. That would not show a leak of under 30 MiB an hour.

No test is expected to fail: the sum is asserted as it stands, and [2601](2601-a-catch-up-passes-the-memory-limit.md) needs a measurement of a real replica.
