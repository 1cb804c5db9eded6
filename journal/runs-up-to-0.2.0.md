# Runs up to 0.2.0

The manual once listed these runs, each of the commit that it names. [Performance](../docs/performance.md) has the figures of the release.

## Seeds of the simulator

**The 100,000 fresh seeds that we aimed for were not run.** On our busy machine a plain seed took 0.8 core-seconds, one with bad strategies 10 s and a long run 15 s. A profile of plain seeds is flat:
the simulator and its checks take 4%, and most of the rest is the replicas' own ticks, allocation and the kernel.

| code | fresh seeds | which | failures |
|---|--:|---|---|
| `0276e646`, the release's | 3,000 | Slices of each ten thousand from 500000000, of every kind. 1,100 have `--old-disks`, and the slow kinds are few. | None |
| `a70d0df7` | 1,700 | Plain ones, from 410000000. The six that were under way when we stopped have no verdict, and 410001618 had been slow. | None |
| `a70d0df7` | 2,760 | Images, twins, long runs, bad strategies and `--old-disks`, from 413000000 | None |

These kinds of failure were seen earlier, and not in those runs. So few seeds cannot show that a rare one is gone.

- 93003788 waited for a request that the simulator's driver never repeated. That timeout is now in the shipped replica (`bulk/asker.rs`), so the simulator has it too.
- The [false alert of a fork](bugs/false-fork-after-a-move.md) and the [storm of 310006174](bugs/storm-of-roll-calls.md) are fixed, and have tests. The storms of 310006506 and 310002075 were never traced.

The 47 scripts that reproduce earlier bugs of lost data, wrong answers, clients and operation were played at `0276e646`. 46 passed. The one for [L3](bugs/l3-damage-passed-for-a-torn-tail.md) crashes
before it does any damage, because it expects the WAL's frames at byte 56, where version 3 has none. With that offset corrected it passed twice at `a70d0df7`. In earlier runs of a slow build on a starved machine, L1 got a 503 for its
last read, a write in E3's set-up failed, and E6 resumed after 15 s in place of 2. Those three were not traced.

An earlier run had 5,400 fresh seeds, and **two failed**. Neither lost data or gave a client a wrong answer.

| options | failures |
|---|---|
| `--from 310000000 --seeds 2500` | 310000273 [raises a false alert of a fork](bugs/false-fork-after-a-move.md). |
| `--from 311000000 --seeds 2000 --old-disks` | None |
| `--from 310007000 --seeds 600` | None |
| `--from 310006000 --seeds 300` | 310006174 exceeds the bound on work. |

[The journal](runs-up-to-0.1.0.md) has longer runs of earlier code, and [the bugs that they found](simulator.md).

The scenario player's p99 was 1 to 8% below the lab's at `5005cc1`. Against the network adversary, a slot took 1.2 to 1.6 rounds at `873e937`. The measurements of paced subscriptions are from `33c1bbd`.

## Followers

In `scenarios/lossy-followers.toml`, as recorded at `32a9994`, every entry arrived, and the p99 from append to visible was 0.52 s at 0.1% loss and 0.57 s at 1%, two hops from the replicas.
Those are single runs on a shared host. When that host was badly overloaded, the same scenario took seconds, and so did its appends.

`scenarios/followers.toml` is peak load on the reference network, with 24 followers of the whole log, 240 of a prefix
with a twentieth of it, and 10,000 subscribers. At `631c94a` the p99 from append to visible was 0.34 s and 0.37 s for the two kinds, and the
appends' p99 was 272 ms against 270 without them, in each of three runs. That was over TCP, and has not been repeated with QUIC. It was on 32 quiet cores; on 20 shared ones it misses both by far. The runs and
their caveats are in [the journal](followers.md).

## The former page on performance

Seven replicas on five continents, in [the lab](../testing/lab/README.md), at 5,000 appends a second. Times are in milliseconds.
*Stretch* is an append's wait over the round trip to a majority; [lab-reports.md](../testing/lab/REPORTS.md) defines each figure.
For runs outside the lab, see [the figures of 0.2.0](figures-of-0.2.0.md#on-separate-machines).

**Each figure names its commit, and most are from before `4bda1e4`.** [The journal](cost-of-the-fixes.md) has what the fixes since then have cost.

## The latest runs

`weather`, three times on an idle machine at `1a26e487`, alternately with `dedae7dd`. Every promise was kept, and no append went unanswered.

    cargo run --release -p quorumline-lab -- run scenarios/weather.toml --out /dev/shm/weather

| | now | at `dedae7dd` |
|---|---|---|
| An append's p99 | 317, 318, 316 | 324, 319, 315 |
| From an append to its subscribers, p99 | 351, 352, 351 | 19,508, 22,149, 16,278 |
| A linearizable read's p99 | 297, 297, 296 | 325, 319, 318 |
| Processor seconds of all replicas | 824, 778, 738 | 1,078, 944, 945 |

The next are all of `f468917`. The first four ran three times on an idle machine, alternately with `4bda1e4`, which used 7% less processor time.
The others ran once on a busy one, where the lab itself was up to 9 ms late at p99.

| scenario | p99 wait | at `4bda1e4` | promises |
|---|---|---|---|
| `steady` | 273, 273, 273 | 273, 273, 273 | kept |
| `pause` | 284, 285, 284 | 284, 283, 284 | kept |
| `three-down` | 419, 424, 420 | 421, 421, 419 | kept |
| `weather` | 321, 321, 321 | 321, 321, 320 | kept |
| `slow-link` (the floor itself reaches 3 s) | 3,157 | | kept |
| `blackout` | 279 | | kept |
| `stutter` | 334 | | kept |
| `long-cut` | 293 | | kept |
| `shared-uplink` | **11% unanswered** | | **Progress broken**: [since fixed](bugs/uplinks-stay-overloaded.md) |

## Worlds drawn at random

A [world](../testing/lab/README.md) has seven cities, uneven traffic, links of some capacity and a minute of faults. None had been played before its row was measured, and each ran once.

| | worlds | median p99 stretch | at most 3.5 | worst | with unanswered appends |
|---|---|--:|--:|--:|--:|
| The aim | | 2.2 | nine in ten | 8 | none |
| `0c7d923`, in the lab | 9001 to 9024 | 3.5 | about half | over 1% unanswered | 3 |
| `3412be7`, in the lab | 9201 to 9215 | 3.00 | 9 of 15 | 10.67 | none |
| `c055c5e`, in [the simulator](../testing/sim/README.md) | [9301 to 9400](worlds-simulated.txt) | 2.25 | 82 of 100 | 7.13 | none |

In the order drawn, the lab's stretches were 5.64, 2.56, 10.67, 5.23, 3.05, 2.39, 4.81, 4.19, 1.96, 1.81, 3.54, 2.40, 2.29, 3.00 and 1.82. The three rows are of different worlds, and we
have not found out how much of the simulator's lead is due to that, and how much to its having no processors.

## One wire for each site

This table is from the simulator, as recorded at `e3c7b4c`, on worlds 52000 to 52047, which had not been played before. With `--site-caps`, all of a site's links share one uplink and one downlink.

| | median p99 stretch | at most 3.5 | worst | with unanswered appends | with a broken promise of progress |
|---|--:|--:|--:|--:|--:|
| Before [uplinks and grants](../docs/architecture.md#flow-control), without site caps | 2.37 | 37 of 48 | 10.70 | none | none |
| With them, without site caps | 2.39 | 36 of 48 | 11.54 | none | none |
| With them, and **with site caps** | **5.54** | 16 of 48 | over 1% unanswered | **3** | **5** |

These runs came before two small changes: outcomes are now sent twice, and a replica that has failed regains its place in the order sooner.
The five are 52003, 52016, 52017, 52036 and 52046. In 52017 and 52036, over 23,000 appends were unanswered.
**At `d4c6884` those five keep every promise**, with p99 stretches of 3.9 to 21, and waits of up to 11.8 s. The other 43 were not played again,
and such wires still have [known issues](../README.md#stalls-and-refusals). To see one: `cargo xtask sim play 52017 --site-caps`.

In the lab, one run each of `44d2dc4` gave a p99 of 577 in `shared-uplink`, 324 in `stutter` and 316 in `weather`, with every promise kept and no append unanswered.
Three runs of `2e97685a` on an idle machine gave 603, 733 and 563 in `shared-uplink`, against 696, 707 and 851 at `499bc41`. All six kept every promise and answered every append.
The simulator had 600 for the first and 314 for the last, and 1,306 in `thin-link`. **The rest of this page was measured before uplinks and grants.**

## Thin links

Three runs each of `3412be7` in the lab, two scenarios at a time. Every promise was kept, and no append was unanswered.

| scenario | p99 | worst | the aim |
|---|---|---|---|
| `weather` | 320, 322, 320 | 503 | no slower than `0c7d923`, which had 325, 321 and 322 alternately, on 12% less processor time |
| `narrow` | 387, 385, 375 | 810 | 600 |
| `thin-inbound` | 325, 324, 327 | 465 | 600 |
| `seesaw` | 724, 727, 729 | **7,120** | 1,000; worst 2,000 |
| `thin-link`, at its own site | **2,277, 2,210, 2,106** | 8,622 | 1,000 |
| `thin-link`, at the slowest other site | **320, 362, 382** | | about 285, as with that replica down |

[Separate machines](real-machines-runs.md) have run `narrow`, `shared-uplink` and `three-down`.

## Before the present flow control

**The rest of this page is of `88b654b`, unless it names another commit. That was before [the flow control](../docs/architecture.md#flow-control) was replaced.** On thin links the figures above supersede it, and its overloads have not been run again in the lab.

![The p99 wait of etcd and of Quorumline while the leading replica is paused](pause-before-0.1.0.svg)

*The leader, or the first proposer, is paused from second 15 to 45.† One run each, side by side: `88b654b`, and etcd with default timeouts.*

## p99 wait

Quorumline is commit `88b654b`, with all three runs shown. The [baseline](baseline.md) is `d6215f9`, which
already had the hedged design; on `weather`, `steady` and `pause` the two were played alternately. etcd 3.7.4 ran with its default
and with its wide-area timeouts, and the better is shown.

| scenario | Quorumline | baseline | etcd |
|---|---|---|---|
| **weather** | **318, 319, 320** | 357, 357, 358 | 36% unanswered‡ |
| weather at a fifth of the load | 313† (at `4fb1356`) | | 2,334† |
| steady | 271, 272, 272 | 271, 271, 275 | 354 |
| pause | 282, 283, 284 | 283, 283, 313 | 1,894†, 2,426 |
| slow-link (the floor itself reaches 3 s) | 3,090, 3,090, 3,090 | 3,091 | 1.1% unanswered†‡ |
| lossy | 280, 280, 280 | 282 | 364†, measured when the lab spared TCP the loss |
| three-down | 418, 418, 419 | 419 | 2,998 |
| hunted | 319, 319, 340 | 379 | 4,649†‡ |
| tenfold (50,000 a second) | 280, 281, 295 | 280, 287, 4% unanswered‡ | none answered†‡ |
| blackout | 273†‡ | 311 | 34% unanswered†‡ |
| long-cut | 285† | 309†‡ | about 400†; memory ran out before the end |

† On a second, shared machine, at raised priority.
‡ The lab was itself more than 4 ms late at p99, so some of this may be its doing. Wherever etcd falls behind, the lab's clients
do too: by 150 to 200 ms on `weather` and `blackout`.

## Against the targets, in the worst of three runs

| scenario | p99 stretch | target | also (target) |
|---|---|---|---|
| weather | 1.75 | 2.5 | longest gap 65 (500); p99 a seventh of etcd's at a fifth of the load† (a fifth, at full load) |
| steady | 1.49 | 1.6 | p99 below etcd's; reads' stretch 1.49 (1.6); 0.84 cores a replica (1) |
| trickle, one append a second | 1.44 | 1.6 | only 109 appends a run |
| pause | 1.69 | 2.5 | longest gap 56 (400); worst stretch 2.3 (7) |
| slow-link | 1.69 | 2.5 | longest gap 74 (400) |
| lossy | 1.54 | 2.0 | 8.76 peer bytes a payload byte (9) |
| three-down | 1.49 | 3.0 | longest gap 392 (1,000) |
| hunted | 2.11 | 4.5 | p99 271 from 3 s after the last pause (steady: 272) |
| tenfold | 1.66 | 2.0 | 498 MiB (1,024) |

No append went unanswered, and every promise was kept.

**`tenfold` needs its processors.** It keeps 20 to 22 of the 32 cores busy, a third of that in the lab, and its stretch follows the time that the host
withholds. Six more runs, of two earlier commits, gave 1.54 to 1.85, and 3.47 in the one that lost 414 core-seconds.

**The highest rate** with a stretch under 2.0 is about 60,000 a second. etcd's stretch is 2.14 at 5,000 already; it carried 7,500 for 30 s
with a p99 of 385†, and fell behind at 10,000. One run each†, with every promise kept:

| offered, a second | 60,000 | 67,500 | 75,000 | 100,000‡ |
|---|--:|--:|--:|--:|
| p99 | 281 | 1,196 | 5,132 | |
| p99 stretch | 1.55 | 10.1 | 38.6 | |
| not written in time | none | none | 0.03% | 37% |

## Sudden faults

`squalls` has thirteen faults of five seconds each: heavy loss, cuts, a thin link, three replicas lost at once. Their beginnings and ends set its p99.
Three runs each, alternately with `c2e979c`, from before the work on [sudden loss](sudden-loss.md) and [torn lanes](torn-lanes.md).

| | Quorumline | before |
|---|---|---|
| p99 | 579, 621, 621 | 1,052, 1,092, 1,226 |
| p99 stretch | 2.84, 2.89, 2.91 | 5.55, 7.44, 8.95 |
| longest gap | 247, 252, 258 | 449, 593, 688 |

## Fairness and overload

Three runs each; `overload` alternately with `c2e979c`, from before the work on [backlogs](backlog.md).

| scenario | | Quorumline | before |
|---|---|---|---|
| `large-values` | the other writers' p99 | 274, 274, 275 | |
| `flood` | the other writers' p99 | 274, 275, 278 | |
| `overload` | appends a second while twice as many are offered | 15,600 to 16,400 | 15,800 to 16,500 |
| | appends that were never written | 190,000 to 200,000 | 180,000 to 194,000 |
| | the worst p99 of any 2 s, from 2 s after the load drops | 395, 396, 517 | 323, 389, 7,054‡ |

On the busier second machine, four runs of ten took 5 s or more to recover: [a replica had fallen behind](backlog.md#limits).

## Other scenarios

One run each of `88b654b` on the second machine, most beside other work. Every promise was kept.

| scenario | result |
|---|---|
| `long-cut`, in full | 4.5 million entries behind; current after 14 s (30), whole after 57 s (180). **The others' stretch meanwhile was 1.69: 1.24 times the usual 1.36, where the target is 1.2.** The first proposer moved for a few seconds during the backfill. |
| `other-cities`, `far-site`, `moving-traffic`, `bursts` | stretch 1.56, 1.11, 1.45 and 1.52 |
| `star`, `chain`, `one-way`, `flapping` | stretch 1.70, 2.17, 2.31 and 2.48 |
| `split` | After 40 s without a majority, commits resume in 0.85 s, and waits are normal from 2 s. Beside another lab‡, commits took 2.02 s. |
| `slow-disk`, `starved` | p99 286 and 283, where that replica's being down costs 283 |
| `thin-link` | With one site's links at 2 Mbit/s, the other sites' medians are as if it were down, and their p99 up to 100 ms more. **Its own clients wait up to 20 s, and 256 appends went unanswered.** When its links lose 20% instead, p99 is 297. |

**Links need room.** With every link capped at 20 Mbit/s, two and a half times what a lane needs, four pauses in 50 s gave a p99 of 1.5 s
([why](torn-lanes.md#links-with-little-to-spare)).

## How far to trust this

- One virtual machine with 32 AMD EPYC cores held the replicas, the clients and the network. It played two scenarios at a
  time, and `trickle` beside them; `tenfold` ran alone. The second machine has 32 Intel cores. When quiet, its echoes
  measured the links to within 0.6 ms at p99, at peak load.
- The replicas' data was in memory, so a sync cost nothing, for either system.
- Every run has its scenario's full length and its own fixed seed, so the three runs differ only by timing.
- etcd's failover is [our own client's](../testing/lab/README.md#etcd), whose probes and resends add to its load.
- etcd's figures, but for the plot's, and the baseline's single figures are from earlier runs on the same two machines.

## Run it yourself

    cargo build --release -p quorumline -p quorumline-lab
    lab=target/release/quorumline-lab
    $lab run scenarios/pause.toml --disks /dev/shm --out runs/quorumline
    $lab run scenarios/pause.toml --disks /dev/shm --out runs/etcd --system etcd
    $lab compare runs/etcd runs/quorumline --svg pause.svg

Add `--load 0.2` for a fifth of the load. For the baseline, check out `d6215f9` and run the first three lines there.

`cargo xtask versus` compares the two in one room, through gRPC, HTTP and Python. `-only REGEXP` picks rows, and `-folder` the disk.

## Behind the figures of 0.2.0

The lab's figures in the manual are of `0276e646`. Those of stock clients and of one data centre are of `b94697c8`, just before the last change to the flow control.

etcd ran three scenarios at a time, which was a mistake: the host withheld processors in two rounds of three, and etcd suffered badly from that. So the manual gives etcd's best run. These are all of them, as the p99 in ms or the share unanswered, with the default timeouts unless marked.

| scenario | first round, noisy | second, quiet | third, noisy |
|---|--:|--:|--:|
| `steady` at 1,000 a second | 401 | 322 | 321 |
| at 2,500 | 399 | 323 | 491 |
| at 5,000 | 1,524 | 356 | 837; 361 with wide-area timeouts |
| at 7,500 | 35% | 395 | 1,662 |
| at 10,000 | 48% | 2.7% | 2.1% |
| `pause` | 16%; 5,317 with wide-area timeouts | 6,377 | 3,904 |
| `three-down` | 69% | lost to our time limit | 7,293 |
| `weather`, at full load and at a fifth | not finished in 240 s | the same | the same |

Our time limits also ended the one run each of `weather-50k` (200 s) and of 30 s of `sustained` at 50,000 a second (70 s) before they had a report. We do not know whether the cluster or only the checker was slow.
