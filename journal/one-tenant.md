# One tenant over its site's uplink

The first attempt was reverted. [The second](#the-second-attempt-which-is-kept) is kept, and removes about two fifths of the harm.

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

## The second attempt, which is kept

This time we also played writers that detours *can* carry, and asked that they lose nothing. They harm the others too. All figures are the others' p99 in ms, from single runs of 12 s in the player, which differ by about 50 ms
after any small change. The *flood* is `scenarios/strain/one-tenant.toml` with the tenant from second 2, and the *heavy writer* is `heavy-writer.toml`, at 12 Mbit/s. Without either, the p99 is 279. The switches are in `7be139e2` to `6bd29b4e`.

The traces showed three causes.

1. **The first proposer did most of the helping.** It gets every batch directly, so it was the favourite helper, for up to five peers. Every opening then waited behind those copies.
2. **It sent the lane once more** to each peer that lagged, by [the rule for thin lanes](around-thin-links.md#later-the-proposer-sends-what-it-names). Second copies took 2 to 5 Mbit/s at the mean site.
3. **The writer kept its lane's full wait of 100 ms**, so its site's light writers queued too.

| design | flood | its Mbit/s | heavy writer | is that one carried? |
|---|--:|--:|--:|---|
| As it was | 728 | 10.3 | 553 | yes |
| Detours only within a helper's idle capacity, and clients stay at home | 586 | 6.5 | 423 | no |
| A writer with over a round trip under way gets only the spare rate, and clients stay at home | **289** | 4.2 | **276** | no: half |
| The same, but it may keep the lane waiting for 15 ms, and no second copies | 293 | 5.7 | | |
| … for 25 ms | 342 | 8.5 | | |
| … for 40 ms | 542 | 10.0 | 357 | yes |
| … and the first proposer never helps | 329 | 8.9 | 294 | no |
| … and it helps last, at a price of 60 to 200 ms | 385 to 557 | 9.0 to 9.9 | 286 to 548 | only in the slow runs |
| … and it saves one copy at most | 558 | 11.2 | 341 | yes |

**So the target can be met, and we chose not to.** The third and fourth rows meet it, by taking about half of the heavy writer's rate. That writer is one service, and today all its appends are answered within 0.7 s. We found nothing that tells it
from a flood: a writer with a backlog after a short cut looks the same, and would stay throttled for good. With three replicas the first proposer is the only helper, so a ban or a high price cost that writer a sixth of its rate there too.

**What is kept** is the last row, with the receivers' own hedges left on and without keeping clients at home. It is three small rules and one constant, and removes none.

- Unless one replica could pass the whole log to all its peers with idle capacity, the first proposer saves an uplink one copy at most, and sends no lane unasked.
- While the lane waits for over 40 ms, a writer that has most of it, and over a round trip's worth, is in the lower class.
- Up to that wait, such a writer's backlog may take detours too, if the peers have idle capacity.

| the others' p99 | before | the first rule alone | all three |
|---|--:|--:|--:|
| `one-tenant`, 30 s | 780 | 868 | 584 |
| … at the six other sites | 635 to 706 | 243 to 448 | 389 to 446 |
| … at its own | 956 | 1,086 | 905 |
| … the tenant's refused appends, of about 7,600 | 1,970 | 2,113 | 946 |
| `heavy-writer` | 553 | 413 | 389 |
| … for 30 s, with its site cut off for 2 s | 876 | 970 | 813 |
| 8 Mbit/s beside 1,000 small appends a second | 465 | | 306 |
| 21 Mbit/s among three replicas | 217 | | 222 |

WEATHER

**Wrong guesses.**

- *That helpers need a budget.* Their reported idle capacity ends at 80% of an estimate and follows a peak, so the budget left half of their room unused. The tenant's own site then waited for up to 2.2 s.
- *That clients must be kept at home.* A field in the heartbeat did that, and is needed for the rows near 290: once the other sites are healthy, the tenant's library moves there after 4 s. In a design like the kept one it gave 488
  against 527. That is not worth a change to the protocol and three libraries, which would also keep clients at a replica whose own network card is the limit.
- *That any writer with a round trip's worth is to blame.* `a_backlog_drains_through_spare_room_and_fresh_appends_do_not_queue_behind_it` failed: a writer with a fifth of the load fell into the lower class, got an equal share there with 20
  backlogs, and never came out. Hence "most of the lane". A writer with over 1 MiB under way could always fall into that trap, and still can.
- *That receivers should not hedge a full owner's lane.* It removes most of the remaining second copies, and moved no p99 beyond the noise.

## What is left

- A flood still doubles the p99, and triples its own site's. Its library takes late calls to other sites over the same uplink. A limit on a service's rate, set by the operator, would give the third row to those who want it.
- **Loss that begins on wires that are 60 to 75% full** did not give the waits of 1 to 2 s that had been reported. We played 3,000 appends a second, with 2% loss from one moment on ten long links, on one seed.
  The worst second's p99 was 402, 604 and 798 ms at 60, 68 and 75%, against 330 to 510 before the loss. Second copies stayed under 0.4 Mbit/s. Error correction took 2 to 3 s to rise, since a rationed link does not leap.
