# Why three silent power losses were slow on separate machines

**The problem.** With iad, sjc and lhr gone together, the outage's p99 on separate machines was 536 to 1,453 ms, and the survivors at times committed nothing for over a second. The simulator gave 484.
We had blamed half-decided slots without looking. This time each replica logged its hedges, its steps and the ends of its lanes, against clocks that agreed to 3 ms.

## The fault was not the one that we named

To make a power loss silent, we had partitioned the three machines first. That partition also drops the packets that are still crossing the injected delay, so each survivor is left with a different
end of each lane. A real power loss cannot take back what has been sent, and the simulator's does not. So the earlier figures were those of three sites being *cut off*. That is a real fault too, and we now play both:
for a power loss, we freeze the three processes, and partition their machines about a second later.

## Two slow cases after a cut

Seven cuts at `f48be3e`, each under full load:

| what happened | cuts | worst wait at a survivor's site, in ms |
|---|--:|--:|
| All four hedged in the slot after iad's last opening. | 3 | 648 to 665 |
| **A split slot.** gru hedged in a slot whose opening fra already had, before fra's status could tell it so. Three backers and one hedge are no majority, so the slot needed a whole round, at 150 ms a step. | 2 | 996, 1,007 |
| **A lost batch.** iad's last openings named a batch that had reached only iad. Nobody could back them, and nobody voted until a retry delay of about half a second had passed. | 2 | 1,256, 1,277 |

| remedy | |
|---|---|
| With a bare majority left, hedge only once every survivor suspects the first proposer | Not taken. In the simulator it saved 44 ms of the worst wait after a cut, as a mean of six networks, and cost about 50 after a pause or a power loss. |
| Hedge against an opening once the survivors suspect the lost batch's owner | One of 14 staggered cuts went from 637 to 1,012 ms: iad, cut off 150 ms later, had passed the batch on, and the hedges split the slot. |
| **The same, once the survivors suspect everyone whom we suspect** | Over 19 staggered cuts in the simulator, the six slow ones went from 1,055–1,495 ms to 696–784, and the others did not change. |

On the machines, with that rule and the shorter handover that was built beside it, the worst wait at a survivor's site was 656 to 726 ms in seven cuts out of seven.

## Two slow cases in either fault

sjc's clients set the p99. They wait 415 ms through fra if fra is the first proposer, about 500 through anyone if sin is, and 531 through syd if fra is.

- **A quarter of sjc's appends stayed at syd for 3 s too long.** A client probes all replicas eagerly for 2 s after its favourite fails, unless that favourite serves again. But it remembered only the last failure.
  A false alarm at the next replica, which a busy writer's cold connection can raise, would end that watch just before the first proposer moves. We inferred this from the times, and a test of the router reproduced it.
  A client now remembers a favourite that is still down.
- **The first proposer stayed at sin for whole outages.** With TLS a writer is a service, and `drive` has one certificate, so its 400 writers were one. At fra, with three sites' appends, that writer had over 1 MiB under way
  and counted as a flood, which draws no first proposer: fra reported 250 appends a second while it took over 2,000. The scenarios mean 400 writers, so we now drive an open port, where each connection is a writer.
  A single service of that size would still meet this.
