# Around thin links

**The problem.** A replica sends its lane six times. When its links carry less than the lane, no peer gets all of it, though the six links together could carry it twice over.
Relays did not help. A receiver asked for one only after it had waited, asked for the whole lane, and the relay was no better supplied than it was.

## The options

| | |
|---|---|
| `direct` | The owner sends to each peer directly, at the pace of its best majority. The others ask their neighbours, later. |
| **kept** | The owner, which alone knows its links' waits at once, chooses a way for each batch: directly, or through a peer that passes it on. |
| Erasure-code each batch, and give each peer one part to pass on | Not built. It costs a hop for every batch, or a second mode with a switch. Routing whole batches comes to the same striping when all links are thin, and costs nothing when none is. |
| `all-hold` | As kept, but while a lane reaches its peers badly, a proposer names only what *every* responsive peer holds, and not only a majority. |

The rivals are in commit `352fd66`, chosen by the variable `RIVAL`.

In the simulator, one run each; the p99 in ms.

| | `narrow` | `thin-inbound` | `thin-link` | worlds 9101 to 9106: median and worst stretch |
|---|---|---|---|---|
| `direct` | 382 | 323 | 14,708, 2,831 unanswered | 2.23, 8.74 |
| `all-hold` | 500 | 316 | 877 | 2.55, 6.30 |
| **kept** | 500 | 316 | 812 | 2.41, 5.39 |

Without routes, `thin-link` breaks the promise of progress, and the worst world is much worse. **Routes have a price**: where all links are equally narrow, a detour only moves a batch from one full link to two,
and `narrow` and world 9101 (2.82 against 2.22) are better without them. `all-hold` spares the other sites about 10 ms on `thin-link`, but its worst wait is 8.5 s against 2.4.

## What failed, and wrong guesses

- **Comparing the two ways by their waits alone** kept a thin link's queue as long as the detour. A batch also delays all those behind it, so a long wait has a price of eight times its length.
- **A burst looked like a thin link**, and sent ordinary batches on detours. Only a wait that was there before the batch, and has lasted, counts.
- **Each peer asked for the same lost batches**, and six copies crossed six thin links. Such a repair now crosses one, and that peer passes it on.
- **Routing queued batches again** when the waits changed gained nothing, and was dropped before it was committed.
- **Telling peers the median wait of our links**, so that they would see a shared uplink, made `shared-uplink` worse. `6617434` undoes it.

## Later: the proposer sends what it names

A thin lane was named once a bare majority held it. Now and then that majority left out both of London and Frankfurt, and São Paulo then waited 330 ms for Singapore's vote, where it usually waits 205.
We throttled Sydney's links to eight rates around 3 Mbit/s, and counted the seconds, of 56, in which São Paulo's p99 was over 290 ms.

| option | slow seconds | |
|---|--:|---|
| As it was | 2 | |
| Keep distrusting the lane while its owner's links are full | 2 | Nothing changed. We had guessed that the distrust lapsed. |
| A replica asks at once for a batch that a majority holds | 3 of 28 | A fetch takes as long as the far vote. |
| Always wait for one more holder | none in six runs of a test | The thin site's own p99 went from 1.0 to 1.7 s. |
| Wait for one more holder for one round trip | 3 | |
| The same, for two round trips (`36187a5`) | 0 | We kept this at first. |
| **The proposer sends each batch that it names to the peers that do not have it yet** | **0 of 35** | No second was over 205 ms, and the thin site is no slower. |

Waiting for a holder passed its test, and was wrong. On 96 fresh worlds the code with it was 5% worse than before, and taking it out restored the three that we tried: world 55044 went from 3.27 to 2.27.
It slowed the very appends that make up most worlds' p99, those of a site that is thin or has just returned. One test had shown us one side of a trade-off.

Once the proposer sends the batches, it could name a thin lane at once, and save the thin site a trip. That took four worlds without site caps from 4.30, 3.24, 8.49 and 5.81 to 3.90, 2.90, 5.44 and 5.01.
But the proposer then sends five more copies of that lane, and `shared-uplink` collapsed. It would need to know that its uplink has that much room. The rival is `K=IM` in `6e20397`.
