# Why `weather` had become slower, and what running costs

**The problem.** At 5,000 appends a second, `weather` was [slower than in release 0.3.0](against-0.3.0.md): by 5 ms at the median and 3 to 4 at p99, and its longest wait was 1.3 s where it had been 0.56.

**Our guesses were wrong.** We suspected the door's rests for the median, and calls over UDP for the longest wait. Later we suspected the slow disk for that too, since `weather-50k` has its longest wait there.
The causes were two bugs in single phases of the scenario. We found each by cutting its phase out of `weather`, with 70 to 140 clients so that seven cores could play it, and reading the logs.

| cause | the clue | its own gain, on that phase |
|---|---|---|
| [1010](bugs/1010-a-pause-collapsed-the-links.md): after a pause, every link to the replica fell to as little as 16 KB/s | The slow appends had been committed on time. Their outcomes came from five peers exactly 1 s late, which is when they are repeated. | Longest wait 439 ms in one run, from 1,180, 1,281, 517 and 486. Current after 4.1 s, from 5.0 to 6.6. |
| [1011](bugs/1011-a-slow-disk-lost-the-first-place.md): a disk of 300 ms counted as hung, by turns | "The hedging order changed" five to eight times after the warm-up, and twice with the fix. | p50 224 and 225 ms, from 233 and 252. p99 297 and 301, from 304 and 679. Two alternated pairs on a busy host. |

The player had shown neither. It timed a paused replica's packets as 0.3.0 did, which is now corrected. It still charges a group of the WAL one sync, so play a slow disk there with three times the delay.

## A third change: whom a split slot waits for

On the busy host, a slow disk twice met a gap of 750 to 840 ms at every site. We took those for split slots, which wait a whole retry delay for every voter that is heard, even one whose syncs take longer than that.
Such a voter is now left out. In the player, with one disk of 600 ms and 700 appends a second:

| | before | after |
|---|---|---|
| The first proposer stalls for 18 to 21 ms, eight times: the longest wait on three seeds | 760, 746, 751 | 631, 629, 622 |
| … p99.9 | 689, 694, 716 | 557, 575, 561 |
| `mode = "symmetric"`, one seed: p50, p99 | 405, 729 | 373, 456 |

## The result

`sim` builds of `ac593acf` and `8ea7a5db`, under the second's lab, with the data in memory. In each pair both ran at the same time, each on 16 of 32 cores, and the second pair changed halves. That costs each about a sixth more
processor time than a run alone, and we think 2 ms at the median: `ac593acf` has 228 here, where its forerunner had 226 alone. The host withheld 3 to 8 core-seconds from each. Every append was answered, and every promise kept.

| `weather` | before | after | 0.3.0, earlier and alone |
|---|---|---|---|
| p50, ms | 228.4, 229.4, 228.5 | **223.9, 223.4, 223.1** | 221 |
| p99 | 319.8, 319.4, 319.5 | **316.9, 315.5, 314.9** | 316 to 317 |
| p99.9 | 384, 384, 408 | 381, 379, 379 | 378 to 380 |
| The longest wait | 598, 1,275, 1,490 | **488, 483, 496** | 547 to 570 |
| The worst site's gap | 163, 242, 170 | 176, 194, 185 | 157 to 162 |
| The paused replica is current after, s | 7.0, 7.2, 6.1 | **3.9, 3.6, 3.2** | |
| A replica's peak memory, MiB | 510, 512, 443 | 417, 387, 393 | 384 to 411 |
| A replica's cores | 0.83, 0.81, 0.77 | 0.82, 0.81, 0.77 | |

| `pause`, one such pair | p50 | p99 | p99.9 | longest | the worst site's p99 | current after |
|---|--:|--:|--:|--:|--:|--:|
| Before | 242 | 284 | 779 | 1,402 | 419 | 5.1 s |
| After | 239 | 284 | 318 | 484 | 286 | 3.3 s |

**`weather-50k` gained nothing that one run can show.** Alone on 32 cores it had a p50 of 236, a p99 of 334, a p99.9 of 401 and a longest wait of 1,320 ms, as before. At that rate the slow disk still costs the first place.

## What running costs

| appends a second | a replica's cores | target | of which |
|---|--:|--:|---|
| None, with 400 clients connected | 0.034 | 0.01 | `core` half, in 100 to 140 runs a second. `service` a third, which includes the clients' probes and the lab's reading of metrics. |
| 1 (`trickle`) | 0.13 | 0.05 | `core` 0.11, in about 750 runs a second: each peer's heartbeat, repair and report is a turn. |
| 5,000 (`weather`, above) | 0.77 to 0.82, or 0.69 alone | 0.35 | `core` 39%, `service` 22%, `door` 18%. `service` is the scenario's reads and subscribers. |

**All three are missed.** We removed one timer, which looked at the members twenty times a second. That took `service` from 175 and 187 runs a second to 161 and 160, and under a thousandth of a core.
A run of `core` takes 140 to 190 µs on cold caches. In a profile of `trickle`, the strategy and agreement have 19%, the kernel 15% and the links' turn 13%, and no function has 4% by itself. So only fewer turns would help.
Those mean slower heartbeats, which [were tried and reverted](quiet-turns.md#the-slower-heartbeats-were-reverted), or longer rests, which every append would wait for.

A lone put in one room meets no rest: neither `core` nor the door rests where a majority is within 5 ms. We read that in the code, and did not time it again.

## What is left

- **The p99 of `weather` misses 310 by 5 to 7 ms.** The player had 306 before these changes. Seconds 48 and 49 hold 36% of the slowest 1%, and seconds 73 and 74 about 20%. By hand, no other first proposer gets the slow sites of
  either below about 290 to 320 ms. The p99 lies on the plateau of San Jose's clients in seconds 72 to 75, so every millisecond on their path shows. The door's rests are [0.8 ms of that](the-door-in-step.md).
- **The longest wait of `weather-50k` has another cause.** Earlier runs had it near the slow disk's end. We suppose that it is [the few appends that a stalled store has been given](bugs/922-a-slow-disk-made-a-replica-deaf.md),
  which no peer's outcome can answer, until their client moves them after 1.1 s. That is not traced.
- At 50,000 a second, the paused site's clients wait 340 ms in seconds 20 and 21, which are a fifth of the slowest 1%. In the player's `weather` they wait under 280 from second 21 on. It is not traced, and is the likeliest margin for that p99.
- The worst site's gap is 15 to 35 ms above 0.3.0's. It is not traced. The player had 176 ms.
