# Release 0.4.0 against etcd

**The questions.** The README's comparison was two releases old, and etcd had never finished `weather` in the lab. Why not, and how do the two compare now?

## Why `weather` never finished

It was our time limit of 240 s, and no fault of the lab's. Every wait of a run is bounded, but a cluster that has collapsed uses them all: 10 s of warm-up, 120 of load, 20 for the last calls, 20 for the subscribers
and 180 for the replicas to settle. With a limit of 400 s, each of seven runs ended with a report, in about 340 s. The lab was not changed.

**etcd answers next to nothing there,** and that first looked like a broken harness. The history of one run shows 10,282 puts answered, all of them due in the warm-up, with waits that grow until they pass the clients' 20 s.
The cause is loss, and not the faults. etcd's leader sends each follower the log over one TCP connection. With 0.1% loss and a round trip of 100 ms, Cubic carries about 0.6 MB/s
([the model and the kernel agree](tcp-model.md) on such rates), and the load is 5 MB/s. BBR would do better, and the lab has no model of it. So that row says more about TCP than about Raft.
To compare the protocols under `weather`'s faults, we added a run at 200 writes a second, which TCP can carry.

## etcd across regions

etcd 3.7.4 with the lab of `ac593acf`, on a virtual machine with 32 AMD EPYC cores and data on tmpfs. Three scenarios ran at once, each pinned to 10 or 11 cores. Default timeouts and those of etcd's tuning guide
took turns, three times each. Each cell has the p99 of a put in ms, or the share that was unanswered after 20 s if that was over 1%.

    quorumline-lab run SCENARIO --system etcd --etcd-timeouts default|wide-area --disks /dev/shm

| scenario | default timeouts | wide-area timeouts |
|---|---|---|
| `steady`, 30 s | 367, 361, 367 | 372, 363, 414 |
| `pause` | 10,014; 6,529; 4,731 | 11,331; 6,457; 16,924 |
| `three-down` | 62%, 28%, 10% | 17%; 15,542; 33% |
| `weather --load 0.04` | 3,150; 2,854; 5,293 | 4,074; 9,425; 4,212 |
| `weather` | 99.9%, 100%, 99.9% | 99.9%, 100%, 99.8% |
| Core-seconds that the host withheld from the round | 58, 163, 45 | 74, 28, 439 |

etcd kept every promise that the lab checks. Its longest gaps without an answer were 1.4 to 2.0 s in `pause` with default timeouts, so most of its p99 there is the backlog after the election.
These six runs are worse than [its best of 0.2.0's time](figures-of-0.2.0.md), 3,904 in `pause` and 7,293 in `three-down`. We did not trace why. The pinning, which leaves a member about one core for its backlog, may be part of it.

One more run of `pause` with default timeouts, made for the README's plot on 11 cores of a quiet host, had a p50 of 335 and **a p99 of 3,550, the best of all seven**. So the README quotes that one.

## Quorumline across regions

A `--release` build of `cbd6f6f0`, under that commit's lab in the `sim` profile, on a machine of the same kind. Again three scenarios ran at once, on 10 cores each and 12 for the last row. Every append was answered, and every promise kept.
The host withheld 9.8, 2.2 and 6.8 core-seconds from the three rounds, **which is far less than from etcd's**.

| scenario | floor | p50 | p99 | p99.9 | longest | the worst site's p99; its gap | the lab's lateness at p99 |
|---|--:|---|---|---|---|---|---|
| `steady`, 30 s | 200 | 168, 168, 168 | **272, 272, 273** | 276, 274, 277 | 284, 285, 285 | 275, 274, 276; 21, 25, 31 | 1.4, 0.9, 1.5 |
| `pause` | 250 | 240, 239, 240 | **286, 284, 285** | 350, 334, 322 | 487, 496, 495 | 313, 288, 294; 150, 146, 162 | 1.4, 1.0, 1.5 |
| `three-down` | 400 | 277, 268, 269 | **935, 781, 727** | 1,448; 1,115; 1,061 | 2,745; 1,459; 1,285 | 1,122, 879, 827; 738, 723, 559 | **47, 49, 42** |
| `weather --load 0.04` | 300 | 218, 218, 218 | **312, 319, 314** | 374, 378, 374 | 466, 621, 424 | 367, 367, 367; 293, 292, 285 | 2.4, 1.2, 1.5 |
| `weather --stock-client` | 300 | 228, 226, 226 | **324, 319, 319** | 410, 393, 386 | 498, 548, 553 | 377, 373, 374; 253, 248, 212 | 2.7, 1.6, 1.7 |

Whole `weather` is in [the comparison with 0.3.0](against-0.3.0.md#the-release). The last row calls as etcd's library does, through a proxy in each site. **It meets its target of 350,** where 0.2.0 had 567 through a follower.

The README's plot has the first run of `pause`, which is the worst, and etcd's seventh. Each point is the higher p99 of two quarter seconds.

### `three-down` was short of cores

Its p99 was 424 in 0.2.0's time, so we first took these runs for a regression. But the lab itself was over 40 ms late in each of them. It serves three replicas' disks through FUSE in this scenario, on the same ten cores.
So we played it once more, with 0.3.0 and [the packaged release](against-0.3.0.md#the-release) at the same time, on 16 cores each:

| | p50 | p99 | p99.9 | longest | the worst site's p99; its gap | the lab's lateness | core-seconds withheld |
|---|--:|--:|--:|--:|---|--:|--:|
| 0.3.0 | 262 | 441 | 750 | 1,133 | 655; 279 | 0.9 | 5.4 |
| 0.4.0 | 262 | 442 | 689 | 942 | 557; 275 | 1.0 | 6.0 |

The new release's p99 was 416 to 418 during the outage, and peaked at 739 when the power failed and at 883 when it came back. That is one run, in which the build differs as well as the cores.
The README keeps 935, since etcd had as few cores as that run. etcd's figures in this row may be too high for the same reason.

## In one room

    cargo xtask versus -duration 500ms -only ROWS

The same build, with three replicas of each system on one ext4 disk and nothing else running. The host withheld 4.7 core-seconds in 113 s. We chose the 25 rows before the run, and left out Python, the gateway and most of HTTP.
A ratio is our rate over etcd's, or etcd's wait over ours for the paced watch: the median of three alternated rounds, and their range. The last column is [the earlier table's](against-etcd.md#one-room).

| client | row | callers | ratio | a second, ours / etcd's | p50, ms | p99, ms | 0.2.0's ratio |
|---|---|--:|---|--:|--:|--:|--:|
| each one's own | Put | 1 | **0.74** (0.68–0.84) | 501 / 636 | 1.96 / 1.54 | 2.6 / 2.2 | 1.01 |
| each one's own | Put | 64 | 1.44 (1.41–1.50) | 16,142 / 10,783 | 3.89 / 5.59 | 6.4 / 13.0 | 1.65 |
| each one's own | Put | 1,000 | 2.64 (2.62–2.65) | 77,218 / 29,141 | 11.96 / 32.59 | 29.4 / 64.0 | 2.46 |
| each one's own | Linearizable get | 1 | 1.45 (1.36–1.49) | 1,350 / 992 | 0.69 / 0.93 | 1.4 / 2.4 | 1.25 |
| each one's own | Linearizable get | 1,000 | 5.44 (5.18–5.66) | 399,645 / 73,315 | 2.23 / 12.54 | 9.0 / 33.6 | 5.33 |
| each one's own | Stale get | 1 | 1.63 (1.60–1.66) | 3,150 / 1,917 | 0.27 / 0.47 | 0.7 / 1.0 | 1.40 |
| each one's own | Stale get | 1,000 | 4.00 (3.58–4.26) | 510,435 / 127,559 | 1.59 / 6.04 | 9.0 / 26.9 | 4.32 |
| each one's own | List 10,000 keys | 1 | **0.82** (0.75–1.02) | 15 / 20 | 64.18 / 49.66 | 79.7 / 65.0 | 1.33 |
| each one's own | Watch of a burst | 1,000 | **0.76** (0.58–0.83) | 941,224 / 1,387,940 | 260.95 / 235.74 | 472.8 / 347.6 | 1.78 |
| HTTP | Put | 64 | 1.44 (1.42–1.57) | 12,615 / 8,759 | 4.74 / 6.95 | 11.0 / 14.3 | 1.76 |
| etcd's | Put | 1 | **0.68** (0.67–0.69) | 467 / 686 | 2.08 / 1.43 | 3.2 / 2.2 | 0.92 |
| etcd's | Put | 64 | 1.33 (1.23–1.38) | 13,210 / 10,769 | 4.65 / 5.64 | 8.4 / 16.1 | 1.42 |
| etcd's | Put | 1,000 | 2.37 (2.09–2.49) | 55,584 / 24,299 | 16.48 / 36.23 | 32.9 / 80.8 | 2.15 |
| etcd's | Compare-and-set | 64 | 1.35 (1.30–1.49) | 13,848 / 9,350 | 4.48 / 6.34 | 10.8 / 17.2 | 1.52 |
| etcd's | Linearizable get | 1 | 1.08 (1.04–1.10) | 1,197 / 1,153 | 0.82 / 0.84 | 1.4 / 1.4 | 1.16 |
| etcd's | Linearizable get | 1,000 | 2.34 (2.25–2.39) | 159,185 / 67,916 | 5.78 / 13.01 | 15.8 / 35.1 | 2.30 |
| etcd's | Stale get | 1 | 1.18 (1.09–1.24) | 2,492 / 2,048 | 0.38 / 0.46 | 0.8 / 1.0 | 1.24 |
| etcd's | Stale get | 1,000 | 1.51 (1.41–1.60) | 204,883 / 130,286 | 4.07 / 6.06 | 16.5 / 26.7 | 1.60 |
| etcd's | List 10,000 keys | 1 | 1.09 (1.05–1.35) | 22 / 20 | 45.00 / 50.95 | 52.2 / 60.6 | 1.13 |
| etcd's | Paced watch | 1 | **0.77** (0.76–0.94) | 22 / 22 | 3.15 / 2.47 | 3.5 / 3.0 | 0.99 |
| etcd's | Watch of a burst | 1,000 | 1.35 (0.91–1.43) | 1,798,449 / 1,711,302 | 118.51 / 142.72 | 247.0 / 249.7 | 1.44 |
| etcd's | Keep-alive | 1 | **0.32** (0.32–0.34) | 1,152 / 3,340 | 0.70 / 0.29 | 2.5 / 0.6 | 0.40 |
| etcd's | Keep-alive | 1,000 | 5.85 (4.12–11.10) | 371,219 / 63,416 | 2.53 / 13.11 | 8.2 / 92.1 | 14.3 |
| etcd's | Keep-alive away from the leader | 1 | **0.96** (0.89–0.98) | 1,411 / 1,471 | 0.68 / 0.65 | 1.2 / 1.1 | 0.98 |
| etcd's | Lock and unlock | 1 | **0.70** (0.65–0.72) | 224 / 312 | 4.42 / 3.17 | 6.0 / 4.5 | 0.96 |

| target | result | |
|---|---|---|
| Puts by 1, 64 and 1,000 callers: 1.5, 4 and 6 | 0.74, 1.44 and 2.64 | **missed** |
| Through etcd's client: 1.2, 3 and 4 | 0.68, 1.33 and 2.37 | **missed** |
| Nothing is slower than in etcd | Eight of the 25 rows are | **missed** |

A lone write has been slower than etcd's [since 0.3.0](did-0.3.0-slow-the-main-job.md#a-lone-put), which syncs the anchor too, and the lock and the paced watch each wait for lone writes. We timed the lone put again on another such machine, with 1,000 keys loaded:

| ratio to etcd, and its range | each one's own client | etcd's client | our servers' µs a put |
|---|---|---|--:|
| 0.3.0, `--release` | 0.80 (0.80–0.82) | 0.77 (0.75–0.79) | 2,667; 2,734 |
| 0.4.0, packaged | 0.89 (0.89–0.93) | 0.83 (0.81–0.84) | 1,958; 2,026 |

So the packaged binary is ahead of 0.3.0, and still behind etcd. The plain build was not timed there, and may be behind 0.3.0.

Our own Go client's listing and burst have fallen behind etcd's since 0.2.0, while the same rows through etcd's client have hardly moved. That was [1130](bugs/1130-fragments-were-copied-five-times.md). The others are [1100](bugs/1100-slower-than-etcd-in-one-room.md).

### The rows that were left out

`versus` now also has transactions of 16 puts, values of 1 MB and `-tls`, with which both systems' clients use mutual TLS under the same certificates. This is a survey: one round of 0.3 s for each row, in the `sim` profile, with
everything on four cores of a busy machine and one disk. Runs there differ by a fifth or more, and lone calls fare worse than on 32 cores. It has the fixes of [1130](bugs/1130-fragments-were-copied-five-times.md) and of
[the WAL's `stat`](a-lone-put.md#against-the-floor). Each cell is our rate over etcd's, by one caller and then by 64, or by eight for 1 MB.

| | Go library | etcd's client | HTTP | Python |
|---|--:|--:|--:|--:|
| Stale get | 1.39; 3.12 | 1.44; 1.50 | 6.80; 2.59 | |
| Linearizable get | 0.79; 1.74 | 0.74; 1.24 | 1.28; 2.75 | 0.62; 0.98 |
| The same with TLS | 0.69; 2.90 | 0.87; 1.91 | 1.02; 3.18 | |
| List 10,000 keys | 1.27 | 1.18 | 2.27 | |
| The same with TLS | 1.12 | 1.21 | 2.17 | |
| Get of 1 MB | 1.58; 1.71 | 1.31; 1.41 | 1.75; 2.52 | |
| Put | 0.53; 1.03 | 0.45; 1.14 | 0.59; 1.64 | 0.36; 1.26 |
| The same with TLS | 0.43; 2.02 | 0.47; 1.57 | 0.76; 2.15 | |
| Compare-and-set | 0.59; 1.57 | 0.49; 1.15 | 0.68; 1.71 | |
| Transaction | 0.62; 1.88 | 0.50; 1.04 | 0.77; 1.62 | |
| Put of 1 MB | 0.60; 0.74 | 0.71; 0.77 | 1.86; 1.47 | |

TLS changes no verdict. What is slower is a lone caller's write through any interface, a lone read that asks a majority, and large puts. Python's lone put had 0.67 when it was traced. On a quieter disk the lone transaction
was the worst write, at a third of etcd's rate, and [that is fixed](values-ahead-in-one-room.md), to 0.6 to 0.9.
