# Sends that decisions clock

**Problem.** A replica sent news at most every 4 ms, and an append waits for that up to three times. Across regions that is 11 ms of 170. In one room it was nearly all of the wait:
a lone writer got 4.1 ms at the first proposer and 8.2 ms elsewhere, where etcd gives 1.3 and 1.8.

| option | result |
|---|---|
| A smaller constant | At 0.5 ms and 5,000 appends a second, twice the processor time. At 1 ms, [a third more across regions](slot-spacing.md), for 3 ms of p99. |
| A spacing that is a share of the round trip | Not built. It goes to zero in one room, at any load, and knows nothing of a slow disk. |
| **Send at once while few slots are open, and otherwise keep the spacing** | Chosen. It is Nagle's rule. Decisions clock the sends, and a batch is whatever came during the last one. Across regions dozens of slots are open, so nothing changes there. |

Three replicas in one room on a real disk, the medians of three alternated runs of one second on an idle machine. These builds have no link-time optimisation, and include [the engine's changes](who-takes-a-turn.md) and [the single sync](one-sync.md).

| puts a second, by | 1 caller | 1, not at the first proposer | 64 | 1,000 |
|---|--:|--:|--:|--:|
| before | 238 | 122 | 7,708 | 47,163 |
| prompt below 1 open slot | 659 | 569 | 14,108 | 55,140 |
| **below 2** | 646 | 550 | 14,783 | 59,642 |
| below 4 | 650 | 555 | 13,494 | 59,297 |
| etcd 3.7.4, beside "below 2" | 747 | 610 | 12,233 | 31,621 |

The window hardly matters. We had expected a wider one to help 64 callers, but they wait for the disk. The cadence alone, on a busy machine, took a lone put from 0.30 of etcd's rate to about 0.7: nearly all of the gain.

## Votes across regions

A vote waited for the next send, 2 ms on average. `weather` without subscribers in the player, one run each:

| a vote may leave | p50 | p99 |
|---|--:|--:|
| with the next send | 218 | 312 |
| **after half a spacing** | 216 | 310 |
| at once | 217 | 311 |

Sending at once would add up to 250 sends a second, for nothing that we could measure. With half a spacing, sends fall in step with the votes, and the lane rides along.

## Heartbeats between sparse appends

After any work, all seven beat every 8 ms for 1.5 s. So one append a second cost 0.14 to 0.21 cores. Those heartbeats let the others replace a dead first proposer before the next append, and for that only the first proposer, and whoever
suspects it, need be quick. The others now slow to 100 ms once they have had no work for 50 ms.

We left them quick during work, since statuses carry votes around a link that has spiked. At one append a second across regions there is work about half of the time, which bounds this gain.
