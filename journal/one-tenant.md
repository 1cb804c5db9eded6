# One tenant over its site's uplink (tried, and reverted)

**The problem.** Each site has an uplink of 40 Mbit/s, all links lose 1%, and 70 writers append 1,000 small values a second. Then one tenant at lhr offers 20 Mbit/s in values of 8 KiB, which would take 120 as six copies.
The others' p99 should rise by a tenth at most. It rose from 279 to 923 ms, and their median from 173 to 278.

**The cause.** A writer drops to the spare rate only with 1 MiB under way, which this one hardly reaches. So it fills the uplink at the lane's priority. Its lane then [takes detours](around-thin-links.md), which fill the
uplinks of its neighbours too. One of them is the first proposer, and the lead moves about once a second.

**What we tried** (`0646d94c`). The bound became what one link carries in so many round trips. These are single runs of 10 s in the player, with the tenant from second 3 on.

| bound | the others' p99, ms | syd's, in seconds 4 to 6 | in 7 to 9 | the mean site's useful Mbit/s in second 6, of which 7.5 are the others' | the tenant's refused appends |
|---|--:|--:|--:|--:|--:|
| No tenant | 279 | about 285 | | | |
| 1 MiB, as it is | 824 | 436 to 620 | 356 to 554 | 17.1 | 0 |
| Two round trips | 661 | 346 to 507 | 443 to 555 | 13.3 | 0 |
| One | 470 | 305 | 405 to 459 | 11.3 | 143 |
| Half of one, and at least 32 kB | 414 | 279 to 294 | 309 to 433 | 10.9 | 106 |

**Why it was reverted.** The last row meets the aim, but for only 4 s. Then traffic between the clients and other sites' replicas rises to 3 Mbit/s at the mean site. By our reading the tenant's library takes its overdue calls elsewhere, over the
same uplink and outside any budget, as in step 5 of [bug 505](bugs/505-thin-links-and-spikes.md). And the tenant gets a third of what detours carried for it. A site with one legitimate heavy writer would have appends refused that
are answered today. We had no time to play the whole simulator with it.

## What is left

- First keep a client at home while its replica answers and says that its *uplink* is the limit. That is also what `thin-outbound` needs, where the p99 is still 10.7 s.
- Then let a heavy writer use detours only while the helpers' uplinks have idle capacity. That would keep most of its rate.
- **Loss that begins on wires that are 60 to 75% full** did not give the waits of 1 to 2 s that had been reported. We played 3,000 appends a second, with 2% loss from one moment on ten long links, on one seed.
  The worst second's p99 was 402, 604 and 798 ms at 60, 68 and 75%, against 330 to 510 before the loss. Second copies stayed under 0.4 Mbit/s. Error correction took 2 to 3 s to rise, since a rationed link does not leap.
