# Who goes first

**Problem.** The best first proposer depends on the round trips, the disks and where the traffic comes
from, and all three change. The paper tries each replica in turn, which means running under a bad one.

**Chosen: compute it.** Every replica reports its round trips, sync time and rate of commands ten times
a second. The first works out the wait that each site would have under each candidate, by shortest paths.
Each later place goes to the best replica *given that all before it have failed*. Handing over costs
only the one-way delay to the new first, so the hysteresis can be small.

**The cost function.** We began with the cubic mean of the waits, to lean towards the tail. On the
reference network it could not tell San Jose from Ashburn, and kept whichever came first. San Jose's p99
is indeed 7 ms lower, but it makes Ashburn's own appends take 1.7 times their floor. The cost is now the
mean of wait times stretch, which differs by 12% there. A site's cost is capped at four times the
median, or one whose links are all at 3 s would decide alone.

**How long to hold.** A fixed 600 ms, unless the first was twice too slow, showed among the slowest
appends of `weather`: with one replica paused and one of the first's links slow, all waited out the hold.
The hold now shrinks with the gain: 600 ms at 5%, 100 ms at 30%.

**What failed.** A first proposer that could speak but not hear went on opening slots that covered only
its own lane, and each of the others hedged alone, in a different slot. Now a first that hears no majority
hands over by itself, and a replica whose batches are overdue hedges in every slot until the rest join it.
We found this by reading, before it ran.

**A burst drew the first away.** In two full runs of `long-cut` the other sites' stretch during the catch-up was 1.72 and 1.67, against 1.36
and 1.35 before the cut, where a fifth more is allowed. We blamed the busy machine for the first, since a cut of 70 s showed nothing. In the
second, all of it was 3.8 s in which London was first. Singapore's clients had just sent 20 s of backlog through their neighbours, and an average
over a second takes about that long to forget it. A site's rate now counts for at most twice that of its latest report. 
**That was not enough.** In a third run London was first for 2.8 s, and the stretch was 1.64. (Its own figure from before the cut, 1.48, was raised by a
build on the same machine, so the ratio of 1.11 flatters it.) So either the backlog flows for that long, or the burst is not the whole cause.
Appends marked as backlog now count for nothing. We could not show on a short run that this is the cure: in four imitations, with a cut of 35 s and
the returning replica held back, the old code did not move the first while the backlog flowed, not even when Singapore's links to Sydney and San Jose stayed cut.

## The long cut, once more

Appends that were refused before no longer count as demand. In the next full `long-cut` the first proposer stayed put through the return, but moved for a few
seconds some 40 s into the backfill, and the others' stretch was 1.69 again (1.24 times the usual). We did not find out why it moved.
