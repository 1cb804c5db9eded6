# A cheaper apply

**The problem.** Applying an append of 1 KiB took 4.6 µs, of a budget of 7 for all that a replica does. And another writer's p99 should hardly move while 100,000 keys a second are loaded.

A profile was flat, and mostly cache misses: the cache of latest versions 12%, the pages of request IDs 13%, comparing keys and names 8%, B-trees of dirty rows and ages 11%, and the memtable 7%.
Touching the payload, which is hashed twice, copied and checksummed, was 13%.

## What each change gained

`crates/disk/store/examples/measure.rs`, in CPU time for each write, on a busy machine (load 70 to 150 on 32 cores). The builds ran side by side, three times. Four copies of one build differed by up to 8%.
*Large* is single overwrites of 1 KiB among 100,000 keys, and *small* is 3 million new keys in batches of ten.

| | large, µs | small, µs |
|---|--:|--:|
| Before | 4.9, 5.6, 6.2 | 2.1, 2.1, 1.9 |
| Dirty rows in a hash set, and `foldhash` for the memtable | 4.8, 5.0, 5.2 | 1.8, 1.9, 1.8 |
| And prefetching | 4.1, 4.7, 4.8 | 1.7, 1.8, 1.8 |

**Prefetching** needs no unsafe code. The machine decodes about 32 keys ahead, and the store reads one word of each key's cache entry or filter in a short loop, so that the misses overlap.
The cache's share fell from 12% to 3%. We expected as much for the filters of new keys, and at this size it is within the noise.

## Stalls

At 100,000 new keys a second, slots that took over 3 ms filled 2% of the time, which is just what a p99 sees. We blamed the checkpoint, which copied a second's entries and freed the old memtable under the lock.
It now does both in short steps, and **the figure did not move**. Printing each stall beside its CPU time showed why: four in five were the applying thread's own work, as each new memtable doubled its table.

| in three runs of 15 s | time in stalls | stalls that were waits for the lock, of about 45 |
|---|--:|--:|
| Before | 1.9 to 2.4% | 9 |
| A checkpoint in short steps | 2.1 to 3.0% | 2 |
| And the memtable's table used again | 0.5 to 1.2%; under 0.3% in the last half | |

The first two memtables after a start still grow, which stalled a slot for up to 59 ms.

## The table of request IDs

[On separate machines](rate-on-separate-machines.md) the applying thread was the limit for small appends, and the table of request IDs was a quarter of its profile.
Each request searched a B-tree of pages twice, moved its client and its page in two more, and hashed two rows into the dirty set.

| option | verdict |
|---|---|
| Keep each client's pages in the client | A B-tree node for each of 100,000 idle clients takes 1 KiB, and a sorted vector lets one client cause long moves. |
| Intrusive lists for the order of eviction | They need unsafe code or a slab, and must be sorted on loading. |
| **Find pages by hash, and move an item in the eviction order only when it comes up for eviction** | Chosen. Rows and evictions are unchanged. The first eviction of a client after a long time may reorder the whole list at once. |

A row that was written since the last checkpoint is also no longer marked again.
