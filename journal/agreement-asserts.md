# Agreement asserts its invariants in release builds

**The problem.** `agreement` has 10,000 lines, and had six assertions outside its tests. The simulator's checkers see a
broken rule only from outside, and only if the seed goes on to a wrong answer. A production replica had no check at all.
The data path is about to be rebuilt around this crate, so a mistake there should stop one replica before it is shown to
a peer.

**The decision.** `agreement/src/invariants.rs` lists twelve rules, each asserted where the state changes. A failed
assertion aborts the process, and a restart recovers from the WAL.

The two that matter most are new:

- A register must *follow* the last synced one: a later step, or the same step with the same first and prior proposals
  and a best that is no worse. The old check compared only steps, so a hedge that turned into a vote for the opening,
  which forks a slot, would have passed. The check runs again as each register is synced, which covers two changes
  between syncs.
- Every vote that is sent is compared with the synced register, and none is sent before this process has synced once.

**Options that were rejected.**

- *One `check_invariants` that walks all slots and lanes after each tick.* Its cost grows with the open slots, which is
  when a replica can least afford it, so it would have been off in release builds.
- *A lane never gets two different batches at one index.* A peer with a valid certificate can send a batch that claims
  to be from our own lane, at an index that we have not reached. That assertion would let one faulty peer stop the others.
  A conflict with a batch that we hold already gives `Malformed::Conflict`.
- *A decided cut never ends inside a command.* The same objection holds: the cut comes from a peer.
- *We hold every batch that a new register names.* A replica with a full disk may vote for batches that a majority has
  synced, and that knowledge can lapse between the delivery of a vote and our next step.
- *The store's durable slot is no later than the last slot that it was given.* The checkpoint thread can sync the result
  of a catch-up before the replica hears that the catch-up has ended.

**What the review found.** An assertion must not depend on a peer's good behaviour, so each was traced back to the
decoders. Two would have been reachable through [a cut that names a lane
twice](bugs/830-a-cut-that-names-a-lane-twice.md), which the decoder now refuses.

**A wrong guess.** The first version said that our own lane never has a gap. That held for 900 seeds and failed in one of
the next 300: a member that has applied its own removal frees its whole lane, and may then flush commands that were
still queued. The assertion now leaves removed members out. So an assertion that aborts needs thousands of seeds, and
not hundreds.
