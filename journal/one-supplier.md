# One supplier for each batch

**Problem.** Once the log took half of a site's bandwidth, a short fault could leave the cluster refusing appends for as long as the load lasted.
Three rounds of single patches each let a sibling through. We had supposed that the estimates were too low, and the wires idle.

**How we knew.** We counted [what each byte carried](../docs/architecture.md#flow-control). A stuck wire was about 5% idle, and 17 to 55% of it was batches that the receiver already had.
A full wire makes a batch late. Lateness started a relay, an expired request, a request to everyone, a push by the first proposer or a rewind by the owner, and none knew of the others.
A link resent nothing once over 100 ms of it was missing, so it handed exactly the large losses to those timers.

**Decision.** A timer may move work to another peer, but may add work only from a budget. [Flow control](../docs/architecture.md#flow-control) describes the four rules:
one supplier, resending on proof, one budget for hedges, and overhead as a share.

All figures are from the simulator's player. *80%* means seven sites and 5,000 appends of 1 KiB a second for 32 s, on wires of which the values take 80%.
The variants are in the commit "Try one supplier for each batch beside its rivals", chosen by environment variables. Near the limit, one seed can decide a run.

## What it gave

*After* is `2e97685a`. It shows the p99 wait in milliseconds for each seed that we ran, and no append was unanswered unless it says so. *Before* is one seed.

| case | before | after | we wanted |
|---|---|---|---|
| 80%, no fault | 39,230 unanswered | 455, 667, 471 | 400 |
| 80%, a pause | 45,978 unanswered | 849, 1,540, 878 | 1,500 |
| 80%, a cut | 41,475 unanswered | 1,268, 1,999, 1,673 | 1,500 |
| 65%, a pause | 650 | 591 | 450 |
| 65%, a cut | 1,500 | 631 | 450 |
| 65%, random loss | 1,687 unanswered | 394 | |
| 50%, spikes | 34,143 unanswered | 5,797 | |
| 80%, spikes | | **21,159 unanswered, and Progress broken** | |
| 90%, no fault | 43,174 unanswered | 2,279 unanswered | |

Second copies took at most about 2% of these wires. [M11](bugs/m11-backlog-refused.md) is still open.
Worlds 1000101 to 1000105, which we had not played before, kept every promise. Their p99 went from 488, 418, 310, 319 and 1,638 to 659, 393, 320, 307 and 1,638.
In the lab, three alternating runs of `shared-uplink` gave a p99 of 696, 707 and 851 at `499bc41`, and 603, 733 and 563 after. We wanted 450.

**Each rule alone**, at 80% with no fault and one seed. These are the variants' commit with the other three rules switched off, so each keeps that commit's [changes to the estimates](estimates-on-full-wires.md).

| rule | p99 | unanswered | second copies |
|---|---|---|---|
| one supplier | 11,214 | 619 | 8% |
| resending on proof | 12,163 | 1,504 | 8% |
| one budget | 642 | 0 | under 1% |
| overhead as a share | 1,283 | 0 | 3% |
| all four | 421 | 0 | under 1% |

It is no simpler. `flow` went from 155 constants to 173, and `strategy` from 44 to 58. The budget and the plateau are new controllers.

## How it is built, and what else we weighed

- **Who knows that a batch is in flight?** The link knows packets, and the supplier batches. Tagging each packet with its batches would have taught `flow` what a lane is. Instead they exchange two times:
  the link says when it took its oldest unacknowledged packet, and the supplier when it gave the link the oldest batch that is still needed.
  A lost packet from before the second time is withdrawn. This cures an earlier prototype, whose links sent megabytes of stale packets after a cut.
- **Orders in every heartbeat**, in place of requests, would have needed no deadlines. But 128 gaps in each of six lanes do not fit a thin link's heartbeat. Requests stay, and repeating one is free, since a peer skips what it has in flight.
- **Paying when a duplicate arrives**, as that prototype did, lets a spike start every hedge before the first is paid for, and lets a faulty peer drain the budget. We pay on asking, at the lane's mean size of batch.
- **A budget of 2%** was always spent. At 80% that is a third of the room that is left, so it is 0.5%.

**Deleted:** the owner's rewind after a cut, its repair through one peer for all, the relays' own cursor, the timer that asked everyone, and the link's limits on the age, the amount and the outages that it resends.
The unit tests of the rewind and of that timer went with them. `flow`'s `resending` tests and `strategy`'s `full_wires` tests took their place.

## What failed

- **Deleting the unasked relay of a lost owner's lane.** After three sites were cut off, the worst wait on roomy links went from 715 to 1,343 ms. It is back, but only for a receiver with idle links and budget, and only if both ends hear a majority.
  Without that last condition a spike, in which all suspect all, put 5.3% of second copies on wires that were half full.
- **Deleting the request to everyone, with nothing in its place.** Four replicas that restart beside three thin ones asked those in turn: the median of 13 seeds went from 2,345 to 2,702 ms.
  Now a request that has failed goes to all holders, for 16 batches, if the budget pays. That gives 2,342.
- **Deleting the first proposer's push of thin lanes.** Beside an owner with 3 Mbit/s, the others' worst wait went from 243 to 318 ms. It is back as a hedge, for a receiver with idle links and budget: 245 ms.
- **Deleting the rewind** made a returning owner reach its near peers 280 ms before its far ones, and the slots that named its lane held those up: 383 ms against 279. Its lane is now named only as far as a majority holds it, for half a second.
- **One copy of each resent packet on a link without idle capacity.** Under 30% loss each round trip then mends only 70% of what is left. The p99 of one such fault was 1,828 ms, against 391 before, 548 with two copies and 551 with five.
- **Counting on the windows and deadlines of requests to go.** They split a catch-up among the peers, and nothing else does. So the code has grown.
