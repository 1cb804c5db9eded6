# Admission by the slowest stage

**The problem.** Admission saw the links and its own commit times, and nothing of the disks behind them. [A majority of slow disks](bugs/4300-a-majority-of-slow-disks.md) stopped commits for seconds, and
[after a long outage](bugs/1140-a-backlog-outlasts-its-patience.md) new appends waited for over 10 s.

Unless it says otherwise, a figure is one run of the lab at 50,000 appends a second with 1 GB retained, on 16 cores of a machine whose other cores were full. That machine carried only 55,000 to 80,000 a second, and varied
by that much between runs. So these runs show collapses, and not small gains.

## The design

Each replica tells its peers two figures. Everybody goes by the least that a majority stays within, which no minority can raise.

| figure | what follows from it |
|---|---|
| The *latency* of its WAL: the time of a group that its bytes do not explain, even at 8 MB/s. A sync that is under way counts. | Twice that is added to the round trip from which admission sizes its windows. The hedging delay is at least that. |
| The decided bytes that its store has not synced | From 128 to 272 MiB the lane's ceiling falls in proportion. |

The second covers applying, checkpoints and trimming, since each holds up the one before. A store whose log nears its limit no longer runs on and then stops: it applies at `span × (left / used)²` bytes a second, where the span is the last
quarter of the retention before the limit. Neither rule has any memory, so both let go with their trigger.

| option that was not built | why not |
|---|---|
| The sync time that replicas already report | On a saturated disk it grows with the window, which would then grow with it. |
| Let the window's base find the new latency | It did so before. Commits vary between one group and two, and the base is the least, so the window stayed at 4 MiB. |
| Work out the stores' debt from the durable slots in statuses | It needs no new field, but a quick replica has already dropped the slots whose sizes it would need. |
| A larger window than 20 MiB | The replicas' peak is already 924 to 938 MiB. |

## Four of seven disks take 500 ms for each sync

| | answers a second during the fault | longest gap, s | unanswered | Progress |
|---|--:|--:|--:|---|
| Before (a fault of 22 s; the others have 25) | 7,000 | 7.4 | 394,369 of 1.8 million | broken |
| The two figures size the lane, and a closed segment's sync runs beside the anchor's | 12,000 | 6.2 | 507,986 of 2.0 million | broken |
| **… and they set the hedging delay and the ceiling's horizon** | 33,000 | 1.2 | 96,936 of 1.7 million | kept |
| The same, with the fault 5 s later, so that the log is trimmed for most of it | 26,000 | 1.6 | 195,106 of 2.4 million | kept |

The changes within a row were not measured apart. With syncs of 200 ms, all were answered and the longest gap was 0.6 s. With all seven at 500 ms and half the load, all were answered, within 4.2 s, and the longest gap was 1.4 s.
In the player, with three replicas of which two take 700 ms a group, the longest wait fell from 6.0 s to 1.5.

**We first took it for a matter of admission alone.** The second row shows that it was not. A log of each replica's state, on a starved host, showed the tip's era changing every second while one slot stayed undecided for 9 s. A hedge after 20 ms
is harmless only if a step is cheap, and here each step waits for a group.

**Latency was at first a large group's time, scaled down to 512 KiB.** On a disk of 25 MiB/s that is 20 ms, and a light writer beside a flood then waited 598 ms, where a test allows 515.

**What stands in the way of answering all.** A large group takes three syncs in a row (it was four), so a commit takes about 3 s, and seven windows of 20 MiB then carry 35,000 a second. Fair queueing puts the whole shortfall on each site's
heaviest writers, whose calls then run out of time. The WAL would have to begin a group while the last is still being synced. Soon after that the store is the limit, since each job of maintenance makes a commit of its own.

## The backlog of a long outage

All replicas but three are paused for 22 s. The waits are those of new appends from 5 to 16 s afterwards.

| | p50, ms | p99 | answers a second meanwhile | of 1.4 million due without a majority, unanswered |
|---|--:|--:|--:|--:|
| Before | 1,916 | 13,074 | 69,000 | 538,000 |
| A long outage's calls go last and are not promoted; the backlog is a class of its own | 1,482 | 11,849 | 54,000 | 945,302 |
| **The same, merged with other changes that save processor time** | 750 | 4,381 | 77,000 | 749,877 |
| … and a backlog keeps to the least window while commits are slow (`15f363a2`) | 660 | 10,450 | 68,000 | 746,218 |

No append that had a majority went unanswered in any of them. The last row shows no gain, and was reverted. **Waits were not normal in any**, since the processors stay full for as long as a backlog lasts.
**The price** is in the last column: more of the calls that were made during such an outage are refused.

**Promotions stay.** We tried without them, by accident: "long" at first meant half of a call's time, and [the case that they were made for](promoted-calls.md) is just over that. In six seeds of it, the p99 of appends with a majority fell from
10 to 11 s to 0.4 to 0.7 s. But 21 to 102 of 6,200 were refused where none had been, and its test forbids that. So an outage is long from three quarters of a call's time on.

A heavy writer's new appends used to share one line with its own backlog. They now go first, and a backlog leaves an eighth of the window free.

## On a quiet machine with 32 cores

`1dd61c6d` and `97f7b2a5` differ only in this work. Each ran each scenario **once**, in turn, with its own clients. In brackets are the core-seconds for which the machine waited for its host.

| | before | after |
|---|---|---|
| The outage above, on 16 of the cores: p50 and p99, ms | 462, 8,361 (0.2) | 251, 829 (0.3) |
| … normal again after | over 16 s | 10 s |
| … unanswered, of 1.4 million due without a majority; peak MiB | 461,442; 869 | 573,241; 595 |
| The slow disks: answers a second during the fault | 13,000 (3) | 28,000 (6) |
| … unanswered, of 2.4 million; longest gap; peak MiB | 408,896; 1.8 s; 785 | 50,843; 1.4 s; 907 |
| … **Progress** | broken | **still broken** |
| `weather-50k` for 26 s at three times its load: unanswered, of 3.9 million | 1,318,778 (122) | 1,169,243 (84) |

On 16 cores the checker takes 50,000 a second for an overload, and excuses refusals. On 32 it does not, which is why the tables above say "kept" and this one does not. The last row judges nothing: the host was busy, the lab's own clients
ran 6 s late, and either build carried about 65,000 a second.

With a quarter of a core for each replica, a burst of 20,000 a second for 10 s was all answered before and after, with a p99 of 11 s in both. So [503](bugs/503-stalls-on-busy-hosts.md) is as it was. We did not work on
[1082](bugs/1082-a-return-from-a-cut-slows-the-others.md).

## What is left

- At cluster version 4 no replica reports on its disk, so admission and hedging are as they were.
- Followers still stop applying outright at the log's limit.
- A disk that slows by degrees shows its latency only when a small group comes along.
- The player charges a checkpoint four times the delay of a group, so it cannot play these runs at full size.
