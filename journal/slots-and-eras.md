# Slots, eras, and who may hold the reserved priority

**Problem.** The hedging order and the voters must change through the log while some sixty slots are
open. Draining them first costs a round trip on every change, and the change that matters most, a
silent first proposer, is exactly when we can't afford one. The heir has to start proposing before
the handover is decided, without two proposers ever holding the reserved priority in one slot.

**Options**, all weighed on paper before any code:

1. *Eras numbered 1, 2, 3, owned by voter `n mod 7`.* The next era is never void, and skipping to a
   chosen owner means closing up to six empty eras at once. But a replica that suspected the first
   by mistake leaves decided slots in a future era. They must be kept until that era comes, which
   may be never, and they use up the heir's window before the real failure.
2. *An era is its parent, its opener and a nonce.* Wrong guesses become void, but every replica needs
   the chain of ancestors to know which, and two hedgers open two different eras.
3. *Slots are numbered through the whole log; an era is a digest of its members, its first slot and
   its order.* Chosen. Everyone who expects the same handover computes the same era, with no message.
   A recorder needs to know nothing about an era to vote in it, which is what lets a replica that is
   far behind be the fourth of four. All that is void has a number, so one comparison frees it.

The order lists *runs*, not members. A restarted replica is a new run, so it has lost the reserved
priority without having to remember that it once had it, even if its disk is old or empty. The price
is that every restart needs a new order. That is one slot, and the first goes on from the next slot
without waiting for it.

**Cuts stay small without a sealing message.** A cut has one lane for each member, and a later run
compares greater, so applying a run's first batch seals all earlier ones. Their unapplied batches
were never acknowledged, and the client's retry brings them back.

**A change of members** rides in a lane and ends the era at the slot that applies it. Nobody builds on
it before it is decided, which costs about one round trip for each change. We left that alone: they are rare.

**What failed.** With every delay at zero the first test ran for minutes. Proposals ride in their
proposer's lane, so one in a void era left a batch that no slot covered, which was a reason for
everyone else to propose, in other void eras. One append grew the walk to 490 slots. We first blamed
symmetric proposers repeating a cut that seemed to be losing, and fixed that, to no effect. Now a batch
with no command is no reason to propose.
