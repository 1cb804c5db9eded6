# T1, T2: The simulator and the lab could not find a replica that stays behind

**How it showed.** Stalls that take a lagging or rejoined replica were found on real processes, and by no seed or world. Some of the seeds' checks had been eased after they failed.

**What is drawn and checked now.**

- [Long seeds](../../testing/sim/README.md#long-runs), in which laggers are needed under load. Their copies are held still while the majority must commit, so the check needs no time limit.
- Worlds with `--calm` and `--shifts`, which last minutes. The lab and the player [call the roll](../../testing/lab/REPORTS.md#promises) before the load ends, and owe reads an answer.
- The lab's summary and tables count the appends that were due without a majority, and the summary says how many of those got no answer.

**The excuses.**

| excuse | now | why |
|---|---|---|
| A star or chain became a mesh while two memberships mattered | Only if a stranger would have to relay | Without any excuse, a chain whose middle had been removed stuck. That majority is not connected. |
| With tiny replies the load was one request a round trip | Stays; `--full-load` lifts it | Without it, a copy of 33 kB/s chased a load of 200 kB/s. At five small requests, 1 seed of 3,000 failed: each round of its copy outlasted a history of 2 KiB. Both are [stated limits](../../docs/architecture.md#catch-up-and-backfill). |
| A bare majority need not delete if one of it lacks room | Only after deletes have stood still for 15 s | That is [a known issue](f8-a-small-disk-that-is-needed.md), which the wider draws of disks can meet. The old draws did not need it. |
| "Too old" was not checked after a refusal | Gone | Each attempt is now judged from its own start. |
| Discarded entries were not checked once any store had been lost | A lost store counts only for what it once had | |
| Retention was checked only at the end of a run with a twin | Unchecked only while the twin's disks are in place | |
| A twin's disk needed a witness, and a majority without the replica that was away | Only as a snapshot | Copied files need neither. |
| A twin's snapshot may put a whole disk in doubt | Stays | It is [a witness's word](l2-forgotten-accuser.md). Without the excuse, three of the first fifty twins failed. |
| A message may conflict with a twin's disk that has not been verified | Stays | The disk does hold other decisions. One of those fifty failed. |
| A snapshot hears only its witnesses | Stays | That case has [no cure](snapshot-of-a-volume.md). |
| A discard may count on a store that has just been lost, and a lost disk needs only one that is ahead | Stays | No replica can know of a loss at once, and the other is [the cure of a deadlock](f3-two-old-stores.md). |
| Holes after a majority of unfilled disks or a removal as dead; a joiner that copies again; no alert of a fork while packets repeat | Stay | The first two are stated limits. The others are rare, and too few seeds were run to show that they hide nothing. |

**What the long seeds showed.**

- A replica whose store alone was emptied says that it votes, but stops once it holds `history_bytes` of batches, until its copy ends. It is a lost disk, so the seeds wait for that copy before they need it.
- [A lagger that hears only laggers stalls a star or a chain](chain-of-laggers.md).
- In one of 260, a single catch-up had not ended after 30 s, with 30% loss, tiny replies and two misbehaving peers. It may be [a source that trickles](m16-trickling-source.md), and is not traced.
  It has not come back in 200 fresh long seeds, nor in 112 more that were picked for that loss, tiny replies and five or seven replicas.

## What the long seeds notice

Fixes were taken out again, and seeds from 6,500 on were run.

| taken out | noticed? |
|---|---|
| [M1](m1-rejoined-replica-gave-no-credit.md), [M2](m2-copying-replica-gave-no-credit.md) and [the shelves](m3-copying-voter.md), all at once | **No**, in 460 seeds. |
| The shelves, with the 384 MiB that a copying voter may hold cut down to `history_bytes` | Yes, by the first seed: "stuck before a majority commits while its laggers copy". |

So they notice a copying voter that stops voting, but only their own tests guard those three fixes. By reading, no seed writes 384 MiB, and the disks of the long seeds have no size, so credit never runs out.
M1 also ends by itself once the new process has run as long as the old one had, which in a seed is within its patience.

Since then a majority must also renew its credit while its laggers copy, and the first processes of a long seed begin with a day on their clocks. Seeds 6,500 to 6,509, which the test command runs, then failed with M2 taken out,
and one of them with M1's order of reports taken out. Which one depends on the histories, since it takes a wiped founder whose generation comes twice. No seed notices M3 itself yet.
