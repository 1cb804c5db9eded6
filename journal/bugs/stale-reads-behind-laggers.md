# Stale reads wait 20 s when their own replica lags and its downlink is full (open)

**How it showed.** M21: stale reads waited over 20 s while large values filled thin links. We traced it in one run of world 88011, for 150 s, in which the log takes 44 Mbit/s of each downlink's 80.

**Cause.** It follows from [replicas that stay behind](laggers-stay-behind.md). A session never goes back in time, so once it has read at a current replica, its own cannot answer it. It waits a second there, and then reads across the network.
Its answers then share the downlink with the log, with its site's subscriber, which has moved away too, and with the copy that would end all this.

| site | its replica | stale reads | given up after 20 s | the longest |
|---|---|---|---|---|
| sjc | never behind | 22,746 | 0 | 2 s |
| bog | current at second 71, and then at 123 | 23,104 | 9 | 22 s |
| mad, jnb, per, sin, gru | last current at seconds 108 to 174 | 22,800 to 23,200 each | 5,200 to 8,500 each | 22 s |

From second 50 to 150, the mean site sent 11 Mbit/s to readers and subscribers, and 3 to copies.

**That run was worse than the one at `d4c6884`.** Three replicas were not current when the load ended, against two. And 1,715 of 740,667 appends were refused for good, after second 37, where none had been.
It was made just after [copies moved to the links](../one-transport.md), before tails were skipped and before the links had one rate. It is one run against one, with many other changes between them, so we do not know whether the new path is the cause.
A copy is the lowest class on its link, while subscribers and reads are not on the links at all, so it may now get less of a downlink that they fill.

**The subscribers are what is left.** Since laggers [fetch only their gaps](../only-the-gap.md), this world keeps every promise without subscribers, and its last catch-up ends at second 74.
With them no append is refused any more, but stale reads still wait 20 s, and two replicas are not current at second 150. Three things add up:

1. A lagger's subscriber reads the log from another site, and offers up to 47 Mbit/s to a downlink that has 23 to spare. It cannot keep up either, and ends 500,000 entries behind. The catch-up gets about 10 Mbit/s, and at times 2.
2. The first laggers are therefore still behind when the next faults come, and in the end six of seven are.
3. Too few stores then hold the log, so no catch-up may skip an entry. Each fetches its gap twice, compacted and then whole: 23 MB and 52,000 entries for one of 12 s.

**No short test shows it.** That world takes over ten minutes of one core. With one lagger, values of one size and no loss, the subscriber gave way: the catch-up ended at second 16, against 15 without it.

**Toward a cure.** A heavy subscriber that gets under half of the log's rate elsewhere should wait at its own site's replica. That rule would be in all three client libraries, and would stall a subscriber whose replica never returns.
Or a catch-up that must fetch its whole gap could skip the compacted pass, which would save about 30%. Neither was built.
