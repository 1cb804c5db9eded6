# Rebuilding at the speed of the wire, and the edge

**The problem.** While a replica is rebuilt, the cluster tolerates one failure fewer. The aim was 70% of the spare wire, which is 665 Mbit/s, for an empty replica 200 ms
away on 1 Gbit/s with 0.1% loss, under 5,000 appends a second whose p99 rises by a tenth at most. `scenarios/rebuild.toml` plays that.

## The window

A transfer kept 16 requests of 512 KiB open. That is 335 Mbit/s at 200 ms on any wire, and the player showed a flat 315.

| option | verdict |
|---|---|
| Always 64 requests | On 5 Mbit/s they would take 54 s, and time out. |
| Larger replies | The same, and a lost source wastes more. |
| A controller in the store | It has no clock, and the links already control the rate. |
| **As many requests as were answered in the last two round trips, from 16 to 64** | Chosen. It doubles in each round trip while it is the limit, and then follows the wire or the disk. The replica counts, since it has the clock. |

Responses under 4 KiB do not count, so that refusals open no window. Replies that wait for an earlier one are bounded by the window plus 32, which is 48 MiB at the usual size.

The lab, with real processes on 8 quiet cores for each cluster and data in memory. Several clusters ran side by side. The rate counts from the replica's start, so it includes about 3 s of joining.

| | state | current after | whole after | Mbit/s | the others' p99 stretch, meanwhile and before | memory |
|---|--:|--:|--:|--:|--:|--:|
| 16 requests | 1 GB | 34.9 s, 34.5 s | 62.9 s, 62.7 s | 288, 289 | 3.40 and 3.60; 3.41 and 3.49 | 368 MiB |
| The window | 1 GB | 16.0 s, 15.4 s | 26.6 s, 25.4 s | 593, 622 | **5.45** and 3.68; 3.72 and 3.49 | 402 MiB |
| … with the cap on each link, not on the site | 1 GB | 14.4 s | 23.5 s | 671 | **5.82** and 3.54 | 395 MiB |
| The window | 1.9 GB | 25.4 s | 45.0 s | 673 | **6.27** and 3.69 | 418 MiB |

Each copies the state, and then about as much log. The second 1.8 GB took 19 s, which is **763 Mbit/s, or 80% of the spare wire**. At that rate 100 GB take 18 minutes. Two sizes are thin
evidence of proportion, and we ran two pairs where three were due.

**The p99 is a miss in three runs of four.** It is the near sites', about 70 ms before and 110 to 125 during the copy. Those three ran together while the host withheld 53 core-seconds, and the fourth while it withheld 2.
But the old window kept its p99 beside the three. We did not trace it. The source's one `core` thread now also sends 70,000 packets a second, which is the first thing to look at.

**A fifth run, alone on a quiet host** that withheld 0.5 core-seconds, had a stretch of 3.66 meanwhile and 3.60 before, which is 2% more. It was current after 24.9 s, and whole after 43.6 s with 3.8 GB. So both quiet runs meet the aim, and we no longer suspect the `core` thread alone.

The p99 of all appends goes from 220 to 240-253 ms with either window. That is the far site's, whose replica has no vote meanwhile, so its clients' majority is further away.

**Wrong guesses.** The player stopped at 558 Mbit/s, and the model in `bulk/tests` at 524. We looked for a second limit in the replica. Both give it one turn in a millisecond, and a turn sends 64 KiB
on a link. A real replica takes the next turn at once. So **the player cannot show more than 540 Mbit/s on one link.**

With two turns a millisecond the model reached 92% of the wire, in a standing queue of 85 ms. That is [bug 930](bugs/930-rounding-hides-a-queue.md), which is open.

## A cut at 50,000 a second

`long-cut-50k.toml`, shortened to a cut of 48 s (2.4 GB, more than the log retains), in the player: the replica was current after 5.8 s and whole after 38 s, the others' p99 stretch was 3.3 against 4.5
before, and all 4.7 million appends were answered. The backfill got about 210 of the 550 spare Mbit/s, and we did not find out why. The player does not measure memory.

## The long cuts

In the lab, with data in memory:

| | behind | current after | whole after | the others' p99 stretch, meanwhile and before | memory | verdict |
|---|--:|--:|--:|--:|--:|---|
| `long-cut-50k`, on 32 quiet cores | 6.0 million | 6.5 s | 38.1 s | 3.62 and 3.62 | 626 MiB | Every promise kept, and all 10 million appends answered |
| `long-cut`, at a low priority on a machine with a load of up to 130 | 3.3 million | 7.8 s | 38.9 s | 1.51 meanwhile | 717 MiB | **Progress broken.** The lab itself was 5.7 s late at p99. |
| `long-cut`, on four cores that the test suite then shared | 3.8 million | 152 s | 248 s | none | 645 MiB | **Progress broken.** The lab was 50 s late. |

**So the cut of 15 minutes is not shown in the lab.** It needs about six cores. In both runs every answer was right, and no disk passed 2,122 MiB under a retention of 2 GB. But a quarter of the appends went unanswered, with gaps of 111 and 145 s. With the
clients that late, we cannot say how much of that is [503](bugs/503-stalls-on-busy-hosts.md). In the first run the host calmed down before the cut ended, and the return was as it should be. We stopped a run in the player unfinished, after ten minutes.

## Filling a follower

One replica and one follower on loopback without TLS, 8 quiet cores, data in memory. We changed nothing here.

| | from the log | from a snapshot, twice | processor for a snapshot's entry: source, follower |
|---|--:|--:|--:|
| 4 million keys of 24 bytes, values of 64 | 69 MB/s | 61, 68 MB/s | 1.8, 2.1 µs |
| 1 million values of 1,000 bytes | 162 MB/s | 150, 158 MB/s | 6.0, 7.4 µs |

The aim of 250 MB/s is 0.64 µs for a small entry. The profiles are flat: allocation, copying and protobuf on both sides. The source turns each stored frame into an entry, encodes that, and decodes it again for
its page. The follower decodes it, and encodes a frame, and sorts and merges the index on the same thread. Each side alone is over twice too slow, so no local change reaches the aim. It needs the stored frames to be sent as
they are, as between replicas, and the index to be built on another thread. That is a new format. [A second look](filling-a-follower.md) found local changes after all.

## 240 followers in `weather`

`--followers 240`, for the first 60 s, once, on 32 quiet cores of which it used about 25. The edge keeps one entry in 18. Every follower got every entry.

| from an append to | p50 | p99 |
|---|--:|--:|
| A subscriber of a replica | 279 ms | 731 ms |
| Each of 24 hubs | 475 ms | **29.9 s** |
| Each of 240 followers behind them | 458 ms | 7.1 s |
| The last of the 240 | 1.1 s | **16.9 s**, against an aim of 1 |

At least one hub was 27 s behind for half of the run, and the followers themselves reported a staleness of 20 s at p99, so it is not the lab's watching. The links carried 1.8 Gbit/s beside the replicas' own traffic, clients' calls included, where one copy for each follower is about 1.6. So
little is sent twice. We could not trace the lag: our second run met a machine that was too busy for the cluster itself. In that run some hubs stayed on TCP to one source for a minute, while they had QUIC to the others. TCP carries a
fraction of the log at this loss, and the choice of a source does not seem to weigh that.

## 2,000 snapshots at once

`watchers_that_all_start_from_a_snapshot_at_once_wait_their_turn` passed six times of six on four shared cores, in 4.3 to 7.9 s and 112 MiB. Nobody writes during it. So the report that hundreds can fail is neither reproduced nor explained.

## What is left

1. Trace the hubs: `weather.toml --followers 240` on a quiet machine, and then each hub's log for its sources and transports. Try first with 24 hubs and no edge.
2. Fix bug 930, and trace the near sites' p99 during a copy.
3. Run `long-cut` in the lab on six quiet cores, and a rebuild of tens of GB on real disks.
4. Take 2,000 large snapshots under a flood of overwrites.
5. Send a follower stored frames.
