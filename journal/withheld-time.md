# When the host withholds processor time

**The problem.** `weather-50k` has a p99 of 328 ms on a quiet host. With 11% of the cores withheld it had 361, and with 6% it had [720, and a longest wait of 4.4 s](against-0.3.0.md#the-release).
That run's timeline was not kept. So something turns some stalls into seconds, and we had to find it by making stalls.

## How we made them

The tools are in `testing/lab/withhold` at `88012cff`.

| way | what it is | what it showed |
|---|---|---|
| Pauses in the player | Each replica pauses at random, for 3 to 8% of the time. Values of 11 KB at 5,000 a second give the bytes of `weather-50k` for a tenth of the work. | Split slots. It hid the rest, since turns take no time there, and its report leaves out most appends when so many replicas pause. We read the history instead. |
| Stopped threads | A preloaded library stops single threads of a real replica at random, with their locks, for a time between two bounds. | With cores to spare, a wait is about the stall plus a handover. |
| **Stopped threads, and short of cores** | The same, on four cores beside two busy loops. | Waits of 10 s, with the replicas using half a core each. |
| A real host | Ours happened to withhold 10% from one run of the cut-out. | A p99 of 725 ms. Most of the slowest 1% came before the scenario's only fault. |

**The cut-out** is three replicas with 55 MB/s of values, for 16 s. Its larger lanes carry 22 MB/s, where those of `weather-50k` carry 8, and 16 at a paused site's neighbour. So it is harsher than the real job.
On a quiet host its p99 is 145 ms. The clues came from reading each replica's metrics five times a second.

## Three things that made a stall last

| cause | the clue | the change |
|---|---|---|
| [1110](bugs/1110-a-short-stall-cut-every-link.md): a stall that just overflowed the socket was taken for congestion | Links to one replica fell from 122 MB/s to 12 and 24, and it applied nothing for 2 s. | Heavy loss in one report is an outage from 60 ms on, not 200. |
| A link sent 64 KiB in a turn, however long turns took | `core` was in a turn for 65% of the time, and ran for 25%. At 4 ms a turn, that is 16 MB/s for a lane and its repairs, while reading has no such bound. | A backlog gets the turns that it has missed, one for each millisecond and eight at most. |
| Admission's window took a stall for a queue | Lanes sat at exactly its floor of 4 MiB. | Urgent appends may fill what was decided in the last five round trips. Floods keep the tight window. |

The cut-out on four cores beside two busy loops, with threads stopped for 2% of the time in bursts of 10 to 300 ms. Each column met the same bursts, and its runs followed one another.

| p50, p99 in ms | first seed | second seed |
|---|--:|--:|
| None of the three | 724, 10,068 | 466, 8,240 |
| Shorter outages | 289, 1,713 | 383, 2,842 |
| And the missed turns | 250, 1,335 | 304, 1,459 |
| And the wider window | **220, 698** | **220, 1,282** |

These are single runs of a chaotic system. Three earlier runs with none of the three, and other bursts, had a p99 of only 738 to 1,957. The order of the rows is the same in both columns, but their ratios mean little.

**Our first guess was the window alone, and it was wrong.** Two runs on crowded cores had collapsed as it was, and one with a wider window had not. In proper pairs it gained nothing by itself:

| p99 in ms, alternately | before | only the wider window |
|---|---|---|
| The cut-out, 2% stopped, on four cores | 547, 377, 367 | 368, 399, 289 |
| The same with round trips of 200 ms and lanes of 16 MB/s | 494, 414, 417 | 463, 481, 615 |
| That with 6% stopped | 636, 690, 815 | 683, 771, 1,327 |
| The cut-out beside two busy loops | 1,957, 738, 1,352 | 816, 1,648, 3,132 |
| All of `weather-50k` on 32 cores, 2% stopped for 5 to 200 ms | 547 | 526 |

While the links cannot send a lane, admitting more only moves the queue. The window is the least certain of the three, and it has a price: when ordinary writers overload the processors, a lane holds five round trips of work and not two or three.
We also let the window fall only slowly. In one play appends then waited 1.8 s in place of 1.1, we think because its base is measured again only at the floor.

[A fixed turn of 256 KiB](rate-on-separate-machines.md#what-we-tried) had been tried before, and cost a saturated cluster up to 15%. The new rule changes nothing while turns take a millisecond or less.

## Split slots stay

With stopped threads, one run of `weather-50k` had 32 handovers, and 19 slots in which some replica found the votes split. A handover costs every site 130 to 170 ms, and [a split slot](bursts-and-split-slots.md) 350 to 420.
In the player they cause nearly all the seconds in which every site waits over 550 ms. We tried four things (`7909321a`), and kept none.

Six voters in the player, each paused for 3% of the time in bursts of 5 to 100 ms. One play of 30 s each:

| | p99, p99.9 in ms | why |
|---|--:|---|
| As it is | 394, 478 | |
| A first proposer that was silent for 15 ms votes last, and breaks the tie | 402, 480 | See below. |
| It steps down after 17 ms | 1,123, 1,253 | Twice the handovers. We did not trace why they cost so much more. |
| A hedging delay of 60 ms | 507, 655 | Nine handovers in place of twelve, and two more splits. |
| One late heartbeat of up to 100 ms raises a link's slack at once, for 15 s | 550, 712 | The peers' thresholds move apart, so more stalls fall between them. |

**The tie-break** looked like the cure, since five votes cannot be even. It cut one split from 692 ms to 556. But the first proposer must hear three like votes before its own sets out, and where the last is the farthest site's,
that took as long as the rounds (675 ms). It also misses a stall that begins after the vote and before the send. In two plays of 19 stalls near the threshold, the p99 rose from 382 and 417 to 393 and 427.

**Fewer rounds** are not to be had safely. With three backers, three hedgers and one voter away, that voter may have decided the opening, or may have proposed the handover. A later majority that sees three of one value and one of the other cannot tell which.

A hedging delay of 50 ms gave `weather-50k` with stopped threads a p99 of 511 against 526, and a p99.9 of 656 against 733, in one run each. That is too little to delay every real failover by 30 ms.

## The longest wait

[1012](bugs/1012-the-longest-wait-at-peak.md) was what we had supposed: the appends that a stalled store had been given. Peers' outcomes now answer those too.

## The paused site's clients

In seconds 20 and 21 they waited 340 ms in the lab, and 268 in the player. They go to San Jose, by the waits that the replicas expected before the pause. Then a European site becomes first, and London is 50 to 55 ms better.
But a move to a farther replica had to gain 20 ms and an eighth of the cost, which is 52. So a few milliseconds decided whether they stayed. For 2 s after a failover, 20 ms are now enough, in all three libraries.

## What is left

- **The run that had 720 ms cannot be traced any more.** We know three causes that give such a picture, and not which it met.
- A stall of one of the four threads on an append's way adds its whole length. With 2% stopped for up to 200 ms, that alone should put the p99 near 450.
- Links are still cut now and then. A receiver that reads slowly loses packets over several reports, and only the first counts as an outage. It would have to tell its peers that its own socket overflowed.
- The socket holds about 130 ms at this rate where `net.core.rmem_max` is 4 MiB. We did not try a larger one.
- 150,000 small appends a second with faults were not played again on separate machines. A neighbour's lane is then 15 MB/s, on hosts that withheld up to 44%, so all three causes fit. That is not shown.
- **`weather` still misses 310.** Nothing here shortens the path of San Jose's clients in seconds 72 to 75, on which [its p99 lies](the-longest-waits.md#what-is-left).
