# Queues that were hidden, and noise that passed for a queue

The links' estimates made two opposite mistakes. All figures are in virtual time, from the player or the packet models, and one run each unless several are given. The variants are behind switches in `31f4a382` and `72e32761`.

## After a spike, full queues were invisible

**How we knew.** Ten seconds after the last spike, wires that were 80% full still drained nothing. The network's queues stood at 80 to 160 ms, and the receivers measured 5.

**Cause.** A spike ends at a different time on each link. One link's burst then fills the downlink between two packets of another, and that leap passed for a longer path. The drops passed for random loss, and error correction took the 6% of the wire that was free.

**Decision.** For a second around a spike, leaps of up to 150 ms count as a queue.

| seven sites, 80% full | before | after |
|---|---|---|
| The queues, 4 to 11 s after five spikes | 78 to 163 ms | 10 to 15 ms |
| Error correction then, of 44 Mbit/s | 0.2 to 1.2 | 0 |
| Appends unanswered after five spikes | 139 | 0 |
| After nine | 4,509 | 1,362 |

[The clients](promoted-calls.md) cured the rest.

**A wrong turn.** `d56083e6` counted *every* short leap that followed another. That deleted the rule for very thin wires, and kept a copy's queue shorter under noise. But under stalls of 120 ms, a nearly idle link of 1 Gbit/s was then cut to its lane's rate in 14 to 61 seconds of 100.
Better detection of noise, in `4f480c82`, left 2 to 40. With leaps counted only around spikes it is none, as it had been. No test had covered an idle link on a busy host.

## A busy host is not a thin link

Since [one rate](one-rate.md), each swing of the delay cut the rate, and its end passed for the cut's success. But a bottleneck spaces packets out, and noise bunches them.
So for 5 s after packets have arrived faster than we send, a queue must stand for a span of 0.3 to 1.5 s, and rates are measured over as long. An uplink takes the median span of its links.

| the share of a wire that a copy gets | before | after |
|---|---|---|
| The delay swings quickly by 60 ms | 6 to 23% | 91% when last printed, in `31f4a382`; its test passes |
| Another flow queues in every second | 14% | 98%, likewise |
| Noise of 20 ms, on a round trip of 20 | 52% | 93 to 98%, in four seeds |
| Noise of 50 ms | 6 to 10%, with only the cure for spikes | 63 to 93% |

With stalls of 30 ms at five sites with capped uplinks, the p99 of appends was 329 ms before, 397 with spans for links alone, and 291 with the uplink's too, in `4f480c82`. None of this has been measured on real processes.

**The price** is a longer queue under noise. At 20 ms of noise on a round trip of 200, it is about 80 ms in three seeds of four. `a_copy_fills_a_link_with_a_short_queue` has the fourth, so it passes by chance.

**What lost.**

- Undoing a cut when its queue drains faster than the rate that it measured. It gave 56 to 71% under swings, but 7% beside the other flow, and a queue of 141 ms under noise.
- Taking any fall of the delay for noise. A link's own cuts then kept it noisy, and quiet uplinks overflowed.
- Judging an uplink's noise by its own samples, which are derived and so always look bunched.

## Links leapt together

`error_correction_does_not_keep_a_downlink_overflowing` failed with four of eight seeds. We blamed error correction, and tightening its grant helped little. The trace showed six lanes with backlogs, whose rates all doubled once the loss had ended.
A rate now leaps only as far as the receiver's grant, and none of the eight seeds drops a packet.

## A lagger's own subscribers

When a replica lags, its site's subscribers fetch the log from other sites, over the same downlink. In world 3600001 they kept a queue of 50 to 80 ms there, the grants gave way, and the replica fell behind until it had to copy the state.
Beside a queue of under 60 ms, the grants now keep 0.85 of the peak. These are the worst three of worlds 3600000 to 3600011 with `--site-caps`, whose median was 2.73. We worked on them, so they flatter us.

| p99 stretch, and the subscribers' p99 | 3600001 | 3600004 | 3600009 |
|---|---|---|---|
| before | 10.9, 28 s | 39.3, and 181 appends refused | 11.8, 40 s |
| most of the other changes | 9.1, 15 s | 14.4, 41 s | 18.1, never |
| **and these grants** | 8.9, 13 s | 10.7, 42 s | 9.3, 32 s |
| 0.85 beside any queue, and 0.95 without one | 8.7, 11 s | 9.6, 34 s | 11.2, 35 s |

So [laggers](bugs/laggers-stay-behind.md) are not cured. In a plain case with 0.5% of loss, the lanes with their repairs took 50 of a downlink's 80 Mbit/s, and 4 s of the log took 8 s to fetch. Without any waste it would take 5.5.

## Why `shared-uplink` is slow

We supposed that the lab and the player differed. They do not: at `7e217ada` the player has a p99 of 796 ms and 6.6 s for subscribers, against the lab's 800 to 980 ms and 6.6 to 8.4 s.

- 2.1% of the appends are made while their site's replica is paused, so the p99 is about the median wait of a failover. The neighbour then needs 74 Mbit/s of its 60, and each client's TCP starts slowly.
- Stale reads and subscribers come in bursts that no scheduler sees. They cut the neighbour's estimate to between 27 and 42 Mbit/s, for 2 s.
- The paused site's subscriber needs 41 Mbit/s from one uplink that has 18 to spare. So it lags for as long as the pause lasts, unless it could read from several sites at once.

On an excerpt for each pause, with a p99 of 807 ms for the first, nothing that we tried came near 450:

| | first pause | second |
|---|--:|--:|
| No subscribers | 720 | 818 |
| A cut takes at most a tenth of the uplink's rate | 750 | 840 |
| The lane is never cut below 58 Mbit/s | 1,185 | 938 |
| The same, without pauses, and with earlier detours | 979 | 1,125 |

None was kept. Flow control is no simpler for all this: `flow` went from 147 constants to 156, `strategy` stayed at 67, and no controller was removed.

With all of it, at a fifth of their load, `weather` has a p99 of 308 ms and `lossy` 273, against 307 and 272 before. No fresh worlds have been played with the final code.

## On real processes

7e217ada and 12271527 in turn, on an idle machine. The second has many other changes too.

| p99, ms | before | after |
|---|---|---|
| `shared-uplink`, its first 25 s | 665, 855, 734 | 1,301, 1,614, 693 |
| Its subscribers | 4,707, 4,719, 4,790 | 5,084, 5,190, 3,897 |
| `weather`, its first 30 s | 294, 295, 294 | 294, 294, 294 |

So `shared-uplink` is about twice as slow in two runs of three, although the lab itself was on time. That is not traced.
