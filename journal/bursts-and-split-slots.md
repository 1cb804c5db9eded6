# Bursts and split slots

**The problem.** All of `weather-50k` has a p99 of 508 to 611 ms in the lab on a quiet host. The player, which has no processors, gives 319, with a p99.9 of 412 and a worst site of 368. So the protocol meets the targets, and real processes do not.

## Where the slowest 1% were

The lab on 32 cores that ran nothing else, with `sim` builds of `df4194bc`'s replicas and the data in memory. Each row is one run. Every promise was kept, except for `Progress` in the last.

| run | withheld, core-s | p50, p99, p99.9 in ms | worst site's p99 | longest gap | the slowest 1% at 25 to 26 s and 42 to 43 s | at 90 to 103 s |
|---|--:|---|--:|--:|--:|--:|
| Default | 20 | 264, 611, 961 | 734 | 614 | none | 68% |
| The lab on 12 cores of its own | 11 | 259, 508, 1,121 | 1,024 | 376 | 36% | 44% |
| No trimming | 2 | 257, 581, 885 | 772 | 373 | 26% | 50% |
| Default | 385 | 298, 4,765, 9,926 | 9,012 | 418 | | |
| Default | 551 | 317, ∞, ∞ | ∞, with 186,798 unanswered | 399 | | |
| The player | | 222, 319, 412 | 368 | 62 | | |

Trimming is no cause by itself, and neither is the lab. It took 7.8 to 8.2 cores, and its clients' threads were 65 to 69% busy. There are two large causes. This entry has the first, and the other is the slow disk.

## A stall of 20 ms costs more than a crash

Seconds 26 and 43 are when a spike ends on a link of the first proposer, while another replica is paused. All sites then waited about 650 ms, and the order did not change.

The packets that a spike has held arrive together: a second of one lane, or 7,000 datagrams. **Our first guess was that they overflowed the socket.** But the player has that buffer, and shows nothing there. So we paused the first proposer in the player,
at 2,000 appends a second. Each cell is the worst site's p99 in that second, for each try.

| its pause, ms | all seven run | one is down |
|---|---|---|
| none | 274 | 285 |
| 15 to 18 | 273 to 329 | 283 to 297, and once each 394 and 507 |
| **19 or 20** | 289, 330, 380, 413 | **686, 692, 696**, and once 340 |
| 22 to 150 | 357 to 379 | 406 to 481 |

A longer silence is a handover, since all hedge. At the threshold only some do. With six voters, three may hedge and three back the first proposer, and the slot then needs the random rounds, with a gap of 340 ms. That is the lab's picture.
`core` read up to 4,096 datagrams for one turn, and at about 4 µs each that is such a stall. We inferred that length from the thread's cost, and did not time those turns.

| option | verdict |
|---|---|
| Read fewer datagrams for each turn | The other peers' packets would wait behind the burst in the socket, or be dropped there. |
| **Read them all, and give a turn 512 of each peer** | Chosen, in the engine's mailbox. Datagrams that are 100 ms old are not held back, so an overload has no new queue. |
| A first proposer that has stalled steps down | A sure handover costs about as much as the mean of the cells above. On paper. |
| Hedgers may still back the first proposer | Unsafe, since the handover has round 1's reserved priority once a majority has hedged. |
| A longer hedging delay | It moves the threshold to stalls that are rarer, and lengthens every real failover by as much. |
