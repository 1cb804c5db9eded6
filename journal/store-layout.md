# The store: one log, thinned, with an index of positions

**The problem.** A replica keeps 2 GB of log and up to 8 GB of keys in under 1 GiB of memory. It must apply 50,000
appends a second while its syncs take 300 ms, turn any flipped bit into an error, and run on the simulator's disk.

[History](store-history.md) and [the work on scale](store-at-scale.md) have since changed the horizon, the index and trimming.

**A library first?** The layout was drafted on the suspicion that none would do, and then we checked.

| | on the simulated disk | one flipped bit in a closed database |
|---|---|---|
| redb 5.0.1 | possible: it has a storage trait | 300 trials, 5,000 keys, default settings: **294 wrong answers**, 2 errors, 1 panic, 3 harmless |
| fjall 3.1.13 | no: it calls `std::fs` and starts its own threads | not tried |

A checksum of our own in each value would catch most of redb's wrong answers, but not a key that has gone missing.
Either library would also write every value a second time, in a commit that is not the log's.

**Options of our own**, weighed on paper; only the last was built.

| | why not |
|---|---|
| Every key in memory | 8 million keys at about 100 bytes each |
| Values in sorted tables | every value is written again at each level of merging, though the log has it already |
| An index of file offsets | moving a live value out of a trimmed segment must update the index, in a race with apply |
| **An index of positions; trimming thins a segment** | chosen |

A position never changes, so moving an entry touches nothing else, and the whole state is one sequence in order of
position. That turned out to be the best part, as it makes [catching up](catch-up.md) a range request.

**Apply writes nothing**, not even to the page cache, since a write can wait behind another thread's sync of the same
file. The price is up to 128 MiB of unwritten entries in memory.

**Snapshots are a number.** We first thought of handing each listing a frozen view. But views hold files and memtables,
so a slow reader needs a limit, a timer and an eviction rule. Instead the index keeps every version since a *horizon*
that trails the head by about a minute, so a page at any recent position can be read from any replica, with no state.

**Garbage is sampled, not counted.** Counting would make every append look up what it overwrites. Instead 32 entries of
each thinned segment are looked up whenever the horizon moves, and the segment is rewritten at 40% superseded.

**Damage fails the whole store.** Repairing one block from a peer would be gentler, but catching up from nothing is
needed anyway, and is the path that gets tested. It is bad for a cluster of one, which needs its backup.

## Measured

`crates/disk/store/examples/measure.rs`: 1,000-byte values, 2 GB retained, offered at 50,000 a second. One run each, on a
machine that other work kept busy (load average 9 for the first, 40 to 200 for the second), with all files in the page
cache. Memory is the process's peak, request-ID table included.

| | 100,000 skewed keys, 3.1 million appends | 8 million keys, then 10 million even overwrites |
|---|---|---|
| appends a second | 50,000 | 19,200, held back by maintenance |
| time for each append: apply, checkpoint, maintenance | 4.3, 2.1, 2.5 µs | 6.2, 2.7, 39 µs |
| bytes written for each byte of value | 1.26 | 2.87 |
| disk at most (allowed) | 2.16 GB (3.5) | 11.3 GB (19.3) |
| memory at most | 177 MB | 321 MB |
| reopening | 0.21 s | 0.18 s |
| a read of a random key | 13 µs | 30 µs |

The second column is the worst case that we could think of: every lookup misses the cache, and no segment ever empties
by itself. It takes four times the usual peak, but a burst of 50,000 a second only until trimming is 630 MB behind.
The time goes on index lookups, mostly on the processor's cache misses. Sorting a segment's keys before looking them
up should help, and has not been tried.

**A bug that only the full-size run showed.** Trimming was the most urgent job, and under overload there is always
something to trim. So thinned segments were never rewritten: the first run of 8 million keys was faster (34,000 a
second), and had reached 15.5 GB and was still growing when it ended. Every test had run maintenance until it was idle.
The other jobs are now owed turns after each trim, and a test runs maintenance only when the store has no room.
