# The highest rate on separate machines

**The question.** How many appends a second do seven replicas hold when each has its own processors and disk, and what gives way first?
One machine cannot say: [at 90,000 a second its 32 cores are full](fifty-thousand.md), while no thread of a replica is half busy.
It also cannot say whether the collapse that it shows beyond its limit is the replicas' own, or comes from sharing cores with their clients.

**The machines.** Seven for the replicas and seven for the load, which is the fewest that keep the two apart at every site.
By the profile, 150,000 a second need about 7 cores at a replica and 3 at a site's clients. So they have 8 and 4.

**A second question**, after the first runs had named the applying thread: did [a cheaper table of request IDs](cheaper-apply.md#the-table-of-request-ids) move that limit?

## What the first runs showed

They ran a70d0df7, once each. [The waits](figures-of-0.2.0.md#on-separate-machines) have their own entry. These are the cores that each thread used, from the least to the most of the seven replicas.

| values, and rate | service | replica | apply | transport | the test's tunnel |
|---|--:|--:|--:|--:|--:|
| 100 bytes, 50,000 | 0.5 to 0.8 | 0.3 to 0.5 | 0.3 to 0.5 | 0.1 to 0.2 | 0.5 to 0.7 |
| 100 bytes, 150,000 | 0.7 to 1.2 | 0.4 to 0.7 | **0.6 to 0.9** | 0.2 | 0.6 to 0.9 |
| 1 KB, 60,000 | 0.6 to 0.9 | 0.4 to 0.6 | 0.3 to 0.7 | 0.3 to 0.5 | 0.7 to 0.9 |
| 1 KB, 100,000 | 0.7 to 1.0 | 0.5 to 0.8 | up to 0.4 | 0.4 to 0.6 | **0.8 to 1.0** |

- **150,000 appends a second of 1 KB are not shown.** The tunnels seem to end between 60,000 and 100,000. We infer that from their processor time, and did not measure them alone.
  At 6 to 11 µs an append, the replica's thread and the applying thread would each be full by 90,000 to 170,000. The p99 stretch was 1.7 at 30,000, and 2.4 at 60,000.
- **A small append costs a replica about 17 µs** at the highest rate, against an aim of 7. The profile is flat but for the table of request IDs.
- **The collapse of one machine did not recur.** Hosts withheld up to 35% of the processors, and the links' estimates that we read stayed at 975 Mbit/s. Beyond the limit, the cluster refused 2.4%.
- **A pause of 10 s at 40,000 a second** outlasts the peers' history, so the replica copied the state. It served again after 2.6 s.
- **The status could not say why appends were slow** when applying was the limit. Now it can.

## What the second runs showed

Nothing about the table. The new machines were far noisier, and the same code took from 3.7 to 10.3 µs to apply an append on different ones.
We also lost the threads' figures and the last run, since the batch outlasted its time limit with its output still in a pipe. So **the cheaper table has no measured gain.**

| 90,000 small appends a second for 10 s, alternately | p99, ms | the load's own lateness at p99, ms |
|---|--:|--:|
| a70d0df7 | 1,653, 1,038, 3,349 | 7, 172, 983 |
| 0276e646 | 481, 11,383 | 58, 4,047 |

No append went unanswered, and every answer was right.

## `weather-50k`

The simulator has no processors to run short of. In its first 26 s of that scenario no append went unanswered, and each second's p99 was 275 to 305 ms until the pause.
During the pause it was 295 to 568, most of it for the paused site's clients on their TCP connections to a neighbour. On one busy machine, 45 s of it left 6% unanswered, with the lab itself 3 s late.

## The questions for the new data path

On 32 cores [`sustained` is not held](against-0.3.0.md): at 150,000 appends a second from 400 writers the median wait is 1.6 to 2.9 s, and some are refused.

1. Are the replicas the limit, or the lab's clients? [A trace](where-the-time-goes.md) on one machine of 32 cores can say where the wait is. If the clients are short of cores there, only more machines can say what the replicas hold.
2. The rebuilt data path has never run with a disk and a kernel for each replica, or on hosts that withhold processor time. Where does it break there, with 1 KB and with small values? Does it hold through a pause and a power loss at that peak, and does it degrade or collapse beyond it?

The second takes seven machines for the replicas, seven for the load and one for the checker.
