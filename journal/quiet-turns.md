# A turn runs only what can show

**The problem.** At 5,000 appends a second the replica's thread took 70 µs an append, nearly all of it whatever the load. It took 1,000 turns a second, and each ran admission, the strategy, the review of disk space and
every link. But it sent to its peers only 360 times a second. No function of ours had more than 1.5% of the profile, since each ran once a millisecond on cold caches.

**The idea.** Do not make those parts cheaper. Run them less often. Only two things cannot wait: a vote, which starts a sync, and a decision, which starts applying. All else shows only in the next send, and
`Cadence` already knows the earliest time for that.

## The changes

| change | what it skips | why that is exact |
|---|---|---|
| `Replica::plan` waits for `Cadence::quiet_until` | Admission, capacities, disk space, the strategy, and agreement's retiring and spilling | That time is a lower bound on the next send. It is now while few slots are open, as in one room, during a handover, or while the first proposer is suspected. |
| A quiet turn skips the links | Six links' budgets, and a poll of six classes on each | It still serves them if a batch waits to be relayed, a peer has asked for one, or a link's own timer is due. |
| The pipeline runs a proposer only below `Tally::first_unbacked`, or in a contested slot | About 40 of 45 tallies in each turn | No majority can have backed a later slot. Test builds run the proposer anyway, and assert that it does not move. |
| One status is built for all peers, and buffers begin at their usual size | Five copies and some twenty reallocations for each send | The bytes are the same. |
| Heartbeats double from 8 ms while there is no news: up to 32 ms at the first proposer, and 100 ms elsewhere | Half of the sends at light load | Not exact: see the cost below. It replaced `WATCHED_LINGER`. |

## What each gained

The lab played both binaries at the same time, on one busy machine, with seven clients and only appends. The other threads, which nothing here touches, agreed within 1%.

| 5,000 appends a second | before | the first four changes |
|---|--:|--:|
| The replica's thread, µs an append, two runs | 72.9; 68.7 | 61.0; 58.1 |
| p99, ms | 271.1; 271.9 | 271.0; 271.8 |
| Allocations an append, in the player | 42.8 | 31.1 |
| The first 60 s of `weather` in the player: p99, p99.9 and the longest gap | 324.7, 390.9, 60 | 325.0, 389.7, 45 |

The four were not timed apart. By the profiles before and after, `advance_tip` and the tally fell from about 3.5% of the thread to 2%, so the first two gave most of the gain.

| one append a second | before | the first four | and slower heartbeats |
|---|--:|--:|--:|
| Sends a second, in the player | 579 | 579 | 336 |
| Turns a second, in the player | 426 | 427 | 318 |
| Cores, in the lab (the last at another time) | 0.15 | 0.15 | 0.14 |

**The cost.** Between sparse appends, a first proposer's death is noticed up to 24 ms later. Under load nothing changes, since news leaves every 4 ms. A timer of the strategy is looked at up to 4 ms late, unless the
first proposer is suspected.

## The slower heartbeats were reverted

With nine tenths of the packets 2 s late and 1% lost, appends wait about 10 s. These are the unanswered appends of 16,000, on four seeds of the player:

| build | unanswered |
|---|---|
| before | 0, 0, 0, 0 |
| the first four changes | 57, 0, 0, 0 |
| and slower heartbeats | 0, 11,800, 144, 4,510 |
| the whole new data path, without slower heartbeats | 0, 3,958, 0, 0 |

`appends_are_not_refused_when_most_packets_are_seconds_late` had passed on its one seed, and failed once other changes moved its history. We did not trace the mechanism. The gain was a hundredth of a core, so
"Double the heartbeat interval while there is no news" was reverted, and the cost above no longer applies to a first proposer's death.

## Wrong guesses

- *The strategy and agreement are most of the thread.* They were about two fifths, and are now a quarter. Waking, the links and QUIC are the rest.
- *The player's own processor time would show the gain.* It showed a loss of a fifth, in one pair of runs on a busy machine. Two labs that run at the same time are far steadier.
- *The doubling can count from the last news.* An idle replica that a peer wakes has no news, and would have answered up to 100 ms late, which that peer takes for a failure. A unit test caught it. It now also counts from the waking.
- *Halving the heartbeats would halve the cost of a light load.* Each status that travels alone is followed by repairs, a report and QUIC's acknowledgements, which each wake a peer. 130 statuses a second make 336 sends.

## Not built

- **A tip that is kept between turns.** Each turn still walks the open slots, which is 1.5% of the thread. Every change to a register would have to invalidate it, and a stale tip can open a slot twice.
- **A shorter status.** Control messages are 4.4 of 51 Mbit/s at 5,000 appends a second, and 1% at ten times that. Encoding and decoding them is 3% of the thread.
