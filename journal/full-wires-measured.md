# Full wires: every aim, and what was reached

These figures are the player's at `0276e646`, in virtual time. *Before* is `a70d0df7`, ahead of [the toll and the prediction](tolls-and-predictions.md). Waits are the p99 in ms, one figure for each seed.
The machine was too busy to play every row on both commits, and a blank means not played.

The sweep has seven sites and 5,000 appends a second for 32 s. Its percentage is the values' share of each site's uplink and downlink. Its pause and its cut last 3 s, and its nine spikes 0.4 s each.

| | aim | before | now | |
|---|---|---|---|---|
| `shared-uplink` | 450, in the lab | about 800 | 486, and none unanswered | **missed** |
| 80%, no fault | 400 | 393, 441, 389 | 381, 397, 373 | met |
| 80%, a pause | 1,500 | 823, 801 | 1,225, 899, 1,000 | met, but slower |
| 80%, a cut | 1,500 | 1,627, 1,479, 1,642 | 1,832, 2,160, 2,118 | **missed, and slower** |
| 65%, no fault | 450 | 307, 307, 310 | 314 | met |
| 65%, a pause | 450 | | 433, 468 | **missed** |
| 65%, a cut | 450 | | 423 | met |
| Unanswered in all of those | none | none | none | met |
| 50%, spikes | none unanswered | none, and 4,812 | none, and 3,445, 2,808, 3,254 | met |
| Beyond capacity: the useful share | 75% | | 89%, with only the excess refused | met |
| And 5 s after the load drops | normal | | 286 | met |
| Second copies on a full wire | 5% | | 0.5 to 2.4%, in the tests that assert it | met |
| Four cases that used to stall: a backlog, spikes, very thin links, a thin uplink | every promise | kept; 9,704, 2,902, 2,121, 500 | kept; 10,899, 4,630, 2,884, 527 | met |
| Worlds 88045 and 88050, and deep reordering | every promise | | kept | met |
| Fresh worlds with `--site-caps`: broken promises | none of 60 | none of 12 others | 1 of 24: 6200017, from 6200000 on | **missed** |
| Their p99 stretch: median and worst | 2.5 and 8 | 2.68 and 11.2, on those 12 | 2.50 and 18.2, with 3 over 8 | **missed** |
| `weather` for 40 s: subscribers | 1,000 | 345 | 345 | met |
| `weather` for 40 s, and `lossy` for 20 s | no slower | 289, 274 | 289, 275 | within 1% |
| Constants in `flow` and `strategy` | far fewer | 156 and 67 | 157 and 66 | **missed** |

The stalling cases vary by more between seeds than between these commits. With three more seeds on nearly the same code, the one with spikes took 3.3 to 3.8 s against 3.7 to 8.2 before, and the backlog 9.8 to 11.2 s against 9.8 to 10.6.
`overload` kept every promise, with 68,939 of 674,871 appends unanswered, since its load is beyond its links. Neither it nor `split` was played on the code before. `split` kept every promise, with 0 of 145,494 appends unanswered and a p99 of 465.

## The misses

**`shared-uplink`.** Distance alone gives a p99 of 295 ms, and about 400 for the appends that a handover holds up. Two things are left. A subscriber that fails over opens its window until the neighbour's uplink has a queue of 90 ms, and the
answers to that site's clients wait in it or are dropped. And a replica that wakes from a pause first sends the appends that lay in its sockets, so its first second takes 700 to 800 ms.
A floor under the lane's rate and a gentler slow start gained nothing. The design that should work is not built: subscribers would draw their bytes from the uplink's scheduler.
Subscribers wait 6 s there, since one needs 41 Mbit/s and no uplink has over 26 to spare.

The lab had 1,301, 1,614 and 693 ms on the code before, where the player had about 800. **We did not find why.** In the player, a pause that splits a slot stops all sites for half a second, which could give two such groups of runs.

**A cut at 80%.** The lanes take 93% of every wire, so a backlog of 3 s needs 40 s of its own site's spare uplink, or 6 s of all downlinks. The floor is an ordinary wait for fresh appends, but only if the backlog may run out of time.
We count a refusal as worse, so [the backlog gets a share](promoted-calls.md), and that site's fresh appends wait. Detours for it ran 1,245 ms in one seed, but cost the throughput that spikes need.
That is also why the case with a backlog takes 10 s: its faults last 11, and first in, first out, nobody can wait much less.

**A pause at 65%** misses by 18 ms in one seed of two. The handover alone takes about 400.

**The worlds.** In the twelve that we traced, the slowest 1% had three sources:

- *The first second of a site that returns.* It is not the first proposer, gets its outcomes through a peer, and has a full downlink. Distance alone then gives a stretch of about 2.
- *Clients that fail over.* Their TCP starts slowly, and under 0.5% of loss stays slow, so calls took 0.4 to 1.3 s to reach the next replica. No rule of the replicas can help. Calls over QUIC would, and are not built.
- *Several sites that return at once.* Every lane's backlog overflows their downlinks, and the links' estimates fall to a fifth for seconds. This was the worst of the twelve. Ending the claims sooner helped, but broke another case.

**Controllers.** Of the twelve at release 0.1.0, the policer and the two separate spare rates are gone, and copies no longer have a window of their own. Three timers with state have gone too.
Nearly every other rule that we [took out](tolls-and-predictions.md#what-could-not-be-deleted) failed a test or cost time.

## What is still broken

**World 6200017** answered every append, but one stale read at bog had no answer in 20 s. That site was paused and then cut off for 8 s, while three other replicas were copying the state.
The log takes half of each downlink there, and four replicas went on copying for 24 to 39 s. We have not traced the read, nor played this world on the code before. Only 24 of the 60 worlds were played.

**`thin-link`.** When all six links of a site fall to 2 Mbit/s under a lane of 6, the p99 is 8 s, where [it once was](around-thin-links.md) 0.8. Every append is answered, but some stale reads at that site are not, which breaks Progress. That run was of a near-final variant. For the first 20 s, the code before also has a p99 of 8 s.
The links learn their rates only after 0.7 to 1.7 s, since the reports are lost too. Each then resends all that it lost, oldest first, so six links carry the same batches for seconds.
The cure would take those batches back from the links, and route them afresh, a sixth on each. It is not built. An excerpt of one drawn world with such a fault had a stretch of over 20.

**Random delay of up to 250 ms on every packet** stalled real replicas in three runs of five. The player cannot delay packets in that way, and we have not traced it.
