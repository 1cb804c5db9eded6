# 448: A library sends an ordered burst up to three times over its own thin link

**Found by** an independent tester (a model), on real processes, with Python and the command line. Release 0.2.0 has it too. It is open.

**How it shows.** Three replicas are behind one link of 2 Mbit/s. 1,800 ordered appends of 1 kB take 8 s and 1.9 MB with one address. With three,
they took 4.8 MB, and 200 ended in `OUTCOME_UNKNOWN` after 20 s. 72 of 100 kB at 8 Mbit/s took twice their time. Unordered appends took half as long again.

**Cause**, by reading. The burst delays the heartbeats and makes its calls overdue, so the oldest open append moves to another replica. The budget
is charged for that one at most. All its successors follow for free, onto the same link. What is left of 444 is the same at a follower.

**Tried**, in the Rust router and the routing tests' world, with round trips of 40, 42 and 44 ms. The last column is the worst wait of a calm
stream whose replica is paused, with round trips of 40, 60 and 120 ms.

| rule | received of 1,800 small | of 72 large | pause |
|---|---|---|---|
| One address, for comparison | 1,807 | 72 | |
| As it is | 5,311 | 143 | 135 ms |
| A. A successor that moves is charged to the budget | 3,848 | 143 | 135 ms |
| B. An append with a successor counts as large, so that a transfer holds it | 3,593 | 143 | 135 ms |
| C. An append stays for 750 ms after its predecessor's answer | 1,807 | 72 | 843 ms |
| D. As C, but only if the predecessor took over 250 ms | 2,159 | 143 | 135 ms |
| B and D | 1,904 | 143 | 135 ms |

Only C cures both, and it slows the failover sixfold. By reading, D does the same wherever a commit takes over 250 ms, and A leaves a debt that
can delay the next failover. We kept none. A fix may have to move the successors a few at a time, as the new replica answers them first.

**Test.** `an_ordered_burst_crosses_a_thin_uplink_once_with_several_addresses` is expected to fail.

**What is left is now a stated limit**, and is not fixed. Its tests [assert the limit](../limits-not-bugs.md).
