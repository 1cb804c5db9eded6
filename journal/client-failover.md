# The client: noticing a lost replica before an answer is late

**The problem.** A paused replica holds a seventh of the traffic, and an append takes 100 to 300 ms when all is well. So any
timeout on the answer is too slow or too nervous. Yet the path from a client to its own replica is short and steady. We had the
replica send a pulse every 20 ms while it holds a call, and judge the pulses instead of the answers.

We meant to confirm each call at once as well. A count of messages in the pulse shows the same faults, at most 20 ms later,
and saves a message for each append, so that was never built.

## Options, on a virtual clock

The router in the world of `routing/tests`: 200 appends a second, commits in 150 ms, other replicas 60, 120 and 200 ms away.
Worst waits in ms, of the calls that were open when the fault began and of those made after.

| a replica counts as lost after | home pauses: open, later | the link in use spikes to 3 s: open, later |
|---|---|---|
| a second of silence | 1,356, 1,206 | 1,475, 1,295 |
| one and a half times the expected wait | 581, 431 | 700, 520 |
| **a pulse 25 ms late** | 402, 252 | 528, 348 |

What is left is mostly the 150 ms that an open call may already have spent, and its second commit.

In the lab, at 2,000 appends a second, we paused `sin` five times for 3 s. Its own clients saw a p99 of 416 ms and a worst wait of 495 ms, a stretch of 2.4;
the other sites' worst stretch was 1.7 (one run, the lab 3 ms late at p99). Our lab runs of the other two rules were on a machine too busy to mean anything.

**Old news.** When the first proposer stalls, every replica's wait rises, but a client hears of its own replica's first. Comparing
the latest figures sent 130 of 600 calls away from home in a stall of the whole cluster, sent each of them twice, and raised the worst wait
from 901 to 1,100 ms. A wait can grow no faster than time passes, so we add a figure's age to it. Then none moved.

## What we had not foreseen

**False alarms cost more than a copy.** The first lab run of `weather`, on a machine with three times more work than cores, showed healthy
replicas going silent or reporting trouble for 30 to 100 ms, over a thousand times across the clients. Each time, new calls went to a replica up to
270 ms away and stayed there. Now a call is also sent home if home is back in time to win: 181 ms instead of 350 on the virtual clock, with a
neighbour 200 ms away.

**Honouring retry-after is not enough.** We had put hedges under a budget and thought that the client could not feed an overload. But each
refused call came back every half second for 20 s, so the load grew with the backlog. With 10,000 calls offered in 10 s to a replica that can take a third:

| refused calls | resends in those 10 s | answered in them | worst wait |
|---|---|---|---|
| each backs off by itself | 89,400 | 3,275 | 28 s |
| **take turns, in a window that answers widen and refusals halve** | 1,073 | 3,275 | 22 s |

The test of retry-after had used a single call, which is why it missed this. A backlog is still served after the load drops, and
keeps the cluster busy until it is gone or its callers' patience ends.

**Two tests proved nothing.** Removing guards one at a time showed that the test of jitter passed only because the budget ran out, and that the test of
ordered streams had its replica too near for any append to be in flight behind a refused one. The first was rewritten and the second got a companion;
both now fail without their guards.

## Limits

On a starved machine pulses are late all the time. With the lab itself running 200 ms late, hedges added close to 30% to the calls
(the budget allows a fifth, plus two a second for each of the 400 clients). Answers stayed right, but that is load when it is least wanted.

Calls and subscriptions share one connection to each replica, so a large read or snapshot can delay pulses and cause hedges. For that reason a snapshot
stays on its connection when the favourite changes.

## When several replicas fail, or one after another

Pausing three replicas a few seconds after an earlier fault left their clients waiting up to 3.3 s, where everyone else waited 0.5. The earlier fault had spent their
budget for hedges, and calls then trickled away from a replica that was plainly gone. A hedge is now free once the pulse of each replica that holds the call is 250 ms
overdue, which an ordinary hiccup is not.

Those clients also found the dead replicas one at a time, a round trip each, and some then sat for three seconds at a replica 120 ms worse than the best: they had last
asked the best in the midst of the fault. For two seconds after a failover a client now asks every replica. A false alarm ends that as soon as home answers.
