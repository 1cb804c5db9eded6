# The highest rate on separate machines

**The question.** How many appends a second do seven replicas hold when each has its own processors and disk, and what gives way first?
One machine cannot say: [at 90,000 a second its 32 cores are full](fifty-thousand.md), while no thread of a replica is half busy.
It also cannot say whether the collapse that it shows beyond its limit is the replicas' own, or comes from sharing cores with their clients.

**The machines.** Seven for the replicas and seven for the load, which is the fewest that keep the two apart at every site.
By the profile, 150,000 a second need about 7 cores at a replica and 3 at a site's clients. So they have 8 and 4.

**A second question**, after the first runs had named the applying thread: did [a cheaper table of request IDs](cheaper-apply.md#the-table-of-request-ids) move that limit?

## What the first runs showed

They ran a70d0df7, once each. [The waits](figures-of-0.2.0.md#on-separate-machines) have their own entry. These are the cores that each thread used, from the least to the most of the seven replicas.

| values, and rate | service | replica | apply | transport | the test's tunnel |
|---|--:|--:|--:|--:|--:|
| 100 bytes, 50,000 | 0.5 to 0.8 | 0.3 to 0.5 | 0.3 to 0.5 | 0.1 to 0.2 | 0.5 to 0.7 |
| 100 bytes, 150,000 | 0.7 to 1.2 | 0.4 to 0.7 | **0.6 to 0.9** | 0.2 | 0.6 to 0.9 |
| 1 KB, 60,000 | 0.6 to 0.9 | 0.4 to 0.6 | 0.3 to 0.7 | 0.3 to 0.5 | 0.7 to 0.9 |
| 1 KB, 100,000 | 0.7 to 1.0 | 0.5 to 0.8 | up to 0.4 | 0.4 to 0.6 | **0.8 to 1.0** |

- **150,000 appends a second of 1 KB are not shown.** The tunnels seem to end between 60,000 and 100,000. We infer that from their processor time, and did not measure them alone.
  At 6 to 11 µs an append, the replica's thread and the applying thread would each be full by 90,000 to 170,000. The p99 stretch was 1.7 at 30,000, and 2.4 at 60,000.
- **A small append costs a replica about 17 µs** at the highest rate, against an aim of 7. The profile is flat but for the table of request IDs.
- **The collapse of one machine did not recur.** Hosts withheld up to 35% of the processors, and the links' estimates that we read stayed at 975 Mbit/s. Beyond the limit, the cluster refused 2.4%.
- **A pause of 10 s at 40,000 a second** outlasts the peers' history, so the replica copied the state. It served again after 2.6 s.
- **The status could not say why appends were slow** when applying was the limit. Now it can.

## What the second runs showed

Nothing about the table. The new machines were far noisier, and the same code took from 3.7 to 10.3 µs to apply an append on different ones.
We also lost the threads' figures and the last run, since the batch outlasted its time limit with its output still in a pipe. So **the cheaper table has no measured gain.**

| 90,000 small appends a second for 10 s, alternately | p99, ms | the load's own lateness at p99, ms |
|---|--:|--:|
| a70d0df7 | 1,653, 1,038, 3,349 | 7, 172, 983 |
| 0276e646 | 481, 11,383 | 58, 4,047 |

No append went unanswered, and every answer was right.

## `weather-50k`

The simulator has no processors to run short of. In its first 26 s of that scenario no append went unanswered, and each second's p99 was 275 to 305 ms until the pause.
During the pause it was 295 to 568, most of it for the paused site's clients on their TCP connections to a neighbour. On one busy machine, 45 s of it left 6% unanswered, with the lab itself 3 s late.

## The questions for the new data path

On 32 cores [`sustained` is not held](against-0.3.0.md): at 150,000 appends a second from 400 writers the median wait is 1.6 to 2.9 s, and some are refused.

1. Are the replicas the limit, or the lab's clients? [A trace](where-the-time-goes.md) on one machine of 32 cores can say where the wait is. If the clients are short of cores there, only more machines can say what the replicas hold.
2. The rebuilt data path has never run with a disk and a kernel for each replica, or on hosts that withhold processor time. Where does it break there, with 1 KB and with small values? Does it hold through a pause and a power loss at that peak, and does it degrade or collapse beyond it?

The second takes seven machines for the replicas, seven for the load and one for the checker.

## The new data path

### On one machine, the machine is the limit

`ac593acf` with [the trace](where-the-time-goes.md), on 32 cores, for 15 s each. "Waiting" is the cores' worth of time for which a replica's `core`, `door` and `apply` were ready and had no core.

| `sustained`, appends a second | p50, p99 in ms | unanswered | the lab's cores; its clients' threads | the replicas' cores; their busiest thread | waiting | withheld cores |
|---|--:|--:|---|---|--:|--:|
| 100,000 | 183, 291 | none | 9.4; eight, 85% busy | 13.9; 0.66 | 0.16 | 0.3 |
| 125,000, beside a profiler | 8,774, ∞ | 7% | 10.5; eight, 89% | 12.6; 0.53 | 1.17 | 4.1 |
| 150,000 | 2,586, ∞ | 11% | 11.4; eight, 97%, and 1.9 s late | 14.5; 0.65 | 1.15 | 0.9 |
| 150,000, the lab kept on 15 cores | 2,099, ∞ | 10% | 13.4; twelve, 85%, and 0.06 s late | 15.5; 0.68 | 0.99 | 0.2 |
| `saturated`, which reached 168,000 | 302, 456 | none | 5.4; 38% | 16.9; **0.95** | 0.10 | 0.8 |

**Our guess, the clients' eight threads, was half right.** With twelve the load was punctual, and failed as before: the replicas' threads then waited for a core about as long as they ran.
At 100,000 a second the run takes 23 cores, so 150,000 would take about 30 to 35. The lab is two fifths of that. The same replicas carry more when the callers batch, and their first proposer's `core` thread is then full.

### On separate machines

Seven replicas had 8 cores each and their data on the machines' virtual disks. Each site's load had a machine of 4 cores. The round trips were those of `sustained`, with no jitter, loss or cap, and clients had no TLS.
The binary was the traced one. Each row is one run of 16 s, or of 36 to 40 s with faults: the first proposer paused for 8 s, and later another replica's power cut for 6 s. The cut dropped unsynced writes, but reset its connections.
The load's clocks drifted apart by up to 71 ms, so real-time order was checked to 50 ms in the first runs, and to 80 in the last three.

| values | appends a second | faults | p50, p99 in ms | unanswered | a tunnel's cores | the most that a host withheld |
|---|--:|---|--:|--:|--:|--:|
| 1 KB | 50,000 | | **205, 281** | none | | not kept |
| | 50,000 | both | 232, 741 | none | 0.5 to 0.8 | 44% |
| | 65,000 | | 864, 7,045 | none | 0.7 to **0.9** | 33% |
| | 90,000 | | 2,011, ∞ | 3% | 0.7 to **0.9** | 48% |
| 100 bytes | 150,000 | | **204, 335** | none | 0.5 to 0.7 | 29% |
| | 150,000 | both | 278, 7,735 | none | 0.5 to 0.8 | 44%, and four hosts over 24% |
| | 220,000 | | 293, 5,163 | 0.5% | 0.7 to 0.8 | 22% |
| | 320,000 | | 1,667, ∞ | 17% | 0.5 to 0.9 | 46% |
| | 320,000, with bug 1000 fixed | | 880, ∞ | 12% | 0.8 | 10% |

No answer was wrong. The first run at 320,000 broke Progress, as did the one at 125,000 above: that is bug 1000. The run of 1 KB with faults could not tell whether a log was trimmed too far, which is [bug 1001](bugs/1001-drive-could-not-judge-a-trimmed-log.md).

- **Small values: the same 150,000 a second had a p99 of 3,780 ms on the old data path.** `apply` now takes 2.5 to 3.6 µs an append, where it took 5 to 6.
- **The limit is about 245,000 a second**, and less on the slower machines. `apply` is then 65 to 80% busy, `core` 55 to 70%, the tunnels 80% and the load's threads 90%. The first phase to grow is the store's queue, from 4 ms to 45.
- **Beyond it the cluster degrades, and does not collapse.** Offered 320,000, it answered 230,000 to 266,000 in every second. But the table of request IDs then lasts only 5 s, so 1.3% of the appends ended with an unknown outcome.
- **150,000 a second of 1 KB are still not shown, and these machines cannot show them.** Each machine's traffic passes one process that tunnels it. At 50,000 a second that took more processor time than any thread of the replica,
  and at 65,000 it was full. We did not measure a tunnel alone.
- **65,000 of 1 KB was worse than the old path's 60,000**, which had a p99 of 335 ms on other machines. Two replicas fell behind at the start, and then copied the state through the same full tunnels. We did not run the old path beside it.
- **A real disk costs 6 to 10 ms** in the typical append, against 2 in memory. A write of the WAL and its anchor took 2.2 to 9.7 ms at the median, by the host, and the `wal` thread was in one for 65 to 96% of the time.
- **The tail belongs to the noisy hosts.** With faults at 50,000 a second, `syd`'s host withheld 44%, and over 95% of the slowest 1% came from there. Five other sites had a p99 of 358 to 438 ms, and the paused one 611.
- **A fault at the peak costs seconds.** At 150,000 a second a site's clients move to a neighbour that is already half busy. The slowest 1% were retried for 8 to 11 s, nearly all during the power loss and just after it.

### What we tried

| change | why | result |
|---|---|---|
| A link may send 256 KiB of its lane in a turn, not 64 (`2532a586`) | At 150,000 a second a lane is 25 MB/s, so turns of over 2.6 ms cannot send it. In `saturated` a proposal took 40 ms longer to reach its voters, which we took for a wait behind its own lane. | **Not kept.** Seven pairs of 8 s of `saturated`, each on one machine of 8 cores. With seven starved replicas the rate changed by +37, +39 and -18%. With three it changed by -12, -15, -9 and +3%, and the p99 rose in all four. It was not run on 32 cores. |
| The door sends connections away after a round of 100 ms, not 8 (`b1dd3937`) | After a stall a round is long, and connections seem to cost about twice as much on the runtime. | **Not kept.** At 220,000 a second the door served 89% of the appends and not 71%, and `service` fell from 0.30 cores to 0.17. The p99 was 4,388 ms against 5,163, which is within the hosts' noise, and one client could hold up the rest for longer. |
| A final refusal widens a client's backlog window | Bug 1000 | Kept |

Three runs were void through our scripts. In one we deployed the same founding folders again, and every replica rightly refused to vote with an old disk.

## The questions for release 0.5.0

One machine of 32 cores is [full at about 500,000 small appends a second](where-the-time-goes-at-the-limit.md), and keeps its data in memory. So it cannot say:

1. How many appends of 100 bytes do seven replicas hold after the work on speed, with a kernel and a real disk each? The target is 500,000, and 245,000 were shown.
2. Does a pause and a power loss at 150,000 a second still cost seconds there?

That takes seven machines for the replicas and seven for the load, one of which also runs the checker. The old and the new build take turns on the same machines.

### The answers

The machines and round trips were [as before](#on-separate-machines). The old build is `8bd321c7` and the new one `f0cafb24`, both with the `sim` profile, and each under its own lab. Values have 100 bytes. Real-time order was checked to 80 ms.
**Every append in the table was answered, and every promise kept.**

| load | build | appends a second | p50, p99 and the longest, in ms | `apply`'s cores | the most that a host withheld, of 8 cores |
|---|---|--:|--:|--:|--:|
| 28 callers with 6,000 open each, for 15 s, in turn | old | 291,000 | 511; 1,425; 2,598 | up to 0.89 | 1.7 |
| | new | **380,000** | 437; 866; 997 | up to 0.72 | 1.6 |
| | old | 306,000 | 514; 1,255; 2,982 | up to 0.90 | 1.4 |
| | new | **361,000** | 475; 852; 1,849 | up to 0.72 | 2.0 |
| | old | 303,000 | 560; 944; 2,063 | up to 0.88 | 2.1 |
| | new | **392,000** | 411; 717; 1,722 | up to 0.77 | 1.5 |
| 400 writers for 40 s. `iad` is paused for 8 s, and later `lhr` loses power for 6. | new | 150,000 | 265; **820**; 1,988 | | 3.2 |
| | old | 150,000 | 284; 1,403; 5,468 | | 2.5 |

1. **The rate rose by a quarter, and the target of 500,000 is missed.** The earlier 245,000 were of 400 writers that hardly batch, so they do not compare. No thread of the new build was over 77% busy, and the rate is the
   168,000 open appends over their wait. So the limit may be higher, but we have not shown that.
2. **A fault at 150,000 a second costs up to 2 s,** where it cost 5.5, in one run of each. Nearly all of the new build's slowest appends were due in the four seconds after the power loss. The pause no longer shows among them.

Two runs of the new build were void. In the first, two sites' loads got no read. We suppose that they had met the previous run's cluster, which was being killed as they started, and it did not recur once they started 3 s later.
The other had 10,000 appends open for each caller, which might have shown the limit. We merged its histories before one was complete, and had given the machines back when we saw that.

The machines took 28 core-hours.
