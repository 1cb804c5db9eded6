# Where the time goes

**The job** is all of `weather-50k`: seven replicas on five continents, 50,000 appends of 1 KB a second for 120 s, 28 spikes of delay, a pause of 30 s, a power loss and a slow disk.

**Method.** One run of `ac593acf` in the lab, on a virtual machine with 32 cores (AMD EPYC) that ran nothing else. It had the `sim` profile, and its data in memory. The host withheld 0.9 cores.
A temporary patch (`11466f20`, with its scripts in `db0edc92`) noted the time at 19 points of one append in 64, and each batch, vote and decision at every replica. That gave 92,756 appends, whose p50 and p99 are within 1 ms of the lab's for all six million.
The patch cost processor time: a replica took 1.72 cores, where [other runs](against-0.3.0.md) took 1.54. Every append was answered, and every answer was right.

## The wait, and its limit

| ms | p50 | p99 | how it was counted |
|---|--:|--:|---|
| **The wait** | **243** | **336** | From when an append was due until its answer |
| **The limit** | **165** | **300** | For each append: the round trip to the best running replica, and from there to its nearest majority, on the links as the faults left them |
| The wait over the limit | 1.47 | 1.12 | Append by append, the ratio's p99 is 2.30 |

The limit leaves out what is small beside it. A kilobyte takes 0.008 ms on a link of 1 Gbit/s, a replica's work on an append 0.03 ms, and a sync in memory next to nothing.

## The phases of one append

Each column is a mean in ms, so that it adds up. *Typical* is the appends from the 45th to the 55th percentile. The *voter* is the one whose vote completed the majority.
The last column is the share of the slowest 1% for which this phase was furthest above its median at their site.

| phase | spent on | typical | slowest 1% | the cause of |
|---|---|--:|--:|--:|
| The load's lateness, and the client library | computing | 0.5 | 0.5 | |
| Earlier attempts at another replica | waiting for a fault to show | 0.2 | 4.0 | 2% |
| Client to door | the door's next round; distance for the 6% that leave their site | 3.9 | 16.2 | 2% |
| Door to `core` | waiting for its next round | 0.7 | 1.4 | |
| Admission | waiting for room on the links | 0.0 | 6.1 | 3% |
| Into a batch | a timer of 4 ms | 1.5 | 1.6 | |
| **To the first proposer** | **the network** | **71.5** | **105.0** | **41%** |
| Until a slot names it | a timer of 4 ms, or a handover | 1.8 | 10.8 | 9% |
| **The proposal to the voter** | **the network** | **58.1** | **96.6** | 6% |
| The voter lacks a batch | waiting for another lane | 0.6 | 1.1 | 1% |
| The voter's WAL and anchor | disk | 2.2 | 1.8 | |
| **The vote back** | **the network** | **97.3** | **105.5** | **30%** |
| Earlier slots, and their batches | waiting for others | 0.1 | 1.6 | 1% |
| The store's queue | waiting for earlier slots' work | 1.6 | 5.6 | 3% |
| Applying the slot | computing | 1.0 | 2.1 | |
| The answer to the door | two hand-overs between threads | 1.0 | 1.3 | |
| Door to client | as on the way in | 2.8 | 9.0 | |
| **All** | | **244.9** | **370.1** | |
| Of that, the links' own delay along this path | | 204.7 | 235.0 | |

So a typical append is **95% in the network, 3% waiting for rounds, timers and queues, 1% on disk and 1% being computed**. Of its 80 ms above the limit:

- **40 ms are the detour** through the first proposer, and the seconds in which that is not the best site.
- **27 ms are the three legs' excess** over the links' delay. The scenario's jitter of up to 5 ms explains about 12, since a busy link keeps its packets in order. The rest is rounds, lost packets, and ways around spikes, which the trace does not tell apart.
- **13 ms are everything inside the processes.** Most of that is rounds and timers, so we expect only about 2 from halving the processor time.

## When half, 90% and the last of the replicas had finished

Milliseconds from when the append was due, as the median and the p99 over appends. Half is the fourth replica of seven, and 90% the sixth. *Sound* leaves out a replica during a fault of its own, and for 10 s after.

| a replica | half | 90% | the last sound one | the last of all |
|---|--:|--:|--:|--:|
| has the batch | 94; 145 | 139; 191 | 153; 199 | 193; never |
| has synced its vote | 150; 242 | 186; 294 | 188; 297 | 2,026; never |
| knows the decision | 236; 324 | 252; 347 | 255; 348 | 337; never |
| has applied it | 238; 326 | 255; 350 | 257; 355 | 1,567; never |

No client waits for the tail: an answer needs four votes and its own replica. "Never" is 39% of the appends, which the paused or dead replica got later in a copy of the state.

## What the machines did

Cores of the mean replica, from the kernel's count for each thread. Sending and writing are that thread's time in the kernel.

| thread | computing | sending and receiving | writing to disk | waiting for a core | idle, for want of input |
|---|--:|--:|--:|--:|--:|
| `core` | 0.45 | 0.08 | | 0.02 | 0.45 |
| `door` | 0.22 | 0.11 | | 0.02 | 0.65 |
| `service` and `streams` | 0.12 | 0.07 | | 0.04 | |
| `apply` | 0.22 | | 0.01 | 0.02 | 0.75 |
| `wal` | 0.02 | | 0.10 | 0.02 | 0.86 |
| `maintain` and `checkpoint` | 0.16 | | 0.13 | 0.02 | |
| **All** | **1.19** | **0.26** | **0.24** | **0.14** | |

A replica received 450 Mbit/s over six links of 1,000 each. No thread and no link was much over half busy. A write to the WAL was under way for 18% of the time.

## Why the last were last

| the last | why |
|---|---|
| **Replica**, for 50 to 58% of the appends | A fault: it was paused, dead, on the slow disk, or catching up. |
| Replica, otherwise | Distance. `gru`, `syd` and `sin` were last to get every batch and for nearly every vote, and `syd` and `gru` for four fifths of the decisions. None was slower or had more work: the five that no fault struck were each 21% busy applying. |
| The slowest 1% of those sound replicas | A spike on one of its links: in 85% of the cases for the batch, 93% for the vote, and 37% for applying. |
| **Appends**: 37% of the slowest 1% | Seconds 48 to 50. `iad` was paused, and `lhr`'s link to the first proposer `sjc` had a spike, so its batches went around. |
| 23% | Seconds 19 to 21. The first proposer `iad` was paused, and its clients went to `sjc`, whose batches then crossed to `fra`. |
| 12% | Seconds 43 and 44: a spike between `lhr` and `fra`, with `iad` still paused. |

**The machines mostly wait, and for the network.** With `iad` as the first proposer the median is 183 to 200 ms. It was first for only 44% of the appends, and the median is 275 while it is paused.
So at this load only coordination can gain: which replica proposes, and how soon a batch or a vote goes around a spike. Processor time matters at twice the load.

## What stands in the way

**The wait is within twice its limit** at the median and at p99. Append by append, the slowest 1% are over 2.3 times their own limit. Those are appends whose path through the first proposer is long, or has a spike, while their own site has a near majority.
Only a protocol in which each site commits by itself would remove that detour, and [slots among equals](symmetric-rounds.md) take more round trips.

**The highest rate is a quarter of its limit.** The links are the limit: the replicas' traffic took 68 Mbit/s of each at 50,000 a second, so they would be full at 730,000.

| what gives way | at appends a second | the measurement | it would take |
|---|--:|---|---|
| One machine of 32 cores that also runs 400 writers | 100,000 to 125,000 | The lab takes 94 µs an append, and seven replicas 139. | More machines, on a network without tunnels |
| The first proposer's `core` thread, with 1 KB | 168,000 | It is 95% busy. Its profile, taken in `sustained`, is flat: 11% copying, 6% encryption, and nothing else over 4%. | A thread for each link's packets, and a lane that is packed once for all links |
| `apply`, with 100 bytes | 245,000 | It is 65 to 80% busy on hosts that withhold some of the rest, and the store's queue grows first. | Applying on several threads |

[The runs on separate machines](rate-on-separate-machines.md#the-new-data-path) have the figures, and what a real disk adds.

The trace was not repeated after the last changes of release 0.4.0, for want of a quiet machine.
