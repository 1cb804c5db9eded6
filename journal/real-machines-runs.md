# Runs on separate machines, before release 0.1.0

The [lab](../testing/lab/README.md) puts everything on one machine, with a network of its own making. These runs of commit `88b654b` used fourteen
machines, the kernel's TCP and UDP, and TLS for clients. The cluster was founded as in [operations.md](../docs/operations.md), with default
settings but for `[listen]`, and was loaded and checked with [`drive` and `merge`](../testing/lab/README.md#at-your-own-cluster).

| | |
|---|---|
| replicas | Seven virtual machines: 4 cores (AMD EPYC), 16 GiB, and 8 GiB for data. |
| load | One more of that size at each site. `steady.toml`: 5,000 appends and 2,500 reads a second, and seven subscribers. |
| network | Tunnels with 1,500-byte packets. The round trips of `steady.toml` were injected, with up to 4 ms of jitter and no cap. TCP used CUBIC. |
| noise | The hosts were shared. In the hour, a replica's machine lost a median of 1 to 6% of its time to other guests, and in its worst second 19 to 57%. The load was 2.6 ms late at p99. Speeds may differ twofold between machines. |
| clocks | A fifteenth machine, which no fault touched, kept copies of the histories and gave the time. The load machines stayed within 0.6 ms of it, and real-time order was checked to 3 ms. |

Every history was checked whole. Every promise that the checker can see was kept, and no append that had a majority went unanswered.
Times are in milliseconds, and waits are those of appends.

## One fault at a time

Two runs, of 2.5 million appends each. Each cell has the first, then the second. The load was 4.3 ms late at p99.

| case | seconds | p50 | p99 | worst | p99 stretch | longest gap |
|---|--:|--:|--:|--:|--:|--:|
| Healthy | 45 | 170, 174 | 283, 277 | 448, 347 | 1.53, 1.52 | 6, 53 |
| 1% loss between all sites | 61 | 170, 171 | 284, 279 | 302, 303 | 1.54, 1.53 | 6, 7 |
| iad to lhr at 3 s | 30 | 177, 186 | 278, 275 | 327, 294 | 1.56, 1.56 | 7, 7 |
| iad, the first in the order, paused | 30 | 259, 254 | 292, 286 | 429, 458 | 1.76, 1.74 | 39, 42 |
| ... after it woke | 15 | 184, 177 | 289, 285 | 343, 342 | 2.55, 1.87 | 6, 7 |
| iad, sjc and lhr silently without power | 33 | 364, 364 | 440, 875 | 1,003†, 1,318† | 1.44, 2.82 | 71, 432 |
| ... after their return | 20 | 205, 207 | 329, 421 | 636‡, 757 | 2.12, 2.23 | 383‡, 146 |
| From 5 s after a power loss on all seven ended | 15 | 172, 176 | 275, 274 | 287, 289 | 1.52, 1.51 | 6, 6 |
| Replicas' clocks up to 22 minutes apart | 20 | 169, 170 | 277, 274 | 291, 287 | 1.51, 1.51 | 5, 6 |
| gru's disk full | 15 | 171, 174 | 279, 277 | 476, 489 | 1.54, 1.51 | 6, 6 |
| iad's machine destroyed | 60 | 253, 254 | 290, 287 | 467, 459 | 1.71, 1.72 | 119, 114 |
| ... from its replacement's start | 54 | 184, 189 | 290, 286 | 461, 457 | 2.14, 2.45 | 55, 67 |

† The worst of the whole run, as the fault began. ‡ In the second between their starts.

- **Healthy, lossy and paused, the p99 is within 11 ms of the lab's** 272, 280 and 284.
- **Losing three in silence is slower than in the lab**, where their sockets close and the p99 is 419. Every site waits about a second at first;
  from 3 s on, the p99 is 429 and 424.
- **With all seven off for 6 s**, each was ready about a second after its start, and every append of the outage was written, within 10.2 s.
  New appends waited behind those for some 3 s more.
- **A full disk** stopped its replica with the documented message. Given room, it served within 4 s of its start.
- **The destroyed machine** was replaced by a new one with `member replace`, under the same name and address. It was ready 7 and 9 s
  after its start and held the whole 2 GB of log after 34 and 36 s, under full load.

## An hour of random faults

One run. The load also had two leases and 2% conditional appends. There were 267 faults, often overlapping:

| | |
|---|---|
| 67 pauses and 68 kills | of 0.6 to 60 s |
| 29 power losses of a replica | of 8 to 31 s; once, five together |
| 15 wiped disks | each followed by `rejoin` |
| 28 partitions | of one to three sites for 4 to 29 s, seven of them one way only |
| 34 spells of loss and 25 slow links | 1 to 10% of a replica's packets; round trips of 0.5 to 3 s |
| sin cut off for 15 minutes | while the other six sites kept up 4,300 appends a second |

| timed appends | unanswered | p50 | p99 | p99.9 | worst | p99 stretch | longest gap |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 16,717,270 | 0 | 210 | 415 | 972 | 9,697 | 2.25 | 751 |

Another 1,279,317 were sent from a site with no majority. They are checked, not timed.

![Each replica's memory and disk over the hour. Disk levels off once the log is full, and memory stays under 750 MiB](images/hour.svg)

| MiB, in minutes | 0–10 | 10–20 | 20–30 | 30–40 | 40–50 | 50–60 |
|---|--:|--:|--:|--:|--:|--:|
| data folder: peak of the worst replica | 2,152 | 2,125 | 2,143 | 2,173 | 2,147 | 2,157 |
| memory: peak of the worst replica | 625 | 639 | 640 | 733 | 704 | 689 |
| memory: lhr's median | 495 | 577 | 572 | 580 | 614 | 621 |
| memory: syd's median | 454 | 499 | 520 | 590 | 566 | 564 |

- **No replica stopped by itself.** Each typically used 0.7 to 0.9 of a core.
- **lhr and syd were never restarted**, so that a leak would show. Their memory is nearly flat, not flat: from the second ten minutes to
  the last, their medians rose by 44 and 65 MiB, and their lows by 35 and 21. An hour cannot tell that from a slow leak.
- **The cut** left sin 3.8 million entries behind. Left alone, it served after 10 s and held the whole log after 47. Meanwhile no other
  site's p99 rose by more than 5 ms, and the first proposer stayed where it was.
- **Coming back** took a median of 1 to 4 s after a pause, a kill, a power loss or a short cut, and at most 19. After a wipe it took 5 to 27 s,
  and up to 67 s to hold the whole log.
- **The worst waits are those of a site whose cut has just ended**: mostly 2 to 5 s for the appends of the first second or two, and once
  9.7 s. With a majority in reach, no other append waited over 1.4 s.
- **With five replicas off** there was no majority for 11 s. Waits were normal 4 s after that, but 14,470 of the outage's oldest appends
  were [refused after 10 s](backlog.md#the-margin) of their 20, known not to be written.

## etcd

Version 3.7.4 on the same machines, with no TLS for clients, and its leader at iad. Two runs with each setting: 46 s healthy, then the
leader paused for 30 s. It too kept its promises.

| | healthy p50 | p99 | paused p50 | p99 | longest gap |
|---|--:|--:|--:|--:|--:|
| default timeouts | 201, 207 | 373, 375 | 383, 731 | 6,894, 9,426 | 2,368, 1,784 |
| wide-area timeouts | 213, 200 | 372, 374 | 3,344, 3,916 | 12,199, 13,166 | 3,904, 4,550 |
| Quorumline, from above | 170, 174 | 283, 277 | 259, 254 | 292, 286 | 39, 42 |

The [journal](real-machines.md) goes through the differences from the lab.

## Capped links, and three power losses

Three runs of each case at each of two commits, both from after [the flow control](../docs/architecture.md#flow-control) was replaced, and before `4bda1e4`. The later, `f2bd262`, adds a shorter handover, and a catch-up that asks for no second copies.
Every history was checked whole, with real-time order to 5 ms. Every promise was kept, and no append was unanswered or refused.

| | |
|---|---|
| machines | As above, but with 6 cores for a replica and 3 for a site's load. In many runs one replica's machine lost over a third of its time to other guests. |
| clients | The client port was open, so that the 400 writers [count separately](../testing/lab/README.md#at-your-own-cluster). |
| `shared-uplink` | Each replica's machine was capped at 70 Mbit/s in each direction, and ran its site's load too. |
| `narrow` | All that one site sent to another was capped at 20 Mbit/s. |
| `three-down` | The three processes were frozen at one instant. About a second later their machines were cut off and lost their unsynced writes. The outage lasted 35 to 39 s. |

| | target | `f2bd262` | `ae26e92` |
|---|--:|--:|--:|
| `shared-uplink`: p99 | 1,000 | 631, 573, 574 | 684, **1,040**, 690 |
| ... worst wait | | 1,427, 1,076, 961 | 1,240, 3,008, 1,407 |
| ... iad is current after a pause of 3 s, in seconds | | 13.5, 12.6, 11.9 | only after the load |
| `narrow`: p99 | 600 | 384, 381, 385 | 408, 403, 396 |
| ... worst wait | | 1,200, 1,128, 1,201 | 1,045, 1,158, 1,115 |
| ... the slowest of five paused replicas is current, in seconds | 10 | 8.0, 8.7, 7.3 | **10.6**, 10.0, 9.8 |
| `three-down`, the outage alone: p99 | 500 | 420, 419, 440 | **537**, 429, 456 |
| ... worst wait | | 973, 971, 986 | 943, 1,062, 1,017 |
| ... longest gap in its first 3 s | | 41, 35, 41 | 162, 49, 90 |

A replica counts as current when it first answers a linearizable read.

- **With 70 Mbit/s, a replica that was paused for 6 s does not become current while the load lasts.** Its peers' history runs out before it has fetched what it missed, and it must copy their state.
  It answers its site's appends meanwhile, but its reads go elsewhere and its subscribers lag by half a minute.
- **The 1,040 ms** came while iad was paused. sjc then carries two sites' appends through one uplink, and they waited up to 3 s. Every site waited about a second at the end of that pause.
- **The 537 ms** was half a second in which every site waited up to 0.9 s. That is how a split slot looks, but that run logged no votes.
- **Three sites that are cut off cost more than three that lose power**, because a cut also drops the packets in flight. The silent power losses in the first table of this page began with such a cut.
  At `f48be3e`, the worst wait at a survivor's site was 650 to 1,280 ms over seven cuts.

## Not covered

- A real wide area.
- A disk that ignores or reorders syncs. Power loss was simulated, by killing the programs and dropping their unsynced writes.
- A process that lives for more than an hour.
