# A network adversary, to test why priorities are random

**The problem.** With every random priority set to zero, all 2,000 seeds passed. A random network hardly ever keeps a slot undecided
for two rounds, so nothing tested the idea that QuePaxa rests on: a network that cannot see the priorities cannot stop a decision.

**Where to put it.** To win a round, the adversary must order every message of that round. In the whole simulator, syncs, statuses
and retries add paths that it would have to control too, and a stall there could be a bug in anything. So
`testing/sim/tests/adversary.rs` plays one symmetric slot of the shipped register and proposer. The adversary sees the sender, the
receiver and the step of each message, loses none, and delays none by more than one step. It hides the replica that it believes has
the best proposal from just enough of the others. That takes five replicas or more.

| priorities | replicas | slots | rounds, on average | most rounds |
|---|---|---|---|---|
| fixed | 5, 7, 9, 13 | one each | undecided after 200 | |
| random | 5 | 1,000 | 1.32 | 7 |
| random | 7 | 1,000 | 1.25 | 4 |
| random | 9 | 200 | 1.28 | 5 |
| random | 13 | 50 | 1.08 | 2 |
| random, but the adversary reads them | 5, 7, 9, 13 | one each | undecided after 50 | |

The paper's bound is two rounds on average. The last row is why [the guarantees](../docs/guarantees.md) assume that the network
cannot see the draws.

Since [proposals keep their priorities for two rounds](one-timeout.md#rounds), the adversary also wins round 2 whenever it wins round 1. The averages are now 1.56, 1.46, 1.53 and 1.16.

**What it leaves out.** The test hands the slot its draws, so it would not notice a replica that drew badly. Agreement draws in three
places, and `a_proposal_a_new_round_and_a_catch_up_each_draw_their_priority_from_the_runs_seed` checks each.
