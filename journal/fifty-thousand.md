# Where the processor goes at 50,000 appends a second

**The problem.** `sustained` should hold 150,000 appends a second, and `weather-50k` a p99 of 335 ms. Neither does. This entry says where the time goes, and what two changes did and did not gain.

## The profile

`sustained --load 0.3333`, with the data in memory, on an idle machine of 32 virtual cores. Figures are from each thread's `schedstat`, at 11c5ef0c.

| threads | cores, all seven sites | µs an append | how often that is paid |
|---|--:|--:|---|
| The lab's 400 clients | 6.3 | 126 | once |
| The lab's links | 2.0 | 41 | once |
| `service` | 5.2 | 104 | once, at the replica that takes it |
| `apply` | 3.2 | 9.2 | at each replica |
| `replica` | 3.0 | 8.6 | at each replica |
| `transport` | 2.7 | 7.6 | at each replica |
| `wal`, `checkpoint`, `maintain` | 1.5 | 4.2 | at each replica |

We expected the copies and the index to lead, as they do when a few callers pipeline thousands of appends. They do not. **Half of the machine goes to gRPC messages that carry one append each.**
The median client of 400 sends 70 a second, so nothing batches. A message costs system calls and several wake-ups of tasks at each end, all on cold caches, and the profile under that is flat: no function of ours has 2%.

At 90,000 a second the machine is full, at 27 cores, and no thread of a replica is even half busy. So one machine cannot show the replicas' own limit. That needs separate machines.

## Appends waited for the applier

Applying holds the store's lock for a whole slot. An append took that lock seven times: for its mark, its rights, its request ID and its answer's mark. With the applier half busy, the four service threads stood still half of the time.

| option | verdict |
|---|---|
| Let readers in between two commands | Each hand-over costs two wake-ups, and there are 350,000 looks a second. |
| Two machines, applied in turn | It doubles the applier's work. |
| Screen appends on the applier's thread | One more hand-off, to the thread that is busiest. |
| **Whoever changes the memory publishes a summary** | Chosen. It has the position, the last epoch, the revisions and the rights, and replaces the snapshot that applying kept for a hung disk. |

Only the look for a retry's first outcome needs the machine itself. During a slot of over 32 commands we skip it, and the state machine drops the duplicate.

## Three copies fewer

A link now packs messages straight into their datagrams. The receiver keeps a full piece without copying it, and agreement keeps the joined message as the batch.

## What they gained

The two were timed together, but they work on different threads. Pairs are before and after, in runs of 12 s.

| at 50,000 a second | p50, ms | p99, ms | `replica`, cores | `service`, cores |
|---|--:|--:|--:|--:|
| A busy machine | 296, 243 | 774, 510 | 0.56, 0.51 | 0.61, 0.72 |
| An idle one, on a quiet host | 217, 214 and 216 | 402, 416 and 499 | 0.47, 0.43 and 0.42 | 0.60, 0.74 and 0.71 |

**The copies save a tenth of the replica's thread. The summary showed no gain on the idle machine**, and the service threads cost a fifth more, since waiting for the lock had batched their wake-ups.
We keep it because the wait grows with the applier's share, as the busy machine shows. If separate machines show no gain either, take it out.

## It collapses when the host is short

Three of the six idle-machine runs met a host that withheld 120 to 470 core-seconds. All three collapsed, before and after: a p99 of 8 to 16 s, and replicas that refused appends as overloaded while their threads were mostly idle.
`weather-50k`, played once in such a period, left 60% unanswered from its warm-up on. The wire carried 11.8 bytes for a byte of payload, against 7.2. We suspect that the links take the host's delay for a queue, and that retries then use up the spare processors.

## `weather`'s slowest appends

In the simulator, 9,595 of 605,900 appends wait over 300 ms, and a p99 of 300 allows 6,059.

| appends | wait, ms | when |
|--:|--:|---|
| 2,230 | 324 to 369 | Ashburn is paused, and London has lost its links to Frankfurt and San Jose. By our arithmetic London waits 319 even with Singapore first. |
| 1,950 | 315 | San Jose is down, so its clients use Ashburn, which has lost São Paulo. With Ashburn first they would wait 262 and São Paulo about 300. |
| about 1,000 | 305 to 365 | Ashburn's clients reach San Jose over TCP, and lose a packet or meet a handover. |
| the rest | | The first quarter second of a spike, until a relay or a handover is under way. |

The first two are geography, plus 22 ms of jitter and spacing. A ranking that knew where failed-over clients come from would move the second group and leave the p99 near 320, since 6,000 appends lie above that.
We did not build it: it would be tuned to one scenario.
