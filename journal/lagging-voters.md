# Replicas that lag are part of the majority

**The problem.** With a downlink of twice the log's rate, a replica needs about three times as long to catch up as it was away. So in the hardest worlds two to four replicas lag at any time, and
the next fault makes their votes necessary. We had treated lagging as rare. A trace of each replica's slots and lanes, ten times a second, showed three places where that mattered.

| what we saw | change |
|---|---|
| A replica that is over 1,024 slots behind does not know who is first, so it never hedged. A handover that needed it waited for a retry delay, until a peer asked it. | It hedges when a peer does. That is safe, as every hedge is. |
| A lagging owner took its own applied slot for the log's. So it sent peers decided batches at the lane's priority, and past the grants. | A batch is catch-up once *any* replica has applied it. |
| A replica 10 s behind gave up and copied the state, though two peers still had its slots. Three others had restarted without them, and its next slot had not become whole for two retry delays. The copy then never ended. | It copies only once missing batches have stopped coming. |

At first every replica that lacked a slot which a peer had applied followed its hedge. But far replicas always lack some, and a quarter of the handovers after a cut were then split, at 670 ms for 460.
Only one that is 64 slots behind follows now.

We did not give a lagging replica a full view of the newest slots, by having peers send it their era. It would then run the rounds itself, which saves a hop in each step. Following a peer's hedge took five lines.

## What multiplied the load

The same traces showed that a fault of one second could fill every downlink for eight.

- **A relay could not leap.** When a busy site's links to three peers were cut, those had 35 Mbit/s free, and the one peer that relayed its lane was granted an eighth of that in each round trip. The lane tore, and
  every slot waited for it. A report now has two grants, and offers each sender half of what is free for repairs and relays. Large values that go ahead of the lane moved to the spare grant.
- **Clients did not know of the stall.** Every replica went on promising its usual wait, so each overdue call was taken to three or four replicas, and entered as many lanes. A replica's expected wait is now at least the age of its
  oldest undecided command, and a call's deadline follows it.
- **Large calls were nearly free to hedge**, at five units of budget for 256 times the bytes. And TCP's slow start made their replica seem silent. A unit is now 2 KiB, and a pulse is given the round trips of the slow start.
- **A site's reads went to all six peers**, once its own full downlink made each seem gone in turn. Only the first such hedge is free now, and one that takes a late call home.
- **Error correction outlasted the loss.** After one second of 10% loss, a site went on adding 70, 64, 52, 34, 25 and 16 Mbit/s of repairs in the following seconds. The estimate now halves with each clean span.

## The figures

All are p99 stretches from the simulator with `--site-caps`, one run each, and are geometric means in which a world counts for at most 50. The twelve worlds are among the worst of over a hundred, so they flatter any change.
*Excerpts* are nine pieces of them, of 10 to 20 s.

| step | excerpts | twelve worlds |
|---|--:|--:|
| The three changes for replicas that lag | 12.7 | 15.3, four broken |
| Clients hear of the stall | 9.8 | |
| Two grants | 8.6 | |
| Error correction | 8.0 | |
| Large calls | 7.6 | 9.35, four broken |

A world varies by a factor of two with any change, so only the first two steps are clear. These rivals are in `a77c890`, chosen by the variable `K`.

| rival | result |
|---|---|
| Repairs and relays without any grant (`RN,LN`) | 15.6 where the grants had 9.8. |
| Grants for the lanes while the downlink has a queue (`LG`) | Two worlds got five times better, and three collapsed. |
| A backlog keeps to the spare rate of all links but one (`S5`) | 9.62 against 9.35. |
| Grants up to 0.95 of the peak (`B95`) | No gain. |
| Three times the history while a peer catches up | No clear gain, and it would break the limit on memory. It was on in the steps above. |
| A proposer leaves out what no majority holds, whatever its owner's state (off with `NM1`) | With a loose test, `weather` went from 315 to 406 ms. With a strict one, 8.4 against 8.8, which does not pay for a rule. |
| A remote replica gets a whole round trip more before it counts as silent (`HS`) | No gain. |
| An overdue call's deadline follows only the majority's cost | The search in the clients' tests found a wait beyond its bound. |

## A rule that helped one attack and sank five worlds

[Asking every peer for the first missing batches](one-timeout.md) cures an attack with thin links. But a replica that is catching up is stuck most of the time, and it then asked six peers for 16 batches of six lanes,
five times a second. World 54051 went from a stretch of 6.9 to 5,442 unanswered appends. It is now done only within 256 slots of the log's end. Neither the attacks nor the tests showed this; only drawn worlds did.

## Draining an outage's backlog

What still broke the promise of progress was a busy site that had been cut off for 8 s. Its backlog needs about 10 s of all the downlinks' spare room, and its oldest calls have 9 s left. We played four such excerpts with three seeds each.

| change | evidence |
|---|---|
| **The backlog stays at home while it drains there.** All of it became overdue 4 s after the cut ended, and was copied from one replica's queue to the next. | The geometric mean of the p99 stretch fell from 13.2 to 8.9. |
| **The least window on a lane grows with the round trip.** At 1.5 s, 4 MiB was less than a busy site's appends. | With it, no append of the excerpt of world 54034 was refused, where hundreds had been. The test of a slower network passes again. |
| **A link whose spare rate is used up sends a status only every 11 ms, and the fewest repairs.** Those were a fifth of a full downlink's load. | 10.9 to 7.7 in one comparison, and 12.9 to 11.0 in another. `shared-uplink` had 603, 820 and 914 ms with it, and 629, 642 and 808 without, which may be a cost or chance. On fast links it cost the writers beside a flood 27 ms, so it applies only below 40 Mbit/s. |
| **A refused call's margin is the least that any cost has given.** One refusal during a stall had ended calls after 12 of their 20 s. | Seventeen refused appends in six runs became none. Some of the lab's deliberate repeats were still refused, after 15 s. |

Sending a call as fresh once half of its time had gone cured most refusals too, but made the p99 half as long again. A faulty replica at a client's own site can now hold an outage's backlog for as long as it answers one such call every 750 ms.
