# A lane that is nearly empty always takes an append

**The problem.** In seed 757618 a replica refused one append every two seconds for over a minute, while its barrier was answered and its lane was empty.

The majority of three was a chain, with this replica at one end. It heard two peers: its neighbour, and a faulty replica that talked but heard nothing. Two links are what a majority of five needs, so admission took
those for the links to a majority. The link to the deaf peer had a wait of 269 ms, which is more than the 100 ms that admission allows, and it never cleared. Barriers skip admission.

**Wrong guesses.** We suspected the disk credit and the values that are sent ahead of the lane. The seed has no limit on its disks, and it failed before values were sent ahead.

| option | verdict |
|---|---|
| Leave out the links to peers that say they do not hear us | On paper. A peer that hears us over a crawling link would still get through, and in an overload every peer says so. |
| Admit one append when admission's own lane is empty | On paper. A stream of barriers keeps it from being empty, and a large value that waits ahead of the lane already counts in it. |
| **A lane with less than 1 KiB unapplied has room, for retries too** | Chosen. Like TCP's least window, it rests on nothing that a link or a peer says. |

This gives progress and not speed. In such a chain the replica admits about one append for each commit, which [the limits](../docs/architecture.md#limits-of-flow-control) say.
