# The next release against 0.3.0

**The question.** The day's changes to the data path had been timed one by one, and against unreleased commits. What does a user of 0.3.0 gain from all of them together?

[The release's own runs](#the-release) come near the end. The sections before them are of an earlier commit.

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

## What was left then

- The processor: 1.54 cores against the target of 0.7. `core`, `door`, `apply` and `maintain` are three quarters of it.
- The longest waits, and the 5 ms at the median of `weather`. Start with `quorumline-lab slowest` on a run of each commit.
- The highest rate that `sustained` holds, which these runs only show to be under 150,000, and what limits it.
- The new commit on a host that withholds several percent of the cores, and on real disks.

## The release

**Method.** `a93d8499` was built by `cargo xtask package`, so with [a guided compiler](less-processor.md), which took 550 s beside other builds. `f901489a` was built with `--release`. Each is what its release packages, except that only the new one was static.
Both ran under the new lab, in the `sim` profile, with the data on tmpfs and no warm-up run. Later commits changed backups and restores, and were not measured.

`weather-50k` had all 32 cores, and the two took turns. To save time, they played `weather` at the same moment, on 16 pinned cores each, and swapped halves in the second round.

**The host was noisy this time.** "Withheld" is the lab's count of core-seconds during the load, of 3,840 in `weather-50k` and 1,920 in `weather`. By the host's own count it withheld 91, 23 and 391 from 0.3.0's runs of `weather-50k`.
From the new runs, each with the `weather` pair that followed it, it withheld 532, 825 and 33. No run was repeated or left out.

| `weather-50k` | p50, p99, p99.9, longest in ms | worst site's p99; gap | unanswered of 5,998,664 (refused) | reads' p99 | cores | MiB | bytes a byte | withheld | the lab's lateness |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| 0.3.0, 1 | 303, ∞, ∞, ∞ | ∞; 798 | 67,873 (65,347) | 2,569 | 2.31 | 909 | 7.74 | 76 (2%) | 10.4 |
| 0.4.0, 1 | 258, **361**, 452, 1,432 | 400; 249 | 0 | 367 | 1.49 | 855 | 7.58 | 418 (11%) | 5.6 |
| 0.3.0, 2 | 292, 5,739, 19,841, ∞ | 14,669; 569 | 5,926 (5,875) | 2,142 | 2.30 | 908 | 7.93 | 22 (0.6%) | 3.8 |
| 0.4.0, 2 | 263, **720**, 1,015, 4,405 | 843; 511 | 0 | 752 | 1.43 | 909 | 7.77 | 229 (6%) | 6.8 |
| 0.3.0, 3 | 558, ∞, ∞, ∞ | ∞; 629 | 238,646 (219,984) | 2,813 | 2.14 | 921 | 8.17 | 345 (9%) | 8.6 |
| 0.4.0, 3 | 234, **328**, 399, 677 | 380; 176 | 0 | 313 | 1.33 | 852 | 7.48 | 19 (0.5%) | 2.6 |

0.3.0 broke `Progress` in each run, and 0.4.0 kept every promise. That answers a question that was left above: **the new release does not collapse on a host that withholds 6 to 11% of the cores,** while 0.3.0 does at 0.6%.
But its p99 suffers. The second run lost less than the first and was far worse. We suppose that its losses came in a burst during a fault, but we did not keep its timeline, so a cause in the replicas is not ruled out.

| `weather` | p50, p99, p99.9, longest in ms | worst site's p99; gap | reads' p99 | subscribers' p99 | cores | MiB | bytes a byte | withheld |
|---|---|---|--:|--:|--:|--:|--:|--:|
| 0.3.0, 1 | 223, 321, 384, 521 | 368; 175 | 303 | 351 | 0.98 | 430 | 9.60 | 41 (2%) |
| 0.4.0, 1 | 223, **316**, 379, 487 | 369; 167 | 296 | 354 | 0.64 | 384 | 9.42 | 43 (2%) |
| 0.3.0, 2 | 225, 335, 552, 697 | 375; 395 | 319 | 378 | 0.98 | 421 | 9.51 | 266 (14%) |
| 0.4.0, 2 | 225, **325**, 397, 498 | 371; 229 | 312 | 365 | 0.69 | 385 | 9.34 | 304 (16%) |
| 0.3.0, 3 | 221, 317, 379, 516 | 368; 167 | 298 | 349 | 0.91 | 380 | 9.60 | 1.2 |
| 0.4.0, 3 | 222, **315**, 378, 472 | 368; 181 | 295 | 353 | 0.59 | 388 | 9.42 | 1.0 |

Both answered all 599,908 appends and kept every promise. The new p99 is lower in each pair, by 2 to 10 ms, and a replica takes about two thirds of the processor.

| µs an append in 0.4.0 | all | `core` | `door` | `apply` | `maintain` | `wal` | `checkpoint` | `service` | `streams` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `weather-50k`, 1 | 29.7 | 8.4 | 6.0 | 4.0 | 3.3 | 2.1 | 1.9 | 2.2 | 1.1 |
| 2 | 28.6 | 8.0 | 5.8 | 3.8 | 3.3 | 2.0 | 1.7 | 2.2 | 1.1 |
| 3 | 26.5 | 7.6 | 5.5 | 3.7 | 2.9 | 2.1 | 1.7 | 1.6 | 0.9 |
| `weather`, 3 | 117.8 | 44.1 | 21.4 | 8.1 | 0.7 | 9.1 | 1.8 | 27.2 | 3.6 |

0.3.0 took 46.8, 46.0 and 44.5 µs in `weather-50k`. The quiet run's 1.33 cores are 14% under `322ca791`'s, where [the small trials](less-processor.md) had promised about 20%.

### Idling, and beside a backup

These are of a `--release` build of `cbd6f6f0`, on a quiet host.

| | three runs |
|---|---|
| A replica's cores, idle (`sustained --duration 15 --load 0`) | 0.029, 0.032, 0.034, in 54 to 55 MiB |
| At one append a second (`trickle --duration 20`) | 0.110, 0.115, 0.124 |
| The p99 of `steady --duration 30` | 271.3, 271.3, 271.3 |
| The same beside `quorumline backup --follow`, which stored 193 MiB | 271.3, 271.2, 271.4 |

Each pair of `steady` ran at the same time, on halves of the machine that were swapped each round. The backup reached the replicas over loopback, and not over the emulated links. So this shows what it costs a replica, and not what it costs an uplink.

### Target by target

| | target | 0.4.0 | |
|---|---|---|---|
| `weather-50k`: the median run's p99 | 335 ms | 361 | **missed**; 328 in the one quiet run |
| … the worst run's p99 | 450 in six runs | 720 in three | **missed** |
| … p99.9 | 750 | 452, 1,015, 399 | **missed** in one run |
| … unanswered | none | none | met |
| … the worst site's p99; its gap | 450; 500 | 400, 843, 380; 249, 511, 176 | **missed** in the same run |
| … memory | under 1 GiB | 852 to 909 MiB | met |
| … bytes between replicas for a byte of values | 7.2 | 7.48 to 7.77 | **missed** |
| `weather`: p99 | 310 | 315 to 325 | **missed** |
| … the worst site's p99; its gap | 450; 500 | 368 to 371; 167 to 229 | met |
| … through etcd's client and a proxy | 350 | [319 to 324](against-etcd-0.4.0.md#quorumline-across-regions) | met |
| A replica's cores: idle, and at 1, 5,000 and 50,000 a second | 0.01, 0.05, 0.35, 0.7 | 0.032, 0.115, 0.64, 1.43, as medians | **all missed** |
| A continuous backup's cost at the p99 | under 5% | under 0.1% | met |
| Puts in one room | | [All below their targets](against-etcd-0.4.0.md#in-one-room) | **missed** |

`sustained` and `saturated` were not played again.

## A later comparison, whose figures were lost

The data path changed after `a93d8499`. So `09335ee9`, built by `cargo xtask package` in 717 s beside other builds, and the `--release` build of `f901489a` played `weather-50k` in turn, three times each, by the method above.
**The runs gave no latencies, and no verdict on any promise.** Our script called a function to print each report, and a slip had cut out its definition. The reports went with the machine. We had checked the script's syntax, and had not run it.

Only the host's own counts remain. They cover the whole machine, so the lab and its checker too, and say nothing of a replica's cost.

| in the order played | 0.3.0 | new | 0.3.0 | new | 0.3.0 | new |
|---|--:|--:|--:|--:|--:|--:|
| The run took, s | 178 | 164 | 191 | 165 | 200 | 170 |
| Core-seconds used | 3,704 | 2,392 | 3,633 | 2,448 | 3,893 | 2,614 |
| Core-seconds withheld | 37.1 | 1.4 | 3.7 | 1.9 | 109.2 | 1.9 |

No time was left for `weather`. The manual's first table is therefore still that of `a93d8499`, with [its p99 of 720 ms on a host that withheld 6%](withheld-time.md).
Three changes in `09335ee9` were reverted afterwards, so the next comparison should take a later commit.
