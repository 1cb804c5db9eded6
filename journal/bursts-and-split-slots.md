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

Trimming is no cause by itself, and neither is the lab. It took 7.8 to 8.2 cores, and its clients' threads were 65 to 69% busy. There are two large causes. This entry has the first, and [922](bugs/922-a-slow-disk-made-a-replica-deaf.md) has the slow disk.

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

## The result

The same method, on another machine of that kind. **These runs have more than this change:** both fixes of the slow disk, [sealed packets](sealed-packets.md), and the day's work on the door, the links and the store's syncs.
Old and new did not alternate, and no change was timed alone. Every append was answered, and every promise kept.

| run | withheld, core-s | p50, p99, p99.9 in ms | worst site's p99; its gap | longest gap | p99 at 24 to 28 s; at 42 to 44 s | at 90 to 104 s | a replica's cores; MiB | bytes a byte |
|---|--:|---|---|--:|---|---|---|--:|
| Default | 9 | 249, **357**, 440 | 380; 184 | 80 | 455; 358 | 305 to 398 | 1.74; 880 | 7.45 |
| Default | 1 | 257, **336**, 404 | 379; 167 | 67 | 319; 452 | 305 to 399 | 1.50; 835 | 7.48 |
| `hedging_delay_ms = 50` | 13 | 255, 368, 424 | 381; 219 | 129 | 426; 365 | 378 to 542 | 1.62; 899 | 7.54 |
| The three quiet runs before | 2 to 20 | 508 to 611 at p99 | 734 to 1,024; 482 to 729 | 373 to 614 | 533 to 808; 528 to 768 | up to 1,229 to 2,392 | 1.79 to 1.90 | 7.80 to 7.99 |
| The target | | 335 at p99, 750 at p99.9 | 450; 500 | | | | 0.7; 1,024 | 7.2 |

The cells for spans of seconds are of the worst quarter of a second in each two. The gaps of a split slot are gone. In the first run the burst at 25 s still caused a handover, so the stall is shorter, and not gone.
One run with a longer hedging delay shows no gain, so the default stays.

## What is left

- **The p99 misses 335 by 1 and 22 ms.** In the better run, 41% of the slowest 1% are in seconds 44, 48 and 49, when a replica is paused and two of London's links spike. The player has those too, so the next gain is in the strategy.
  It chooses a first proposer by the mean wait, and London then waits 380 ms.
- **`weather` misses 310.** It had 319 in one run before these changes, and has 308 in the player. The same three seconds held 45% of its slowest 1%. It was not run again.
- **A host that withholds 3 to 5 cores** made the old build wait seconds, or refuse appends. The new one met no such host.
- Some appends wait 1.3 s at 106 to 109 s, as the slow disk ends. `maintain` fills a core in the next seconds. It is not traced.
- A split slot still costs 350 ms, whatever stalls the first proposer. The player's turns take no time, so it cannot show a long turn. It should also charge a large group of the WAL its four syncs.
- The lab takes 7.2 to 8.0 cores, two thirds of that in the client library. Five would need [a cheaper client](cheap-client.md).
- A pause of 5 s at this rate is said to cause a copy of the state still, and Python's calls stay on TCP. We looked at neither.
