# Checking the votes behind each decision, and fewer excuses

**The problem.** Counting our own unsynced vote forked the log in only 2 of the 2,000 seeds, and ignoring a vote's disk ID in 1.
Such a fault forks the log only if the slot hangs on that vote, the vote is then lost, and another value wins. One change to the
code gives every seed another history, so a guard that so few seeds notice may be noticed by none.

We could have drawn crueller schedules, but [those did little before](simulator.md#how-sharp-it-is). So the simulator checks the cause:
when any replica first applies a slot, a majority of the disks that the members name must have synced a vote in it.

| planted fault | seeds that fail, of the first 2,000 | by that check | by a fork |
|---|---|---|---|
| Our own vote counts before it is synced | 850 | 849 | 1 |
| A status counts whatever its disk ID | 131 | 129 | 2 |
| The same, only where backers are noted to be passed on | 125 | 125 | 0 |
| The same, only where a backer speaks for itself | 129 | 127 | 2 |
| A peer's register counts whatever its disk ID | 70 | 67 | 3 |

These are from `0f432bb`. The check takes a majority in any one era of the slot, since the simulator does not see which era decided.

## Three excuses

| before | now | what remains |
|---|---|---|
| A hole in any member's log excused every follower from being current. | A follower is excused only while the next entry that it needs is a hole at every member. | Nobody could serve that entry. |
| With under 1 MiB of history, the last phase ran without load. | It always has load. In half of the runs, so has the majority beside its misbehaving minority. | With tiny replies to a catch-up, the load is one request a round trip at most, or no catch-up could converge. |
| A disk was rolled back only if every peer knew better. | One whole replica that knows better is enough. | If the others could make a majority with the old disk, its replica hears only those who know better. The guarantees exclude the other case. |

In the first 2,000 seeds at `dce63af`, 137 of 357 rollbacks were of the new kind. None of the three changes made a seed fail.
