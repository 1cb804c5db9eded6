# Did the fixes of 0.3.0 slow the main job?

**The problem.** Timed in turn with `e449c11d` (0.2.0), `f901489a` (0.3.0) had a p99 of 328 to 375 ms in `weather`, against 317 to 320. A lone put in one room fell from 0.9 of etcd's rate to 0.8. The player gives 310 ms for 0.3.0.

**The answer.** Across regions, with the data in memory, no: the waits are the same, and a replica takes 2.6% more processor time. In one room on a disk, yes, and most of the loss is [the anchor's sync](bugs/106-anchor-was-not-synced.md).

Both releases ran with `--binary` under one lab, that of `8a8d5955`. So both had that commit's Rust client, and neither its own.

## `weather`

Runs in turn meet different noise, and in the earlier ones the host had withheld more from 0.3.0 in two turns of three. So we ran both releases **at the same time**, each on 16 of 32 cores, and swapped the halves in the second round.
Each played the first 80 s, which hold the faults that make the tail. Both were `sim` builds.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| p50, ms | 233.6, 231.9, 230.7 | 233.6, 232.4, 230.8 |
| p99, ms | 333.1, 330.0, 331.0 | 332.1, 330.1, 331.1 |
| p99.9, ms | 395.6, 389.2, 395.3 | 397.2, 389.9, 391.6 |
| A replica's µs an append | 196.3, 195.4, 196.2 | 200.8, 201.3, 200.9 |
| … `service` | 79.3, 79.2, 79.5 | 81.2, 81.4, 81.3 |
| … `replica` | 65.7, 65.3, 65.7 | 67.2, 67.5, 67.3 |
| … `apply` | 13.9, 13.7, 13.8 | 14.7, 14.6, 14.6 |
| … `wal` | 6.3, 6.2, 6.3 | 6.6, 6.6, 6.6 |
| … `transport` | 25.6, 25.7, 25.5 | 25.5, 25.8, 25.4 |
| Core-seconds withheld from its half | 177, 157, 192 | 172, 151, 185 |

These p99s are of 80 s on a noisy host, so do not compare them with those of the whole scenario. **Side by side, a thread's µs repeat to within about 1%.** In turn they vary by 15%. Use this method for small changes.

This does not prove that the earlier difference was noise. Those runs were of release builds, each under its own lab and client. That lab also put all seven replicas' syncs through its seccomp gate, so the anchor's sync
cost a second trip through one of the lab's threads for each group. Our 80 s end before the slow disk, so they have that gate only at sjc. The whole scenario still has it at every site. We did not measure what it adds.

## A lone put

Three replicas with no delay between them, and one caller with one append of 1 KiB open. Five rounds in turn, on four cores of a busy machine. 0.2.0 was a `sim` build, and 0.3.0 the build that we keep for comparisons.

| | puts a second | median | `wal`, µs a put |
|---|---|--:|--:|
| 0.2.0, on a disk | 426, 503, 489, 471, 499 | 489 | 348 |
| 0.3.0, on a disk | 308, 313, 273, 339, 388 | 313 | 442 |
| 0.3.0, on a disk, with only the anchor in memory | 456, 415, 376, 410, 406 | 410 | 355 |
| 0.2.0, in memory | 578, 473, 496, 665, 827 | 578 | 156 |
| 0.3.0, in memory | 499, 467, 563, 685, 752 | 563 | 177 |

Two earlier pairs on the disk gave 546 against 435, and 491 against 491. So the size of the loss follows the disk's load. The counts do not:

| for each put at one replica | 0.2.0 | 0.3.0 |
|---|--:|--:|
| `fdatasync` | 1.1 | **2.2** |
| `pwrite` | 4.5 | 5.6 |
| `sendmsg` | 3.5 | 3.5 |
| All system calls | 32.5 | 34.1 |
| Context switches | 12.7 | 15.9 |

The second sync is the anchor's, and begins only when the WAL's has ended. The further write fits the anchor's echo. With the anchor in memory, 0.3.0 regains over half of the loss. In memory the two releases cannot be told apart.
We did not trace the rest.

## What the player lacks

It charges 0.1 ms for a group of WAL records, and a slow disk's delay once. A real replica pays both twice. We guessed that this explained the player's lower p99, since the lab's slow disk delays the anchor too. **It does not.**
With the delay doubled to 600 ms, the player's p99 is 310 ms as before, with the same slowest seconds. A quarter of the tail is in second 48 alone, and nearly all of it is where a spike meets the pause or the power loss.

## For the data path

- Do not look for a regression in `weather`. The 5 µs are spread over `service`, `replica` and `apply`, which are to be rewritten.
- On real disks, each vote waits for two syncs in a row. No benchmark with its data in memory shows that, and neither does the player. [The bug's entry](bugs/106-anchor-was-not-synced.md) says why they cannot simply run in parallel.
