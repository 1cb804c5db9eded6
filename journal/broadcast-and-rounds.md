# Recorders tell everyone, and the proposer carries the best

**Problem.** In the paper a recorder answers the proposer, who then tells the rest. An append from
Sydney crosses the Pacific four times.

**Replies against broadcast.** Both are in commit `6da9ed8` (`QUORUMLINE_VARIANT=replies` sends votes
only to the first proposer). Waits in ms, in virtual time on the reference network at peak load:

| | healthy p50 | healthy p99 | first stopped, p99 | three stopped, p90 |
|---|---|---|---|---|
| replies | 198 | 329 | 452 | 619 |
| **broadcast** | **167** | **272** | **337** | **365** |

With real processes, on 20 s of `steady` (one run each): p99 327 ms with replies, 272 with broadcast.

Broadcast costs no packets, since every replica sends its lane to every other anyway. The first
proposer's value is the only one that can be backed, so a vote needs no value: a status says "I backed
slots 1,200 to 1,260", and makes up for every status lost before it.

**Symmetric against hedged.** The paper model had warned that broadcast makes symmetric proposing
worse, a p99 of 2,202 ms, and our first version agreed: p50 1,125, p99 1,916. A trace showed slots
going to round 6. Each replica kept the proposal with which it had entered phase 1, while broadcast
kept bringing better ones, so phase 2 rarely found that its own was the best.

Now a replica carries on the best proposal that has reached it in the step, and waits for a majority
to have that. It is still an execution of the paper's algorithm: the replica finishes the step for the
proposer whose proposal that is. One word changed (`first` to `best`, commit `8dd01e7`), and the model
check covers it.

| | p50 | p99 |
|---|---|---|
| symmetric, own proposal | 1,125 | 1,916 |
| symmetric, best proposal | 370 | 666 |
| hedged | 167 | 272 |

With real processes the symmetric setting has p50 333 and p99 694, at the same CPU. Our wrong guess was that broadcast and many proposers don't mix. Hedged is the default, and symmetric is
what it falls back to.

**Considered and not built: no first hop.** A far site pays the way to the first proposer, 253 ms
against a floor of 200. Cuts by timestamp, announced ahead, would bring the worst site to about 222. But
every slot would then wait for every lane, so any replica's pause would stall all, where now only the
first's does, and the central site would go from 90 ms to 170.
