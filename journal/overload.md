# Floods, large values and overload, with real processes

**The problem.** [Full links](full-links.md) was worked out on a virtual clock, with clients that neither retry nor move. In the
lab, one writer of 1 MiB values raised the others' p99 from 272 to 366 ms and a flood to 375, and `overload` never recovered:
half a minute after the load had dropped, waits were still seconds long. We had blamed clients' retries. They were one cause
of several, and each showed only once the one before was gone. Every figure is one run, on twelve cores of a shared machine.

## One heavy writer

| | `large-values`, p99 | `flood`, p99 | the flood's throughput |
|---|---|---|---|
| One pace for all, which starts at the first sign | 366 | 375 | 4 to 13 MB/s |
| **A second pace, always in force, for what a writer has beyond 64 KiB** | 271 to 275 | 279 to 288 | 12 to 19 MB/s |

A sign of a full link takes a round trip, and three large values overflow its queue in 10 ms. So any pace that waits for a sign
comes too late, and is then cut too deep. Two more changes are in the second row:

- **The flood drew the first proposer to its site**, since the order weighs sites by their commands, and it had three in four
  of them. Ashburn's median went from 100 to 245 ms. Only a writer's first 64 KiB in flight now count.
- **A flood that was refused moved on** to the next replica, across the link that it had just filled. It now stays.

The price is paid by one writer's burst on a fat link. Starting at 12.5 MB/s and doubling each second, we refused 27,000 of a
burst of 50,000 a second that the model's link could carry, and an older test said so. The pace now starts at 16 MB/s, triples,
and queues the burst until there is a sign.

Considered, and not built: cutting large values into fragments that small appends pass. It would save the flooded site's own
writers up to 42 ms, but half-assembled values would have to live in checkpoints, and it needs the same pace anyway.

## Everyone at once

`overload` offers twice what 20 Mbit/s links carry for 15 s. After the drop:

| each row adds to the one before | from 2 s after the load drops |
|---|---|
| A refused append is marked, and takes only spare room | p99 of 2 to 12 s, and getting worse |
| Clients bear with a replica that has refused them | 2 to 16 s: those never refused still left, subscribers among them |
| Instead, the replica says `overloaded` in every pulse | 3 to 15 s: the pace stuck above the links' speed |
| A speed is proven only if no pace held it; and the pace yields 30% while a peer is behind | normal for a second, then 1.4 to 16 s at one site |
| **No relays while the pace is in force** | **p99 of 298 to 347 ms in each second, and 461 in one** |

**Clients that leave make it permanent.** A site's clients, or one subscriber of the whole log, fill the link to the neighbour
that they fled to. Their own replica then loses batches and stays behind, so they stay away.

**So do relays.** We had stopped them on crowded links, but "crowded" meant a queue, and a good pace leaves none. A relay then
doubled a link that was 80% full, which made that link's lane trail and ask for a relay of its own, round and round the replica
with the longest links. A trace of each link's queue showed it at once; we had tried the laggard's share first, on a guess.

While the backlog drains, waits are 30 to 45 ms above the usual 272. A load that doubles at a stroke still overflows the links
before any sign can return, which stalls commits for up to a second and a half.

## Processor time at tenfold

On a machine with 32 virtual cores `tenfold` uses 20 to 22 of them, a third for the lab. No function takes more than 3%.

| | |
|---|---|
| Trimming asks the index about each hot key once | from 8.4% of the samples to 6.4% |
| Link-time optimisation, in one unit | 6% less in the replicas (32.5 and 33.4 s against 34.7 and 35.3), for a slower build |

## Two mistakes of ours

- We dropped the laggard's share after one good run without it, and held clients through a lapse of only 3 s. In the next two runs
  one replica fell behind at the onset and never came back. With the share restored and 10 s, both further runs recovered.
- Large values were not charged to the pace for all, yet counted towards the lane that it allowed. Once links had dropped, one
  large value in flight stopped every light writer, and the pace, never spent, never grew. The [audit](../audit) saw it last 40 s
  after a flood. Our model had never combined dropping links with large values; now it does.
- At 100,000 appends a second, well past capacity, the lab reported a broken promise of progress. The table of request IDs then
  lasts 14 s, less than a client's patience. So an append that had only ever been refused ended as "too old to check; read the log",
  though the client knew that it was not written. It now says so. No test had run long enough past capacity to fill that table.

## On a quiet machine

Played alternately against the commit before all this, three times each ([figures](runs-up-to-0.2.0.md#fairness-and-overload)),
`overload` and `large-values` gained as above. **`flood` did not**: the old code gave 272 to 274 there. Its 375 above came from a busy
machine, and already had the marked retries, which let a flood's backlog flow on after it ends.

What became of the appends that were refused is a story of its own: see [backlog.md](backlog.md).
