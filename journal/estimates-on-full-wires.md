# What the estimates misread on full wires

**Problem.** With [one supplier for each batch](one-supplier.md), wires that were 80% full answered every append, but with a p99 of 1,840 ms and no fault at all. Spikes on wires that were half full gave 8,810.
We printed every estimate ten times a second. All figures are from the simulator's player, one run each unless said.

## At 80%, with no fault

Only 6% of the wire is left, so a backlog of one second takes 15 s to drain, and any waste at the start shows for most of a run.

| change, each on top of those before | p99 in ms | what we saw |
|---|--:|---|
| none | 1,840 | |
| A busy link assumes no loss at its start, hedges get 0.5%, and reports around spikes are ignored | 1,466 | A new link sent 11% of repairs for four seconds. |
| While most links are full, waits under 240 ms do not change the hedging order | 702 | The first proposer moved about once a second, and some handovers split a slot. |
| The uplink's queue includes what receivers hide, its rate has a plateau, and detours start later | 407 | The uplink's rate swung between 35 and 55 Mbit/s, on a wire of 44. |

Alone, on top of the third row, those last three gave 597, 923 and 594. With the true rate in place of the uplink's estimate it was 479, and 419 without any detour. So what is left is the queueing of a Poisson load at 93%, and no estimate will remove it.

- **Detours later** first meant a wait of 90 ms, not 30. That is nearly admission's limit, so a site that had taken over a neighbour's clients hardly ever got one: 1,062 ms with a pause at 65%. A longer *time*, and only while most links are full, gave 595.
- **A plateau that cut to 97%** never drained its queue, since the base delay creeps up. A saturated uplink kept 60 ms standing. It cuts to 90% like any other.
- The uplink's first sample covered all the time since the start, and hid the load for a second. It is dropped, and a busy uplink is not probed again.
- Beside another flow's queue, the uplink and its links paid for that queue by turns, and a lane of 60% fell 3.4 s behind. The uplink now keeps the blame while the queue stands.

## Under spikes

- A burst that the downlink dropped was taken for 25 to 40% of random loss, and error correction then filled the wire. Resending made it worse, as one long gap falls into many short ones. Gaps within a long run no longer count, and a busy link wants eight.
  Never raising error correction at once on a busy link cost 548 ms against 445 under real loss of 30%.
- The report that spanned a spike's start cut a link of 8 Mbit/s to 1. Such reports are ignored, and so are those for 150 ms after its end. With 300 ms too few were left, and three seeds of four left appends unanswered.
- On full links, replicas no longer hedge because the first proposer's lane has a gap, and as equals they name only what a majority holds. With three sites and five seeds, the median p99 was 6,059 ms with neither, 4,887 and 5,828 with each, and 4,907 with both.
  That is within the noise, but with neither one seed stalled. Naming only such batches in every slot gave 5,087, and costs a trip.

## On very thin links

A packet takes 60 ms at 0.2 Mbit/s, and any step over 25 ms was taken for a new path, so the queue stayed unseen. Of 622 appends that needed such links, 243 went unanswered at first, 78 with one supplier, 31 with that queue seen, and none once control messages were held to a quarter of the link.

- **Counting any leap that follows another** saw queues of 200 ms after each spike: a median p99 of 7,094 ms over five seeds, against 4,177 without it. A leap now counts only if the bytes since the last one show a wire that thin.
- **A quarter for control messages on every link** shed a quarter of the statuses at 2 Mbit/s. It applies at 1 Mbit/s and below.
