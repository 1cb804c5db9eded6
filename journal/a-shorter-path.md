# A shorter path through applying, and files that are used twice

**The problem.** With values of 100 bytes, seven replicas were limited by the thread `apply`: 93% busy at 3.0 µs an append, and 310,000 a second against a target of 500,000. With 1 KB, it and the three
threads that write the disks took 9.6 of a replica's 16.4 µs. [Two](cheaper-apply.md) [rounds](applying-in-pages.md) of tuning had left a flat profile, and had turned down both a second path and reused files.

## Where the time went

Profiles of three saturated replicas on tmpfs, with trimming. The shares are sums over functions, and so are rough.

| thread | µs an append, 100 bytes and 1 KB | spent on |
|---|--:|---|
| `apply` | 2.8, 3.6 | No function over 5%. About 40% the machine: decoding into objects, 13 atomic operations, and each rule's own search of the same tables. 40% the store's memory. 15% answering callers. |
| `wal` | 0.2, 1.5 | About 60% the kernel's allocating and freeing of pages, and 25% two copies |
| `checkpoint` | 0.7, 1.7 | With 100 bytes, over 40% following the memtable's links and encoding its versions again. With 1 KB, half is the kernel's. |
| `maintain` | 1.0, 2.6 | With 100 bytes, mostly merging. With 1 KB, 30% freeing pages, and 25% reading what it trims. |

## What changed, and what each gained

These are the store alone (`examples/measure.rs`), with 2 million keys, in the `sim` profile. The builds ran at the same moment on 16 quiet cores, once for each load. µs an append, before → after.
Every load ended with the same hash of results in every build.

| change | thread | 100 bytes, Zipf | 100 bytes, even | 1 KB, Zipf | 1 KB, 400 services in turn | etcd's puts |
|---|---|--:|--:|--:|--:|--:|
| **A path for plain appends** | `apply` | 1.73 → 1.07 | 2.02 → 1.38 | 2.43 → 1.59 | 2.80 → 2.33 | 2.67 → 2.60 |
| **The memtable keeps versions encoded** | `apply` | 1.07 → **1.12** | 1.38 → 1.29 | 1.59 → 1.50 | 2.33 → 2.14 | 2.60 → 2.60 |
| | `checkpoint` | 0.53 → 0.41 | 0.60 → 0.47 | 1.34 → 1.14 | 1.49 → 1.32 | 0.61 → 0.43 |
| A merge compares words, and copies no version | `maintain` | 0.47 → 0.47 | 0.79 → 0.80 | 1.40 → 1.41 | 1.67 → 1.62 | 0.38 → 0.37 |

| change | thread | 1 KB, Zipf | 1 KB, even | 1 KB, Zipf, on a disk |
|---|---|--:|--:|--:|
| **A segment's samples are kept** | `maintain` | 1.67 → 1.58 | 2.50 → 2.22 | |
| **The store reuses its files** | `checkpoint` | 1.20 → 0.95 | 1.28 → 1.01 | 0.87 → 0.73 |
| | `maintain` | 1.58 → 1.35 | 2.22 → 2.23 | 1.20 → 1.06 |

With even keys the last two also let the store carry the 300,000 a second that were offered, and not 279,000. Its longest stall fell from 328 ms to 176, and then to 7.

## Seven replicas

`saturated.toml` on a quiet machine with 32 cores, on tmpfs, alternately under one lab. The new build is `9d6680c6`, and the old one is the same without the changes on this page. The windows were raised, since the scenario's own
cannot hold such rates, and the retention lowered, so that these short runs trim. Every append was answered, and every promise kept. The three pairs of runs lost 77, 62 and 3 core-seconds to the host with the old build, and 94, 58 and 3 with the new.

| | 100 bytes, before | after | 1 KB, before | after |
|---|--:|--:|--:|--:|
| Window, seconds, MB retained | 6,000, 10, 200 | | 3,000, 13, 600 | |
| **Thousands a second** | 315, 256, 322 | **414, 380, 424** | 142, 183, 195 | **193, 242, 234** |
| p99, ms | 897, 1,320, 862 | 633, 684, 623 | 1,320, 1,024, 802 | 935, 747, 632 |
| `apply`, µs an append | 3.0, 3.4, 2.8 | 1.9, 2.0, 1.9 | 4.2, 3.8, 3.7 | 2.6, 2.3, 2.5 |
| `wal` | 0.3, 0.3, 0.2 | 0.1, 0.1, 0.1 | 2.2, 1.4, 1.3 | 0.9, 0.7, 0.7 |
| `checkpoint` | 0.8, 0.7, 0.6 | 0.5, 0.5, 0.5 | 2.0, 1.3, 1.3 | 1.0, 0.8, 0.9 |
| `maintain` | 1.1, 1.1, 1.0 | 1.1, 1.1, 1.1 | 3.0, 2.8, 2.8 | 2.4, 2.1, 2.4 |
| A replica | 7.6, 8.3, 6.9 | 5.7, 6.1, 5.6 | 17.9, 15.1, 14.8 | 13.0, 11.1, 12.0 |
| Its peak memory, MiB | 457, 475, 460 | 455, 456, 451 | 558, 564, 534 | **749, 757**, 565 |
| Core-seconds withheld during the load | 3, 42, 0 | 9, 41, 2 | 50, 3, 2 | 39, 0, 1 |

Only **the WAL's reuse of its files** changed `wal`, so that row is its own gain. It was not timed on a real disk. We did not find out why two runs took 200 MiB more. **`weather-50k` was not timed.**

## How it works

### The path for plain appends

It takes a direct request with only puts of ordinary keys, alone or in a batch, from cluster version 4 on. It reads the command in place, and the store takes an entry that borrows those bytes.
**It decides nothing.** A function that changes no state says whether the request is new and whether anything could refuse it, or it could touch a lease. If so, the general path gets the command as it was.
The checks of a service's certificate and quotas hold for a run of its requests, which is why 400 services in turn gain least. Recording the outcome, the chain of results, streams, guards and the store's code are shared.

Three things compare the two paths, since `Machine::apply` has only the general one. `both_paths_give_the_same_answers_entries_and_rows` plays random slots with quotas, shares, roles, revocations, leases, purges, restores, late copies
and damaged bytes. The store's tests compare it with a twin. And every seed of the simulator compares every replica with a reference.

We removed eleven of the path's checks in turn. The random slots caught nine. The other two, a late copy after a restore and a full table of payers, now have tests of their own.

### Applying does not wait for `core`

At the highest rate, appends queued for 43 ms although `apply` was only 66% busy. After every 2 ms of work it waited for the replica's lock, which a busy `core` holds for most of each turn. Now it leaves the answers for `core`
to give if the lock is taken and another slot is ready. This was not timed by itself.

### Reused files

| danger | the WAL | the store |
|---|---|---|
| An old frame, or one that a tenant has put into a value, passes for a record | A reused segment's checksums include a random salt. That is a new format, and so waits for cluster version 5. | Nothing reads beyond the manifest's lengths, so no format changes. |
| A purged value stays | No segment from before a round of clearing, or before a start, is kept. | A purge deletes the kept files, and cuts off the open segment's old bytes. |
| A reader still has the file | It reads only what has not been given up. | A file is reused only once nobody else holds it. |
| A copy that was made with hard links changes | A file with a second name is deleted instead. | The same |
| The space is needed | At most three, and none when idle or short of space | At most two, and only while checkpoints come early |

We first meant to do without the salt, by ignoring all frames beyond the sync point. But a small group is acknowledged before its sync point is durable, and its frames are then the second copy that outlasts damage to its spare.
Filling a used file with zeros needs no format, but doubles what a real disk must write.

### The samples

Each move of the compaction point drew 32 new samples from every compacted segment, and read them. It moves several times a second under load. A segment with 25% garbage passes the threshold of 40% in one draw of 25, so segments
were also rewritten far too early. A draw now lasts for 32 surveys, and a sample that the bitmaps show to be live is not read again. **The cost** is that a busy store's compacted segments come closer to their documented size.

## Wrong guesses, and what was not built

- *Calls of `memcmp` and `memcpy` for short keys are what makes a merge slow.* They were 14% of `maintain`. Without them it takes just as long, presumably for mispredicted branches. The change stays, since the memtable shares its helpers.
- *A smaller memtable would speed applying up by a fifth.* It gained 0.1 µs at best, and lost 0.05 on one load.
- **Applying on several threads was not built.** After these changes, what is a pure function of a command or an entry (parsing, three hashes, framing and the checksum) is under a fifth of `apply` with 100 bytes. Handing it over would move
  every command between two cores' caches once more, and waiting for memory is already the largest cost. With 1 KB it is about a quarter, but `apply` is not the limit there.
- *Reading only the live entries in a trim* would save at most 0.6 µs with 1 KB, and is still [bad on a cloud disk](the-door-in-step.md#what-was-not-built).

## What stands in the way

**The targets of 500,000 and 250,000 a second are missed,** by about 15% and 5%. These runs include their first seconds, in which the load ramps up.

- **With 100 bytes `apply` is still the busiest thread,** at 80%. It takes 1.9 µs in a replica and 1.1 in the store alone. About 0.3 of the difference is answering callers, in a profile of three replicas. We take the rest for a shared
  cache: seven replicas and the lab have 32 MB between them. A second thread for framing, the checksum and the memtable is the next step, and would take about a third off it.
- **With 1 KB no thread of these is over 60% busy.** `maintain` now costs as much as `apply`, and merging and reading what it trims are what is left of it.
- Conditions, deletes, leases, forwarded requests and etcd's transactions take the general path, and gained only in `checkpoint` and `wal`.
