# The door in step with the answers, and what else a replica's other threads could save

**The problem.** Outside `core`, a replica spent 22 µs on each append of `weather-50k`, and the whole replica should take 14. **That was missed by far: the result is about 20.** This entry says what a message
costs and why, and what each larger design would gain.

## What a message costs

A small generator of raw HTTP/2 played one site's 57 clients against one of three replicas, 160 ms apart. The machine was crowded, and has no hardware counters.

| the door's thread | 714 appends and 357 gets a second | of which |
|---|--:|---|
| Requests read, responses written | 1,070 and 2,900 a second | About 1,800 responses are only heartbeats |
| Processor time | 190 to 205 ms a second | Sends 22%, the rest of the kernel about 15%, h2 12%, our port 11%, our service 6%, the allocator 4% |

So one *visit* to a connection takes 30 to 50 µs, where its system call alone takes 4 in a hot loop. It passes about 35 objects on the heap, one after another, and every function on the way
costs about as much as a few misses of the cache. An append adds about 9 µs of decoding, checking and encoding, measured with callers that batch.

**The roofline** at 50,000 a second is thus set by visits. About 4,500 writes and 5,000 reads a second at their hot cost, with 7,143 appends at 2 µs, are 0.8 µs for each append of the cluster. At the kernel's cost as we measured it, cold, they are about 3.

These were wrong guesses about that cost:

| guess | test | result |
|---|---|---|
| Most of it is a round's start, on cold code | Rests of 4 ms in place of 1 | Half the rounds save 15%. A round costs about 50 µs, and the rest follows the messages. |
| The thread loses its cache by changing cores | A virtual core for the door alone | 152 and 141 ms a second, against 151 and 139. |
| Misses of the TLB | Huge pages for the heap | Nothing clear at light load. With callers that batch, 3 to 10% of `service` and `apply`, for 30 to 70 MiB more. Not taken. |
| The allocator hands out cold blocks | jemalloc and tcmalloc, beside mimalloc at the same moment | No difference beyond the noise, in six pairs. |

## What changed

| change | its own gain |
|---|---|
| **Answers end a rest, which lasts up to 4 ms.** So does a heartbeat's time, so heartbeats leave when they did. | Rounds fell from 1,070 to 550 a second, and the door's time by a tenth at light load. |
| **A pipeline runs a few gets itself,** without a task. On tmpfs, which refuses `RWF_NOWAIT`, they no longer go to a thread for blocking reads. | With the generator's gets, `service` fell from 56 to 14 ms a second, and the door rose by up to 15. |
| **Only a writer's connection waits for rounds,** and not while it makes stale reads closer than 8 ms. | It costs processor time. But with the longer rest, a caller that reads in a loop would have got 250 reads a second, and a first probe could have made a near replica seem far. |
| The WAL keeps its buffer, and sums a record in one pass with the store's library. | By profiles of two different loads, checksums fell from 13% of `wal` to 2%, and page faults from 9% to 2%. In the lab it gained 0.1 µs at most. |
| Above half of the memory limit, the allocator returns pages when the process has grown, and not every 10 to 60 ms. | In one pair of lone replicas with a low limit, the thread `memory` fell from 0.8 to 0.2 µs an append, and the peak rose by 26 MiB. |

The lab on 32 cores, with `sim` builds of `df4194bc` and `2d3d72b6` in turn, data in memory and no TLS for clients. The first load is [that of `weather-50k` with a slow disk](slow-syncs.md#in-the-lab). In its first run before, the host withheld 139 core-seconds.

| µs an append | before | after |
|---|---|---|
| 50,000 a second: `door` | 8.1, 8.3, 8.0 | 7.3, 6.7, 7.0 |
| … `service` | 4.0, 2.3, 2.2 | 2.2, 1.9, 2.0 |
| … `apply` | 4.9, 4.9, 4.7 | 5.0, 4.5, 4.7 |
| … `maintain` | 2.8, 2.9, 2.7 | 2.6, 2.4, 2.4 |
| … `wal` and `checkpoint` | 6.1, 3.5, 3.4 | 3.5, 3.2, 3.3 |
| … all threads but `core` | 27.7, 23.2, 22.3 | 21.9, 20.0, 20.8 |
| `steady`, 8 s: `door` and `service` | 33 + 25, 38 + 27, 35 + 24 | 24 + 34, 27 + 39, 24 + 34 |
| … p50, ms | 166.8, 167.2, 166.9 | 167.7, 168.1, 167.7 |
| … p99, ms | 270.4, 270.8, 270.1 | 271.0, 271.6, 270.9 |

So a tenth is gone at 50,000 a second. **In `steady` nothing is**, since its readers and subscribers have only moved to the runtime, where they wait for no round. An append waits 0.8 ms longer there. A writer's own stale read
waited about 3 ms at the median with the generator, against 2.4.

**Why `maintain` takes 3.4 µs in the lab, and 1.2 to 1.8 alone.** It is mostly the average. While it trims, it takes about 3 µs in a lone replica too, and shorter runs trim for less of their time. Of that, trimming is 40%, merging 23%, rewriting and
sampling 23%, and closing old files 13%. Over half is the kernel's.

## What was not built

| design | gain | why not |
|---|---|---|
| **Reusing the WAL's files** | Writing 220 KB and syncing, in µs for each KiB: 1.2 to 1.4 in a new file on tmpfs and 0.5 to 0.6 in a used one; 2.8 and 1.7 on ext4. `fallocate` gains next to nothing. So about 0.7 µs an append. | Old bytes lie beyond the last record. After a torn write, recovery could take a frame that a tenant had put into a value. It needs a secret salt in the checksum, and so a new format. Keep two given-up segments under their own names, which recovery deletes already, and reuse none from before a purge or a start. |
| **Heartbeats that promise a silence** until the answer is expected | By arithmetic, 40% of the door at 5,000 a second, and 4% at 50,000, where most responses have answers | A replica that dies with open calls would be noticed up to 200 ms later. That buys processor time with the tail, and gains the main job nothing. It was not played. |
| Taking a pipeline's frames out below h2 | A third of the door at most, by profile. [A second protocol](the-door.md#a-second-protocol-or-h2) gave 15%. | It must share the connection's windows with h2, so it is most of a second HTTP/2 server. |
| Reading only the live entries in a trim | An estimated 0.4 µs | Over 40% of a segment's stretches have one. On a cloud disk those small reads cost far more than one scan. |

## Against etcd

No ratio of writes has moved, and **the targets of 1.5, 4 and 6 are missed as before.** We traced a lone put's system calls again. Between its two syncs lie three small writes and two `statx`, about 50 µs, and a `statfs` comes before
the first. That is 3% of the wait. The rest is [turns](a-lone-put.md) and [the anchor](two-syncs.md). A lone keep-alive stays slower than etcd's: answering from memory would renew a lease that another replica has just
revoked. Gets through our client were compared before and after on three crowded cores, twice each, and the ratios differed by no more than their noise.

## What is left

- **Fewer objects for each visit.** A connection that has only a pipeline needs no executor, gates or `FuturesUnordered`, and polls two shutdown tokens and a timer each time. Each is 1 to 3% of the door.
- **The kernel's pages:** about 3.5 µs in `wal`, `checkpoint` and `maintain` together. Reusing files is the only cure that we know.
- **Profile-guided optimisation** suits so flat a profile, and was not tried. It would belong in `cargo xtask package`.
- An idle replica takes 30 ms a second: `core` 18, `service` 6 in 70 wake-ups for timers, `space` 3 and `memory` 1. The target is 10.
