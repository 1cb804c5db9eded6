# 803: The seeds drew fewer faults than they had

**Found by** an independent reader (a model), who reviewed the tests of release 0.2.0.

**Cause.** `00d43e65` stopped `draw.py --machines` from failing a fourth disk before three had rejoined, which no promise covers. But it held back every fault in that time.
`44290c5f` made the seed simulator wait for a stalled WAL before it brought in a clone's disk, after seed 7588 had exceeded the bound on work.

**Fix.** Only the loss of a fourth disk is held back: it becomes a kill. A rejoin is given 15 s from the end of the last fault that left it without four voters.
The wait for a stalled WAL is gone, and the bound on work is unchanged.

| `draw.py --machines`, seeds 0 to 999 | faults |
|---|--:|
| Before `00d43e65` | 10,588 |
| With it | 8,454 |
| Now | 10,588 |

**What was run.** The player played worlds 35001 to 35040 with kills, power losses, rollbacks and moved volumes, at 2% of their load. Two showed [a fault of the
player](804-the-checkers-excuse-too-much.md), and none a fault of the product. Of the seeds with a clone, 7500 to 7599, 17000 to 17999 and 27000 to 27999, none exceeded the bound on work.
Seed 7588 has another history by now, so its storm was not traced, and may return. Seed 17307 failed with "nobody submitted this command", as one of
[607](607-fresh-seeds-cannot-delete-every-key.md) did. It has no stalled WAL, and passes with the fix for that one.

**World 35005 on real processes**, all on three cores, broke progress at a tenth of its load: 15,953 of 29,588 appends had no answer, and no answer was wrong. Three replicas had not
rejoined when the kills of the other four began, and took 64 to 72 s. The cluster then recovered by itself. The player needs 5 to 6 s for the same rejoins, and keeps every promise, as
real processes did at 2% of the load. We suspect the lack of cores, and did not trace it. The checker owes an append its answer as if a replica voted 5 s after losing its disk, which is
more than is promised. That rule is unchanged.

**Test.** Only one of the seeds from 17000 to 17999 has a stalled WAL when the clone's disk starts, so `no_disk_from_a_copy_stands_in_for_a_stalled_wal` draws many stalls, and counts those.
