# When a follower leaves its source

**The problem.** With 240 followers behind 24 hubs in `weather`, an append reached the last of them after [2.1 to 2.3 s at p99](hubs-that-lag.md). The aim is 1 s. We had blamed
the second that a follower needs to leave its own link when that spikes, and had concluded that only a second feed would hide it.

That was only half of it. **A follower did not leave a hub whose own feed had stalled.** Such a hub answers every probe, and says that it serves until it is 2 s stale. The follower noticed after half a second that it was
late, looked for the nearest source that serves, and found the same hub. So the last follower was nearly as late as the last hub, which must open a window of 40 Mbit/s after each failover. A follower of a prefix needs a
twentieth of that, which fits into a new window. It can go round a late hub in one round trip.

## Options

| option | verdict |
|---|---|
| A second feed at all times | It doubles the bytes. |
| Open a second stream when the first is quiet for 100 ms, and keep the winner | On paper. At 0.1% loss a hub's feed waits that long for a resent packet four times a second, and an idle log is quiet too. Each would send bytes twice. |
| A second stream of positions alone | On paper. It doubles a follower's messages, on a host that is already full. |
| The hub says that it is late | On paper. It knows no sooner than its followers can, and 0.3.0 would not say so. |
| **Probe the other sources too, and go to one that has named a position which ours has not** | Chosen (`routing/lead.rs`). It needs nothing new of a source. |

The follower waits as long as its source needs to answer a probe: 125 ms and a round trip. Heartbeats are compared with heartbeats, so a lost packet of the feed, a thin link or a log that stands still moves nobody. Two limits came from reading:

- **A clone of an idle cluster is ahead too,** and would have drawn the follower into its history. So a lead counts only within a second of an entry that was new at our own source. On a log with rarer appends the old rules apply.
- **A follower does not leave a hub at its own site** for a distant source by this rule, since the bytes would then enter the site twice.

After a move, a follower of a prefix returns to a nearer source once that is level again, and after 2 s at the earliest. The wait for a resent packet and the next failover both grow with the round trip.

## Small runs

Seven hubs and 14 followers of all keys, at 250 appends a second, so that each follower gets the bytes that it gets at full size, and the hubs far fewer. One run each of 60 s, on four cores. The host was so uneven that only the first two compare.

| rules | the last follower: p50, p99 | over 1 s | the appends' p99 | core-seconds withheld |
|---|--:|--:|--:|--:|
| Old | 512, 1,551 ms | 7.6% | 754 ms | 49 |
| The lead | 500, 1,006 | 1.1% | 525 | 44 |
| The lead, and all return | 412, 802 | 0.01% | 369 | 2 |

Two runs with the hubs' full bytes overloaded those cores, and showed nothing.

## At full size

`weather.toml --followers 240 --duration 60`, alone on 32 cores, and then `scenarios/worlds/last_follower.py` on its folder. Commit `bf2f7606` has a variable that chooses the rules. One run each, the new rules first, in ms:

| rules | each follower: p50, p99 | the last: p50, p99 | over 1 s | the last hub: p99 | the appends' p99 | followers' processor time |
|---|--:|--:|--:|--:|--:|--:|
| Old | 378, 923 | 632, 1,779 | 10.6% | 3,191 | 344 | 1,108 s |
| The lead, and all return | 376, **660** | 611, **1,614** | 7.3% | 2,690 | 378 | 1,149 s |

Hubs gained nothing by returning, and São Paulo's was late for twice as long. So hubs now stay where they are. The final rules, in a build that also has other work of the same days, in this order:

| build | each follower: p99 | the last: p50, p99 | over 1 s | the appends' p99, p99.9, longest | a replica's subscribers: p99 | core-seconds withheld |
|---|--:|--:|--:|--:|--:|--:|
| Old | 889 | 639, 1,667 | 7.2% | 390, 614, 748 | 429 | 1 |
| New | 866 | 691, 1,885 | 9.4% | 486, 726, 1,268 | 558 | **79** |
| New | 712 | 663, 1,683 | 6.1% | 393, 605, 1,230 | 496 | 3 |
| Old | 902 | 644, 2,254 | 10.5% | 389, 610, 736 | 430 | 3 |

On an undisturbed host, each follower's p99 is about 200 ms better, at the same processor time. **For the last follower, the gain is within the spread of the old runs.** The appends' p99 does not seem to suffer. But the longest append and
the subscribers' p99 were worse in every new run, the first pair included (974 against 639 ms, and 415 against 396). We did not trace that, and kept the rules. If it proves real, have `Cursor::watches_rivals` return false.

**The aim of 1 s is still missed.** In the first pair, the pause of a replica at second 20 no longer shows, where it cost 2 s, and a single spike costs 1.0 to 1.3 s. The p99 is now seconds 47 to 49. Virginia's replica is paused then, London is cut from Frankfurt, and
its link to California spikes too. London's hubs have no source left, and Frankfurt's and California's are each changing theirs. Those are all three sources of Virginia's followers.

## Why a hub takes so long

Three sites, with one hub each at 40 Mbit/s, on quiet cores. São Paulo's hub got these entries in each 200 ms after its link spiked. It needs 100.

| it moves to | entries | latest entry |
|---|---|--:|
| A connection that has never carried the log, 175 ms away | 91, 0, 0, 0, 0, 21, 47, 52, 51, 126, 120, 297, 392, 261, 180, 91 | 1.7 s |
| One that has, 115 ms away | 0, 0, 0, 373, 34, 161, 87 | 0.9 s |
| The first again | 0, 0, 67, 220, 233, 112 | 0.8 s |

So a cold window costs about 0.8 s, and the rest is noticing and asking. A hub notices later than its followers: its responses come in fragments, and it waits 250 ms and a round trip for the next one.

## What is left

- **Begin a standby's window at the rate that the follower was just getting,** and let the delay correct it. By the table that halves a hub's wait. It changes the request and the window that all subscribers share, and
  sends a megabyte into a link that may be thin, so it needs the tests of thin links.
- The last of 240 takes 0.6 s at the median, since one of them nearly always waits for a resent packet. That leaves 0.4 s for a failover, which is about what two round trips to a second source take. Error correction on the feed would widen that.
- An idle follower of a quiet prefix hears from its source every 200 ms, and so doubts it only after 800.
