# 1000: A backlog whose calls ended in final refusals held up the calls behind them

**Fixed.** Found by the lab's checker, in two runs far past the highest rate. Every answer was right.

**How it showed.** Progress was broken 8 s after the load had ended, on a cluster that was idle by then: no append at four sites was answered for 3.4 s on one machine, and for 5.9 s on separate ones.
[The trace](../where-the-time-goes.md) of the second run showed one site's calls leaving at 3,000 a second and ending at once, with none of them reaching a replica's admission. Younger calls waited behind them for 16 s, and were then written.

**Cause.** Calls that were refused as `BUSY` retry in a window, which each answer widens, and the oldest go first. The table of request IDs keeps a fixed number of outcomes, which at 270,000 appends a second is about 5 s.
So the oldest calls were told `ID_TOO_OLD`. A refusal did not count as an answer, so the window stayed shut, and only the 32 overdue calls that need no turn went in each round trip.
`CONDITION_FAILED` did the same, so a backlog of conditional appends was as slow at any rate.

We first suspected a silent connection, because the gaps were near its patience of 4 s.

**Fix.** Any refusal that ends a call widens the window, in all three routers. It shows as well as an answer does that the replica has room.

Not built: failing the calls with lower sequence numbers unsent, once one is too old. The oldest go first, so their refusals say nothing of the others.

**Test.** `a_backlog_drains_as_fast_when_its_calls_end_in_a_final_refusal`: 2,000 calls took 7,690 ms to end in either refusal, and 1,620 ms to be answered. The recording `refused-backlog` holds Go and Python to the rule.

With the fix, the same 320,000 appends a second on the same separate machines kept every promise. The last call ended 5 s after the load, where it had been 16, and the longest gap at any site fell from 7.0 to 1.5 s. That is one run of each.
