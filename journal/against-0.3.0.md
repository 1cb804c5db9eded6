# The next release against 0.3.0

**The question.** The day's changes to the data path had been timed one by one, and against unreleased commits. What does a user of 0.3.0 gain from all of them together?

**Method.** `f901489a` (0.3.0) and `322ca791` (new) played each scenario whole and in turn, three times each, with no warm-up run. Every run is below. The machine was virtual, had 32 cores (AMD EPYC), and ran nothing else.
Both were built with `CARGO_INCREMENTAL=0 cargo build --profile sim`, which has no link-time optimisation. Both ran under the new commit's lab and client library, so the gains of the client are in both columns. Nothing was pinned,
and the data was on tmpfs, so a sync took no device time:

    quorumline-lab run SCENARIO --binary OLD_OR_NEW --disks /dev/shm

Each cluster was newly founded by its own binary. Commits after `322ca791` were not measured. "Withheld" is the core-seconds for which the machine waited for its host: first over the whole run, by the host's count,
and then over the 120 s of load, by the lab's. A replica's cores are the mean of all seven, including the time for which one is paused or down.

## `weather-50k`

| run | p50, p99, p99.9 in ms | worst site's p99; gap | unanswered of 5,998,664 (refused) | cores (busiest) | MiB | bytes a byte | withheld | broken |
|---|---|---|--:|---|--:|--:|---|---|
| 0.3.0, 1 | 322, ∞, ∞ | ∞; 603 | 151,780 (148,662) | 2.35 (2.71) | 893 | 8.30 | 18.8; 17.9 | `Progress` |
| new, 1 | 236, 334, 404 | 380; 170 | 0 | 1.54 (1.72) | 842 | 7.49 | 5.3; 4.5 | none |
| 0.3.0, 2 | 595, ∞, ∞ | ∞; 703 | 339,931 (324,795) | 2.19 (2.57) | 930 | 8.93 | 197.3; 190.4 | `Progress` |
| new, 2 | 236, 335, 405 | 380; 185 | 0 | 1.56 (1.73) | 851 | 7.49 | 4.9; 3.2 | none |
| 0.3.0, 3 | 300, 16,534, ∞ | ∞; 634 | 38,507 (38,211) | 2.30 (2.69) | 894 | 8.35 | 40.7; 35.8 | `Progress` |
| new, 3 | 236, 329, 400 | 380; 168 | 0 | 1.52 (1.71) | 854 | 7.49 | 3.9; 3.2 | none |

In each run of 0.3.0, the first breach was an append refused with "this replica is overloaded" after 16 to 18 s, with a majority in reach. They were due at `gru` at 86.8 s, at `lhr` at 54.3 s and at `lhr` at 85.5 s.
It broke no other promise.

**The host withheld more from 0.3.0 in every pair**, and we do not know why. Its second run lost 5% of the machine, and is the worst. But its first lost only 0.5% and collapsed too, as the later `7eeaf424`
[did with 6 to 12 core-seconds withheld](data-path-measured.md). These runs do not show how the new commit fares on a host that withholds as much.

| in each run | 0.3.0 | new |
|---|---|---|
| **µs an append** | **48.2, 46.3, 46.2** | **30.9, 31.3, 30.5** |
| `service` | 16.1, 16.7, 16.0 | 2.1, 2.1, 2.1 |
| `door` | | 6.7, 6.8, 6.6 |
| `streams` | | 1.0, 1.0, 1.0 |
| `replica` | 8.8, 9.1, 9.1 | |
| `transport` | 6.2, 6.3, 6.4 | |
| `core` | | 8.7, 8.8, 8.6 |
| `apply` | 6.6, 6.3, 6.5 | 4.7, 4.7, 4.6 |
| `maintain` | 3.6, 3.3, 3.7 | 3.5, 3.5, 3.4 |
| `checkpoint` | 2.9, 1.9, 2.0 | 1.6, 1.6, 1.6 |
| `wal` | 2.8, 1.9, 1.9 | 2.1, 2.1, 2.1 |
| The longest wait, ms | ∞, ∞, ∞ | 1,328, 1,333, 1,253 |
| Linearizable reads' p99, ms | 2,831, 3,363, 2,552 | 320, 319, 320 |
| The paused replica is current after, s | 79.1, 80.3, 36.6 | 8.6, 8.9, 8.6 |
| It holds the whole log after, s | 79.1, 124.0, 114.5 | 13.3, 13.5, 13.2 |
| Disk at the peak, MiB | 3,538, 4,276, 3,887 | 3,472, 3,496, 3,408 |
| The lab's cores | 8.6, 8.8, 8.2 | 7.4, 7.5, 7.4 |
| The lab's lateness at p99, ms | 14.5, 11.7, 3.4 | 2.9, 2.7, 2.8 |

The µs of 0.3.0 are those of a collapsing cluster, which also works on appends that it then refuses. `maintain` and `wal` gained nothing that these runs can show.
In the new commit's runs, a third of the slowest 1% falls in seconds 48 and 49, when one replica is paused and up to two links are delayed.

| | target | new | |
|---|---|---|---|
| p99: the median run; the worst | 335; 450 ms | 334.4; 335.5 | met, with no margin in the median |
| p99.9 | 750 ms | 400 to 405 | met |
| Unanswered | none | none | met |
| The worst site's p99; its gap | 450; 500 ms | 380; 168 to 185 | met |
| Memory | under 1 GiB | 842 to 854 MiB | met |
| A replica's cores | 0.7 | 1.52 to 1.56, which is 67% of 0.3.0's by the medians | **missed** |
| Bytes between replicas for a byte of values | 7.2 | 7.49 | **missed** |

## `weather`

Every run answered all 599,908 appends and kept every promise. The host's count for a new run includes the two short runs below, which followed it.

| run | p50, p99, p99.9, longest in ms | worst site's p99; gap | subscribers' p99 | cores (busiest) | MiB | bytes a byte | withheld |
|---|---|---|--:|---|--:|--:|---|
| 0.3.0, 1 | 221, 317, 380, 570 | 369; 157 | 350 | 0.99 (1.06) | 411 | 9.63 | 2.3; 2.1 |
| new, 1 | 227, 321, 404, 1,395 | 368; 206 | 360 | 0.69 (0.75) | 401 | 9.46 | 1.3; 0.8 |
| 0.3.0, 2 | 221, 316, 378, 547 | 369; 159 | 349 | 0.92 (0.98) | 398 | 9.64 | 1.6; 1.3 |
| new, 2 | 226, 319, 379, 1,269 | 369; 181 | 353 | 0.70 (0.77) | 396 | 9.42 | 2.9; 1.1 |
| 0.3.0, 3 | 221, 317, 378, 562 | 368; 162 | 349 | 0.97 (1.03) | 384 | 9.60 | 1.8; 1.5 |
| new, 3 | 226, 321, 410, 1,376 | 369; 207 | 355 | 0.67 (0.73) | 478 | 9.81 | 1.7; 0.6 |

| in each run | 0.3.0 | new |
|---|---|---|
| **µs an append** | **198.3, 183.9, 194.2** | **138.3, 140.8, 133.6** |
| `service` | 78.9, 75.3, 79.4 | 33.7, 34.2, 32.8 |
| `door` | | 25.6, 26.2, 24.6 |
| `streams` | | 4.2, 4.2, 4.0 |
| `replica` | 59.8, 56.1, 59.2 | |
| `transport` | 27.5, 26.9, 28.0 | 1.1, 1.1, 1.1 |
| `core` | | 51.1, 51.9, 49.4 |
| `apply` | 13.9, 12.6, 13.6 | 9.9, 10.1, 9.4 |
| `maintain` | 1.3, 1.1, 1.1 | 0.8, 0.9, 0.8 |
| `checkpoint` | 4.4, 2.2, 2.4 | 1.7, 1.8, 1.6 |
| `wal` | 10.7, 8.3, 8.9 | 9.3, 9.6, 9.1 |
| Linearizable reads' p99, ms | 297, 296, 299 | 296, 296, 297 |

A replica takes 71% of the processor that it did, by the medians. **But waits are a little worse at this rate**, in all three pairs: the p50 by 5 ms, the p99 by 3 to 4 ms, and the worst site's gap by 22 to 49 ms.
The longest wait rose from under 0.6 s to 1.3 or 1.4 s. It is about as long in `weather-50k`, which has the same faults. We have not traced any of these.

## The new commit alone: overload and idling

`sustained --duration 10` offers 150,000 appends a second, from 400 clients and with no fault. **That rate is not held.** The checker found every promise kept, because it excuses refusals at that rate as overload.

| run | answered a second | refused of 1,498,712 | p50, p99 in ms | cores | µs an append | MiB | bytes a byte | withheld, by the lab's count |
|---|--:|--:|---|--:|--:|--:|--:|--:|
| 1 | 148,626 | 12,449 | 2,863; 14,273 | 2.30 | 15.5 | 734 | 8.00 | 0.2 |
| 2 | 148,056 | 18,148 | 1,840; ∞ | 2.22 | 15.0 | 617 | 8.73 | 0.5 |
| 3 | 147,955 | 19,166 | 1,637; ∞ | 2.25 | 15.2 | 627 | 8.43 | 0.4 |

Answers that came after the 10 s are counted, and the processor time for them is not. So the rate is no throughput, and the µs are too low. The lab's own load was not kept, so these runs do not say whether the replicas or the lab's clients were the limit.

With `sustained --duration 15 --load 0`, the lab's clients are connected and send no call, and the lab reads each replica's metrics once a second. A replica then took 0.030, 0.035 and 0.032 cores, against a target of 0.010, and 58 to 60 MiB.
`core` was the busiest thread, with 0.013 to 0.016.

## What is left

- The processor: 1.54 cores against the target of 0.7. `core`, `door`, `apply` and `maintain` are three quarters of it.
- The longest waits, and the 5 ms at the median of `weather`. Start with `quorumline-lab slowest` on a run of each commit.
- The highest rate that `sustained` holds, which these runs only show to be under 150,000, and what limits it.
- The new commit on a host that withholds several percent of the cores, and on real disks.
