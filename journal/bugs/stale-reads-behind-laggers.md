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

**Toward a cure.** First play that world with and without subscribers, on both paths. If they starve the copy, a site's own copy should go before them, since it is what brings them home. There is no test yet.
