# Applying into pages, a compact cache of keys, and reads that do not wait

## The problem

In all of `weather-50k`, the thread `apply` took 7.2 µs an append, `maintain` 3.9 and `checkpoint` 2.2. Saturated over 2 million even keys, `apply` took
9.3 and the other two 11.6. The goal was 2.5 µs for applying and 2 for the rest, with no change of format.

## How it was measured

`examples/measure.rs` runs the store alone, with its three threads. It now has the lab's mix of sizes, services with rights, etcd's puts, and commands that
another thread has made 100 slots earlier. It prints the results hash, which was the same before and after every change, for every load.

    cargo run --release -p quorumline-store --example measure -- /dev/shm/m --keys 2000000 --unfilled --short-keys --zipf --overwrites 4000000 \
        --value-bytes 256,256,256,256,1024,1024,1024,1024,1024,4096 --retained-bytes 1000000000 --rate 250000

These are release builds on a quiet machine with 32 cores, whose host withheld under 0.2 s a run. Each cell has three alternated runs, in µs an append. The
loads on tmpfs ran at the same time: four processes for the old build, and eight for the two new ones, which favours the old. The first turn of each build had
to fault in the machine's memory, which shows in `checkpoint`.

| load | | `apply` | `checkpoint` | `maintain` | thousands a second, of 250 offered | longest stall, ms |
|---|---|---|---|---|---|---|
| Zipf | before | 4.06, 3.28, 3.55 | 2.66, 1.45, 1.60 | 2.49, 2.19, 2.17 | 157, 200, 188 | 623, 168, 224 |
| | after | 2.84, 2.93, 2.90 | 1.87, 1.09, 1.15 | 1.70, 1.78, 1.79 | 251, 251, 251 | 364, 7, 43 |
| Zipf on a disk, by itself | before | 3.05, 3.17, 3.06 | 1.27, 1.31, 1.43 | 1.36, 1.31, 1.49 | 226, 222, 221 | 159, 156, 149 |
| | after | 2.38, 2.81, 2.43 | 0.94, 0.96, 0.90 | 1.19, 1.16, 1.13 | 251, 251, 251 | 6, 7, 6 |
| Even | before | 5.40, 4.41, 4.98 | 2.84, 1.63, 1.73 | 3.14, 2.64, 2.85 | 119, 147, 132 | 541, 542, 486 |
| | after | 2.90, 2.93, 3.00 | 2.01, 1.11, 1.18 | 2.18, 2.25, 2.23 | 208, 219, 214 | 471, 366, 382 |
| 400 services | before | 5.40, 4.04, 4.33 | 3.85, 1.54, 1.56 | 0.90, 0.79, 0.91 | 150, 209, 193 | 261, 89, 280 |
| | after | 3.72, 3.50, 3.47 | 3.08, 1.06, 1.24 | 0.92, 0.95, 0.99 | 221, 245, 251 | 187, 7, 7 |
| etcd's puts | before | 4.52, 3.73, 3.69 | 3.76, 1.43, 1.42 | 0.82, 1.06, 1.05 | 177, 236, 237 | 252, 7, 11 |
| | after | 4.08, 3.46, 3.64 | 3.05, 1.01, 1.07 | 1.04, 0.85, 0.86 | 217, 248, 244 | 100, 7, 7 |

So the goals are about met on a disk, by itself, and missed by 0.4 and 0.9 µs beside seven other stores. etcd's puts gained little. On a crowded machine, with
`--profile sim` and both binaries running at once, `apply` went from 6.40 to 4.15: the new code suffers less from a shared cache.

## What changed

The changes were built in three steps, not one by one. So each one's own gain below is read from `perf`, by function, on the crowded machine.

| change | what it removed |
|---|---|
| **The tail is pages** (`tail.rs`). Applying encodes a frame straight into a reused page of 256 KiB. A checkpoint writes pages without a copy, and reads only 16 bytes of each entry. | In `checkpoint`, about 0.6 µs of copying, parsing, cloning and freeing frames. In `apply`, an allocation for each entry. A checkpoint no longer takes the lock once for each 1,024 entries, twice. |
| **The cache of latest versions** (`index/latest.rs`) packs keys and encoded versions into buckets of 256 bytes: about 30 bytes a key, in place of 128. It grows by shards, with its misses, from 24 to 128 MiB while memory is plentiful. Gets use it too. | Nearly all reads of the index for 2 million keys. This is why the even load now costs what the skewed one does. |
| **Trimming stays off the index.** See below. | About 0.7 µs of `maintain`, and probably the stalls of 150 ms. |
| The memtable is three vectors and a table of indexes, with skip links between a key's versions. | The allocations for keys that repeat. The time, about 0.3 µs, hardly changed: it is cache misses. |
| Prefetching of the next commands, of the page ahead, and of buckets, filters and request IDs. | Hashing fell from 0.34 to 0.20 µs, and copying from 0.51 to 0.27. The prefetches themselves cost about 0.15. |
| A client remembers where its current page of outcomes is. | 0.31 → 0.07 µs. |
| Names of services are inline, and their tables hashed. Common dirty rows have flags. Quotas are looked up once. Decoding reads a slice. | About 0.5 µs together, none of them over 0.1. |
| A checkpoint looks only at the rows that changed. | Nothing here, with 22,000 rows. It had scanned every client and lease. |
| Only the oldest run of the index is kept at three times the newer ones. | In a model, 5.0 copies of an item in place of 6.5, and 7.2 in place of 10.7 at 100 million keys, for one more run. Measured: 0.05 to 0.15 µs. |
| CRC-32C and XXH3 from libraries that choose wide instructions at run time. | Not separable: both wait for memory. |
| `checkpoint` and `maintain` sleep until a bell rings. | Idle, 3 wake-ups a second in place of 100. Applying goes on as soon as there is room, not up to 20 ms later. |

**Why the slowest seconds came with trimming.** A trim asks which entries were live at the compaction point that it started with. The bitmaps that
answer dropped their oldest generation as soon as a checkpoint moved that point, and even before its commit. From then on, the trim looked up every dead entry in
the index. At a high rate the point moves about once for each segment, so this was the usual case, and a slower trim met it more often. A trim now takes a copy of
the bitmaps for its own positions, and the bitmaps follow the committed point.

**Reads do not wait for a slot** (`recent.rs`). The tail, the memtables and the cache have a lock of their own, which applying takes for one entry at a
time, and never while it reads a file. Versions have positions, so a reader simply ignores those after the last whole slot. A copy-on-write snapshot would
have cost an allocation for each key. Reads that need the machine's tables still wait: leases, streams, epochs, past times and revisions, and listings of keys only.

## What was not kept, or not built

- **Reused files** (the commit "Write new segments over trimmed ones, and merge the index less", undone by the next). A busy store renamed a trimmed
  segment's file and wrote the next segment over it. In the runs above, `checkpoint` and `maintain` together fell by 0.20, 0.32 and 0.30 µs on tmpfs, and by 0.10, 0.09 and 0.13 on the
  disk. That is about 1% of a replica, for rules about purges, hard links, backups and the budget. My guess from the profile had been 0.85.
- **A second, fast path.** No function of the one path takes over 0.12 µs now, apart from hashing and copying. A path for plain puts might save 0.6 µs, and could fork the log.
- **A tail of references into batches.** It would save the copy into a page, about 0.25 µs. But a batch stays pinned by one entry, with its refused commands and its purged values.
- **A `prepare` thread.** It moves about 0.6 µs to another thread, and saves none. One thread now applies 350,000 a second. It would help if lookups wait for a cold disk.
- **One table for the memtable and the cache.** The memtable must keep every version and lose none, and the cache neither. Apart, the cache can be dropped when memory is short.
- **A slot's results as a first position and exceptions.** Waiters need the request IDs of other lanes' commands. An answer is now flat, so the vector is one allocation.

## The roofline, and what is left

The format needs two hashes of the value, a checksum and a copy, about 0.5 µs, and four cache misses that can overlap. So applying could take about 1 µs. The
rest is spread over decoding into owned commands, judging, and the chain of results. For etcd's puts, a transaction still makes about eight small allocations.

Of the other two threads, about 0.9 µs is the kernel's, in writing, reading back for the trim, and freeing. Merging the index takes 0.5. With even overwrites of more than the log
retains, `maintain` is the limit, and applying then stalls for up to 0.5 s at a time. We thought that trimming and merging needed separate threads, but [it was waiting for a lock](bugs/1120-a-trim-waited-for-slots.md).

A checkpoint makes five syncs in a row. With 300 ms for each, 50,000 appends a second would fill the 128 MiB that may be unwritten, and applying would wait. [It did, and was fixed](slow-syncs.md).
