# 922: At a high rate, a slow disk made a replica deaf

**Fixed.** **Found in** [the slowest 1% of `weather-50k`](../bursts-and-split-slots.md), of which 44 to 68% fell in the first 14 s of its slow disk. That replica stopped serving and began again every second or two, and its site waited up to 2 s.

**Why the player had not shown it.** It charges a group of the WAL one sync. A group of over 16 MiB begins a segment, and takes four in a row: the file, the folder, the old segment and the anchor. With `delay_ms = 1200` the player shows the same.

**Causes.**

1. One group is being synced while the next gathers. At 1.2 s each and 58 MB/s that is 133 MiB. Beyond 96 MiB a replica took its disk for hung, and dropped all its peers' messages, heartbeats and outcomes included.
2. The store then runs out of room, and waits for a checkpoint. Peers' outcomes answer only the commands that it has not been given, and it was given 16 MiB, which is 0.3 s of appends.

| option | verdict |
|---|---|
| Drop only batches | They would be fetched again, and dropped again. Not built. |
| **Allow 192 MiB** | Chosen. The records are the batches that are held anyway, but a group is copied while it is written. |
| Keep tickets until the store has applied them | It ends the second cause wholly, and changes the lane's accounts. Not built. |
| Give the store 4 MiB at a time | That would slow every replay. Not built. |
| **Give 1 MiB to a store that has stood still for 25 ms** | Chosen. |

Three replicas in the player at 58 MB/s, with the slow one's own clients, who stay with it:

| | p50, ms | p99 | over 250 ms |
|---|--:|--:|---|
| Before | 471 | 2,004 | most |
| 192 MiB | 131 | 2,897 | those of 0.3 s |
| Both | | | under 2% |

**Test.** `a_replica_whose_syncs_take_300_ms_keeps_answering_at_the_bytes_of_50_000_appends_a_second`. Its first form allowed no late append at all, and failed in the first two rows. It now allows the few of those 25 ms.

Those few were [1012](1012-the-longest-wait-at-peak.md), whose fix has replaced the second one here.

**The rest, fixed later.** With syncs of over 0.4 s at this rate, the replica still went deaf by turns, and an append waited for 4.3 s. So we built the first option after all. With 184 MiB unsynced a replica takes no batches of its peers, and asks for none,
so none is fetched in vain. It hears everything else, and its own lane may use the next 32 MiB. It then lags, and answers its clients with its peers' outcomes. Only at 216 MiB does it go deaf.

**What it costs.** Up to 24 MiB more wait for a disk that hangs. Such a replica refuses linearizable reads while it lags.

**Test.** `a_replica_whose_syncs_take_700_ms_keeps_answering_too` was expected to fail, and now passes with its bound of 500 ms. A majority of slow disks is [4300](4300-a-majority-of-slow-disks.md).
