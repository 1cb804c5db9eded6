# Passing over a silent first proposer in two hops

**Problem.** When the first proposer stops, the slot after its last must be decided without it, and
every later append waits for that slot. In QuePaxa a hedger needs phases 0, 1 and 2: three round trips,
and more if the round fails. A paper model put the wait at 699 ms with replies and 492 ms with
broadcast, against 260 ms on a good day.

**The idea.** Give the first proposer a step of its own, ahead of round 1. There a recorder either backs
the first's value or *hedges*, which backs nothing. Anyone who sees a majority hedge knows that the
first's value can't have been decided, and may propose the *handover*: no cut, and the same order less
its head. Every replica computes the same value, so all may give it round 1's reserved priority without
breaking the rule that only one value has it. A majority of those decides. That is two one-way delays
from the moment that the silence is noticed, and no replica is special in either.

Meanwhile the heir is already opening slots in the era that the handover will start. If the heir is
silent too, the replicas hedge in its first slot in the same breath, so three that fail together cost
little more than one.

**Why this is not an election.** A hedge is a vote in one slot. If the first's value gets a majority
there anyway, nothing has happened. If the delay is zero, every order is used up at once, and the slot
after the last handover is symmetric and carries a cut. The order only shrinks, so that always comes.

**Options**, built side by side in commit `6da9ed8` (`QUORUMLINE_VARIANT=drawn-handover,drained`). The
longest wait in ms, in virtual time on the reference network at peak load, where a healthy cluster's is 279:

| | first stops | three stop (367 afterwards) |
|---|---|---|
| random priority, heir waits for the decision (the paper, pipelined) | 775 | 2,325 |
| random priority, heir starts at once | 628 | 888 |
| reserved priority, heir waits | 520 | 1,381 |
| **reserved priority, heir starts at once** | **411** | **573** |

With real processes, on 30 s of `hunted` (one run each, a busy machine), the first row gave a p99 of 710 ms and a
stretch of 4.4, and the last 403 ms and 2.3.

**Noticing.** Each status promises when the next will come, 8 ms under load. A peer is late 12 ms after
that, or more if its link has jittered lately. So silence shows in about 20 ms, whatever the round trip.

**Considered and not built.** A second reserved priority for the heir: unsafe, since a majority of those
leaves room for a minority that saw the first's. Deciding in one hop when six of seven hedge: a quorum of
the first and three hedgers could not tell which of the two had been decided.

**What went wrong**

- A replica that was cut off hedged through the whole order and then opened symmetric slots, 200 in
  four seconds, and all had to be decided when the links came back: 2.8 s to resume. It now goes one slot
  at a time while it hears no majority: 1.7 s, nearly all of it the backlog of batches.
- A new first proposer was held to be overdue for batches that had waited before its turn, and was
  passed over at once. We saw it only because a losing variant did far worse than it should have (4 s).
- With exactly four of seven up, one replica's hedge in a hiccup left the slot split three to one, and
  sent it into the rounds: 900 ms for everyone. Nobody now hedges on silence unless the rest are a
  majority without the first.
