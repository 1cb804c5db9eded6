# The target's sizes, measured for 0.4.0

## The questions for a larger machine

Six cores carried a tenth of the keys and of the writers, and 14 hubs with a tenth of the appends. That leaves questions which need about 32 cores for over an hour, and one machine is the least that answers them.

1. With [the two fixes](hubs-that-lag.md), when does the last of 240 followers get an append in the whole of `weather`?
2. Are 100,000 writers all served within 10 s when a replica is killed? What do [130,000 expiries](leases-that-end-together.md) cost another service once the replicas have cores of their own?
3. Is every answer right, and are memory and disk level, in an hour at 20,000 appends a second under random faults that begins with an upgrade from 0.3.0?

We used one virtual machine with 32 AMD EPYC cores and 64 GiB, builds without link-time optimisation, and data in memory. The hour had 20 of its cores. **The keys and crowds ran beside it, on ten others,** with their replicas and clients
together. They are of `aedd358a` with [the fix of 1030](bugs/1030-a-long-trim-looked-up-every-entry.md), and one run each unless a range is given.

## Keys

**100 million were [run later](#the-lines-that-were-left).** With values of 16 bytes, three replicas and a follower need 48 GB for them. That did not fit beside the hour, or on any disk that we had. So this is half of the target, where every key was right at the refilled replica and at the follower.

| | 15 million | 50 million | 50 million, on six busy cores and before 1030 |
|---|--:|--:|--:|
| Loading, in the slowest tenth | 378,000 a second | 368,000 | 166,000 |
| A replica's peak memory | 497 MiB | 629 | 633 |
| Overwriting 100,000 of them | 580,000 a second | 651,000 | 291,000 |
| Overwriting all, evenly | **105,000** | **111,000** | **83,000** |
| Restarting all replicas, just after that | 1.1 s | 8.3 | 56 |
| Refilling an emptied replica | 9.2 s | 23 s, or 265 MB/s | 47 s |
| Repairing a damaged file | 1.4 s | 1.9 | 2.2 |
| Filling a follower | 34 s | 117 s, or 48 MB/s | 223 s |
| Listing all twice over, beside a flood | 31 s | 101 | 297 |
| Another service's p99 while they load | 174 ms | 192 | 225 |

**Overwrites among many keys run at a sixth of the rate among few, where the aim is half.** The thread that applies is full, at 9 µs a key against under 2. The rest is the search for the version that is replaced: a filter for each run, a
read of a leaf from the page cache, and a scan of that leaf. No part is over a seventh of the thread's time. It does not get worse from 15 to 50 million. Looking up a slot's keys beforehand on four threads would reach the aim, and was too large a change for the end of
a release. We first blamed the stall that the profile showed, which was bug 1030. Its fix cured the restart, and left the rate as it was.

The restart of 8.3 s is not traced. Without the overwrites just before it, 10 million keys restarted in 0.3 s. Reads among deleted keys were not timed: [tests count their cost](bugs/613-emptied-prefix-stays-slow.md).

## Crowds

| | result | another service's p99: alone, and at its worst |
|---|---|--:|
| 130,000 leases that run out together, three runs | The last ends 2.4 to 2.5 s late. It was 17.1. | 6 to 10 ms; **92 to 112** |
| 130,000 leases that are renewed, with three replicas killed | None ends early, and none over 0.45 s late. 1.0 cores and 384 MiB. | 4.5; 17 |
| 20,000 watchers at one replica | All have a snapshot in 2.3 s. An entry reaches them in 318 ms at p99, a burst at 4.0 million entries a second, and 1 MB in 23 s. 414 MiB. | 10; 9 |
| 400 waiters for a lock | 458 handovers a second, and 364 with a replica killed | 2.8; 7.1 |
| 9 million appends | 271,000 a second in 615 MiB. Retries of the first were recognised. | 2.6; 11 |
| 10,000 writers, with a replica killed | p99 7 ms, and the longest wait 45 ms | 7.4; 6.2 |
| 100,000 writers, with a replica killed, alone on all 32 cores (`d0449176`) | p99 20 ms, and the longest wait 2 s. A replica takes 1.4 cores and 818 MiB. | 8.6; 13 |

Only a fifth of those writers use the replicas, and each appends every 40 s. So that is not 100,000 that reconnect at once, which no test plays. The 1,000 followers were not run again.

All of these are in one room. None was run across regions, so the aim for another service's p99 there is not shown. The 100 ms that a mass expiry adds would be a third of it, where a fifth is allowed.

**2,000 snapshots at once**, on four cores of a busy host, all arrived in 1.9 to 2.2 s and 114 MiB in three runs. We then overwrote their values of 200 kB meanwhile, with pauses of 40 ms (twice) and of none (once): 2.6 to 2.8 s, and at most 181 MiB.

## An hour of faults

    scenarios/worlds/endure.py 1 60 > endure.toml
    quorumline-lab upgrade endure.toml --repeat 1 --binary RELEASE_0.3.0 --to aedd358a --set storage.retained_bytes=1000000000

That is 20,000 appends of 1 KB a second on `weather`'s network, with 254 faults: 52 kills, 5 lost disks, and pauses, slow disks, cuts, delays and loss at up to three sites together. Seven replicas and three followers were upgraded, rolled back, upgraded
again and raised in the first 61 s. The log was trimmed about 70 times over, and its files compacted. Nothing used etcd's API, so that history was not compacted. No power was lost. The build lacks the last fixes of the release.

**Every promise was kept,** over 72 million appends, whose check took 273 s. Of the 71 million that were due where a majority could be reached, none went unanswered. They waited 213 ms at the median, 393 at p99, 1.6 s at p99.9, and at most 4.6 s.

**The command still ended with 1.** Beyond the promises, `upgrade` demands that no append is due without a majority, and that no gap exceeds 500 ms. These faults cut whole sites off with their clients, for a million appends, and the longest gap was 519 ms. Of
that million, 14,262 were refused in the end, nearly all as overloaded after one cut of 15 s. The followers' p99 was 8.7 s, and they too were cut off with their sites.

Three replicas were never restarted after the upgrade. The median of each ten minutes, in MiB:

| | 1 | 2 | 3 | 4 | 5 | 6 | highest sample |
|---|--:|--:|--:|--:|--:|--:|--:|
| Memory, first | 481 | 553 | 571 | 572 | 586 | 586 | 892 |
| second | 470 | 523 | 575 | 599 | 606 | 611 | 900 |
| third | 434 | 552 | 558 | 564 | 589 | 545 | 797 |
| Disk, first | 1,143 | 1,163 | 1,380 | 1,361 | 1,313 | 1,419 | 1,622 |
| second | 1,141 | 1,148 | 1,149 | 1,304 | 1,331 | 1,354 | 1,641 |
| third | 1,132 | 1,140 | 1,143 | 1,147 | 1,150 | 1,145 | 1,573 |
| A follower's memory | 92 | 103 | 123 | 124 | 125 | 126 | 140 |
| Its disk | 319 | 945 | 1,579 | 1,926 | 1,926 | 1,926 | 1,937 |

No replica ever passed 923 MiB. In the last half hour memory moved by −3 to +2%, so a leak of up to 30 MiB an hour would not show. Two of the disks were 200 MiB higher at the end, and one was not. We did not look at which files those were. Open files returned to about 535, five minutes after a
cut had left 400 dead connections.

**A quiet cluster** ran beside it for the same hour: three replicas, of which one was killed, and only the keep-alives of 60 leases of 3 s. None ended. The two replicas held 105 to 113 MiB from the tenth minute on, and at most 27 MiB of disk. The third, 268,000 slots behind, answered a linearizable read 1.3 s after its start.

## The lines that were left

These ran later, on a shared machine of which we had four cores, unless a quiet one of 32 is named. No further machine was borrowed, since each of these fits one. That cost us two of them.

**100 million keys** with values of 16 bytes (`6b578e80`), once, in 50 minutes. Three replicas, a follower, the clients and often a compiler shared the four cores, so the rates say little. **Every key was right** at a replica that had been killed
during the load, at one that had been emptied and then damaged, and at a new follower.

| a replica's peak memory | loading, by tenth | overwriting 100,000; all | restarting all | refilling 12 GB | a damaged file | a follower | listing all twice over |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 796 MiB | 66,000 to 110,000 a second, and 28,000 in the last | 211,000; 65,000 | 1.8 s | 93 s | 2.8 s | 276 s | 656 s |

The last tenth had a replica down, and two more clusters on its cores. Overwrites now have [an entry of their own](lookups-ahead.md), and so do [reads among deleted keys](bugs/1170-a-listing-among-deleted-keys.md), which were far too slow.

**The crowds.** [Expiries across regions](leases-that-end-together.md) cost another service a third. [100,000 writers that reconnect at once fail](bugs/1171-a-herd-on-full-cores.md), so there is no figure for what they cost it.

**The quiet cluster** is now `cargo xtask scale quiet`: 100 keep-alives a second, with one of three replicas down. In 75 minutes no lease ended, and the third was current 5.7 s after its start, on busy cores. The others' most in each sixth was 60, 86, 88, 90, 92 and 96 MiB of memory,
and 13, 21, 24, 26, 31 and 30 MiB of disk. **That is not quite level.** The 2.5 MiB for each 75,000 keep-alives match the 40 bytes of an outcome in the table of request IDs, which would be full after four hours, at about 130 MiB. We did not run that long.

**The cuts** are [in the entry on rebuilding](rebuilding.md#the-long-cuts).

**Why `upgrade` ended with 1.** It demanded of the whole hour what is meant for an upgrade: that no site is without a majority, and that no gap exceeds 500 ms. The world itself cuts sites off, so no system could pass. A scenario can now say `upgrade_s`: the upgrade must
end by then, and those demands cover only that time. `endure.py` says 240. That is narrower than before, and a second reader accepted it. Other scenarios are judged as they were. We no longer have the hour's history, so we do not know whether its gap of 519 ms fell in those 240 s.

**Power losses** are now among `endure.py`'s faults. Two runs with an upgrade from 0.3.0 gave no verdict, since the upgrade did not end in its 240 s. The first, at 5,000 appends a second, had a low priority on a machine with a load of 130, and its replicas went without a
processor for up to 8 s. The second, at 1,500, shared seven cores with the test suite. It took 22 s to upgrade, and 122 to roll back to 0.3.0. We did not trace that.

The second world then ran for 11 minutes without the upgrade, on a release candidate. It had 35 faults, five of them power losses, and **kept every promise**: none of the 983,000 appends with a majority went unanswered, p99 was 627 ms, and the longest gap 406. A replica took at most 475 MiB of memory and
343 of disk. That is too short and too slow to show that either is level, and the keys were still filling.

**Compaction of etcd's history** is still in no long run. The lab would need to lower that quota, and to know the entry that does so.

## Larger still, on paper

**A billion keys** of this size are 120 GB on each replica, of which about 35 GB are the index. That must stay in the page cache, or overwrites wait for the disk, four at a time. The process grew by under 4 bytes a key while loading, which makes 4 to 5 GiB. Loading
takes 45 minutes or more, a refill 8 minutes in one room and 21 across regions, and a follower 42. The quota and the limit on open files must rise. The first things to build would be more [lookups ahead of applying](lookups-ahead.md) at once, and stored frames for followers.

**10,000 followers** of prefixes need a third tier. The 264 in `weather` took 0.066 cores each, the hubs' feeding included, and each one's bytes are its own: 2.2 Mbit/s for an eighteenth of the log. That is 660 cores and 22 Gbit/s in all. With 40 followers each, 250 hubs would take
10 Gbit/s of the whole log, so ten more must stand between them and the replicas. Each tier adds half a round trip and 20 ms, and another chance to meet a spike. So the last of them would nearly always be a failover late, 1 to 2 s. `quorumline followers` lists only 4,096.
