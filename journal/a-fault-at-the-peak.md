# A fault at the peak

**The problem.** At 50,000 appends a second, three replicas' deaths and their return each cost waits of seconds. And a replica that was wiped at the highest rate came back only when the load ended.
The aims were no second with a p99 over 1 s, and a wiped replica that is current within a minute, with two thirds of the load.

## Where the time went

`three-down-50k`: iad, sjc and lhr are down for 25 s. Each misses 1.24 million entries, of which 390 MB are still some key's latest. On three links of 1 Gbit/s those need 1.3 s, and a start and two round trips
about 1 s. So **the limit is about 2.5 s.** The limit for the waits is a handover and one commit among the far sites, about 0.9 s.

One run of the lab at `8bd321c7` on 16 cores, of which the load alone takes 13. It overstates every wait, since its p99 was 1.7 s before the fault.

| | started | copied | current | whole | why it was that late |
|---|--:|--:|--:|--:|---|
| sjc | 0.5 s | | 38.4 s | 39.7 s | Replaying gained little on the log until the load ended, after 35 s. |
| iad | 0.5 s | 18 s | 38.6 s | 39.6 s | The same |
| lhr | 0.6 s | 19 s | 40.1 s | 44.1 s | The same, and then a second copy |

| a returning replica's threads, in % of a core: running / waiting for one | `core` | `apply` | `wal-reader` | all |
|---|--:|--:|--:|--:|
| While it copies | 38 / 50 | 8 / 14 | | 100 |
| While it replays | 44 / 50 | 29 / 58 | 21 / 20 | 175 |
| A source meanwhile | 38 / 55 | 19 / 55 | | 145, of which 15 to 20 serve copies |

So the copy waited for its links, whose rates give way to a busy host's delays. And reading slots back cost two thirds as much as applying them.

The player has no processors to run short of. With an absence of 15 s, the three were current 4 s after their return, and the worst second then had a p99 of 970 ms. **But as they died, it had 2,863.**
fra takes the clients of iad and lhr, 21,000 appends a second, and the slowest 1% spent 663 ms in its admission and 850 ms being refused.

## What we changed, and what each gained

| cause | change | its own gain |
|---|---|---|
| After the handover, fra's commits took 340 ms through sin. Its window compared that with the 200 ms of its round trip, took the rest for a queue, and stayed at 4 MiB for 2 s. | The window counts the way through the present first proposer. | Player, with values of 8 KB, one seed: the worst second's p99 fell from 2,617 to 838 ms. In `three-down-50k` it is 994. |
| [A replica never began to spill](bugs/603-catch-up-passes-the-disk-bound.md) if four checkpoints held more than its history. | One limit, before the first range and after | Player: copies that lasted as long as the load end in 3 to 7 s. |
| [No round counted](bugs/518-a-catch-up-waits-for-a-hung-store.md) that outlasted the source's log, which is 5 s at the highest rate. | A round counts while its head can be read. | Shown by a test of the store, and not timed |
| [Peers that refuse were asked first.](bugs/2602-a-catch-up-keeps-asking-peers-that-refuse.md) | A refusal is remembered. | A model: from 2.6 times the time with one good source alone to under 1.25 |
| An empty replica was sent every lane, and dropped all but the first 96 MiB. | It declines them. | 85 MB/s less on its links in `wipe-sat`. Its first copy was not timed apart. |
| To read one range back, the WAL read, checked and copied each segment that had any of its records. | It reads the frames in pieces, and checks only those wanted. | Not timed apart |
| [Two requests brought each batch twice](bugs/4320-two-requests-brought-each-batch-twice.md), and [small ranges were read too late](bugs/502-a-majority-of-laggers.md). | | Player: over 30 s, then 25, then 20, where the link needs 16 |

## Afterwards

These are single runs on the same 16 cores, and not alternated. They include the same hour's work on applying, links, admission and clients, and the first `three-down-50k` met a host that withheld
28 core-seconds, against 1.3. So they show where we stand, and not what these changes gained. They lack the last part of the fix for 603, and both have a change that is not in this release, which is under the next heading but one.

| `three-down-50k`, 75 s | before | after |
|---|--:|--:|
| p99 of the run, ms | 8,813 | 776 |
| The worst p99 of a quarter of a second as they die | 3,931 | 931 |
| … as they return | 13,323 | **1,416** |
| … later, around one replica's last copy | 14,983 | **5,255** |

| | copied | current | whole | why it was that late |
|---|--:|--:|--:|---|
| sjc | 8 s | 10.2 s | 27.5 s | Its copy ran at 52 MB/s. Replaying took 1.6 s. |
| lhr | 10 s | 10.9 s | 33.5 s | The same, at 55 MB/s |
| iad | 7 s | 21.0 s | 36.8 s | It could not go on from its first copy, and made seven more. The last part of 603 would explain that, but we did not trace it. |

iad's threads ran for 117% of a core during its copies (`core` 37, `apply` 23), and each waited about as long for one. `wal-reader` is no longer among its six busiest.

| `wipe-sat` | before | after |
|---|--:|--:|
| The wiped replica serves after | Only when the load has ended | **36 s**: copies of 11.9 and 9.4 s, and 14 s of replaying |
| Appends a second meanwhile, against 123,000 to 151,000 before the fault | | 112,000 to 137,000 |
| The paused one serves after | Only when the load has ended | **38 s, which was the load's end** |

The last run was stopped without the lab's verdict. `2602-swap-50k` at 0.4 of its load and a retention of 500 MB answered every append, in 798 ms at most, and kept every promise.

## What still stands in the way

- **A second's p99 is still over 1 s as the three return,** by up to five times. It is worst at a replica that needs many copies. Declining the lanes ends only after three copies that were no shorter.
- **A copy beside the lanes on full processors.** The senders' estimates collapse, and the copy gets its sixteenth: 2 to 15 MB/s in one run, against 80 while the lanes were declined. It then outlasts what the WAL may
  keep. A larger share would take from the lanes on links that are really full, and we did not try one.
- **A copy can end in the gap before the kept slots,** and the next must then fetch all that has changed meanwhile. We saw that throw away 1 GB of spilled slots. Commit `abf2c1b4` moves the head as soon as
  the gap's end is known. The store's tests and 300 seeds pass with it, but we neither ran the player's suite nor measured its own gain, so it is left out.
- Nothing here was measured on a quiet machine with 32 cores.

## Wrong guesses

- We took the slow copy on a busy host for the receiver's grants. They stood at 350 MB/s throughout. It is the senders' estimates of their links that collapse, from 100 MB/s to under 1 and back, since the
  lab's links are late when its cores are full.
- An earlier record put the endless copies down to the limit on the WAL, by arithmetic. One line a second of the lagger's slots showed that the WAL had never been used.

