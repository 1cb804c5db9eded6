# The store at scale

**The problem.** The target is 100 million small keys, loaded at 100,000 a second to the end, and 150,000 appends of 1 KiB a second while the log is trimmed.
The store managed about 20,000 keys a second beyond 3 million, stalled for 15 s at 50 million, and took 163 s to fill an empty replica with 2.4 GB.
Profiles gave one cause four times: a search of the index for every entry, in applying, in trimming, in serving a catch-up and in listing.

## What each change gained

`crates/disk/store/examples/measure.rs`, on tmpfs, in CPU time. **The machine was busy** (load 45 to 160 on 32 cores), which inflates cache misses, and each figure is one run.
Each row adds to the one before. The data model's metadata arrived between rows 3 and 4, and adds work to applying.

*Small* is 5 million new keys of 24 + 64 bytes in batches of ten, with 200 MB retained. *Large* is 3 million single overwrites of 1 KiB over 100,000 keys, with 1 GB retained.

| | small: apply | large: apply | large: maintain | large: longest stall | small: catch-up's source, receiver | list 10,000: small, large |
|---|--:|--:|--:|--:|--:|--:|
| 1. Before (two runs) | 9.5, 10.8 µs | 7.8, 8.0 µs | 3.8 µs | 341, 317 ms | 44 and 68 s, 7.2 and 8.5 s | 168, 88 ms |
| 2. Filters, and merges in steps | **3.2** | 7.7 | 4.0 | 304 | 35 s, 9.5 s | 161, 110 |
| 3. The set of live positions | 3.0 | 7.9 | **0.7** | **21** | **1.1 s**, 7.9 s | 172, 115 |
| 4. A sized cache; values read in order; marks every 4 KiB | 3.0 | 7.4 | 0.8 | 17 | 1.2 s, 8.0 s | **38, 41** |
| 5. A cache of latest versions; keys in place in the memtable | 2.9 | **4.8** | 0.7 | 103 | 1.3 s, 6.4 s | 74, 39 |
| 6. A bit for each request ID in its page | 2.8 | 4.3, 5.0 | 0.7 | 82, 21 | 1.3 s, 6.9 s | , 34 |
| 7. A hashed memtable; new keys skip the cache | **2.0** | 4.1, 4.8 | 0.7 | 34, 14 | 1.3 s, **5.1 s** | , 33 |

Row 6's gain is within the noise. The stalls of rows 5 and 6 were probably the cache's table being allocated and filled at once, 32 MiB; its memory is now touched as it fills.
The merging cursor came [with history](store-history.md), so row 1 has it already.

**At full size**, with the code of row 6 and values of 24 bytes, to fit the tmpfs: 100 million new keys, and then 5 million overwrites.

| keys written | 10 million | 30 million | 50 million | 70 million | 95 million | overwriting |
|---|--:|--:|--:|--:|--:|--:|
| apply, µs | 3.5 | 3.9 | 4.1 | 4.1 | 4.4 | about 11 |
| longest stall by the clock, ms | 53 | 44 | 61 | 45 | 44 | 33 |

Memory peaked at 551 MB, and reopening took 0.26 s from the page cache. At a twentieth of the size those were 200 MB and 0.1 s. A read of a random key took 15 µs, and counting them all 14 s.
Maintenance took 1.8 µs a key, against 1.3. Each write put 496 bytes on the disk, for 48 of key and value.

**On three real replicas**, which shared the busy machine and one disk, 12 million keys with values of 100 bytes loaded in 92 s. The rate followed the machine's load, between 60,000 and 225,000 a second,
and not the number of keys. Memory stayed under 390 MiB, and a restart of all took 1 s. An emptied replica got its 2.4 GB in 49 s, where it had taken 163. Every key was right at every replica.
Another writer's p99 was 41 to 320 ms during the load, and up to 1 s in three later windows of ten seconds, whose cause was not traced. A listing of all keys took 77 s, and a new follower 124 s.
A hundred million keys on three replicas need 50 GB of disk, and were not run.

## The decisions

**Filters** have 12 bits a key, within one cache line. They are read at the start. Reading them on first use would stall the first slots, under the write lock.

**A merge goes one tree of at most 32 MiB at a time**, and every step leaves a valid index: the output has the keys before some point, and the inputs the rest.

| option | verdict, on paper |
|---|---|
| A second thread for merging | Cures the stall. But the disk budget must then pay for two jobs at once, and a merge still needs room for the whole index. |
| Fixed partitions, each with its own runs | Every memtable becomes as many files as there are partitions. |
| Levels, as in LevelDB | Keys arrive in random order, so each small run overlaps everything, and each byte is written about twice as often. |
| **The same tiers as before, merged in steps** | No job is long, so one thread serves. It took 1.1 µs a key. |

We expected that to cure `long_keys_without_values_stay_within_the_bound`, and it left 83 MB against a bound of 70. The rest was the joining of thinned segments, up to 32 MiB
at once whatever the size of the state. A join is now at most a sixteenth of the state.

**Live positions** are a Roaring bitmap. Applying finds each superseded put anyway, and the checkpoint thread passes that on. Superseded puts wait in generations that end where the horizon will stop,
so trimming gets an exact answer either way. If few entries of a segment can be live, it reads only those.

| option | verdict, on paper |
|---|---|
| Keep the bits on disk | A checkpoint would rewrite up to 12 MB, and a wrong bit would outlive a restart. |
| Learn from the versions that merges drop, as Badger does | The oldest run is merged seldom, so large values would stay for too long. |
| Sort a segment's keys before looking them up | 300,000 keys among 100 million still meet a different leaf each. |
| **Only in memory, learnt from the index after a start** | That takes 0.2 µs a key, in the background. The index answers meanwhile. |

Sampling for garbage stayed. It was costly only for its lookups.

**The cache of latest versions** is our own, and set-associative, so keys that a tenant makes collide only miss. Putting new keys in it cost a sixth of applying them, for nothing, so it takes a key at its first overwrite.
The nodes' cache is `quick_cache`, with a fixed hasher and a fixed number of shards, since a simulation must read the same blocks each time. Alone it showed no gain at these sizes. It bounds memory by bytes, where nodes of long keys broke the old count.

**The memtable** was a B-tree, and a third of applying a new key. It is now a hash table, and the first reader of a range pays for the order, 4,096 keys at a time.

**The sizes.** The new cache broke the sum of bounds that must fit in 1 GiB, by 38 MiB. So memtables went from 16 MiB to 12, the latest versions from 40 to 27, and the nodes from 32 to 12.
The tables above are from before that.

**A faster CRC** was not tried: checksums are 4% of applying, and the best library would halve that.

## What is left

[Whole files](whole-files.md) and [snapshots in order of position](snapshot-by-position.md) came later, and deal with four of these.

- **Refilling a replica** is bound by the receiver's one thread, at about 50 MB/s of small keys in a real cluster. That is under half of a gigabit link.
- **A follower's snapshot** is a listing, in order of key, so each value costs a read of its own: 6 µs a key at the source. Sending it in order of position, as a catch-up does, would cost a twentieth of that.
- **Applying 1 KiB** has a flat profile. About two fifths of it is the machine's tables of request IDs and dirty rows.
- **A list of 10,000 values of 1 KiB** takes 9 ms if they were written together, and over 30 if they are scattered, since each then costs a system call. A few milliseconds would take a cache of values, or mapped files.
  Keys alone take 0.1 µs each.
- **An overwrite among 100 million keys** reads a leaf under the write lock. If the index does not fit the page cache, applying runs at the disk's latency. Looking a slot's keys up beforehand, in parallel, would cure that.
- **Whole files** were not built for a catch-up. With the live positions, a source serves 460 MB/s of small keys and 1 GB/s of large ones for each core, and a receiver takes 120 and 570 MB/s. Whole files would
  spare the receiver its index, but they tie a transfer to one source, whose files must then be kept for it.
- **Damage still costs the whole store.** A damaged sealed segment could be fetched again by its range of positions, as a backfill does. But applying may need one of its values meanwhile, and a damaged index would have to be rebuilt from all segments.

**100 GB of state**, on paper: 650 million such keys need 1.3 GB for filters and marks, and a start reads those, which takes 2 s from a fast disk. The index is 17 GB, and should stay in the page cache.
The manifest names 2,000 files, and is 130 KB to write each second. The default quota and the limit on open files must rise. Refilling a replica takes 15 minutes, so whole files would then be worth having.
