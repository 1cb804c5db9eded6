# F4: A crowded replica waited for ever for a trim that had no room

**How it showed.** Another program filled one replica's disk. All keys were then deleted, but the replica never returned, even after a restart.

**Cause.** The log was longer than its bound, so the applier waited for a trim, which had no room for its copy. The catch-up or discard that would have made room waited in the same queue.

**Fix.** Only a slot waits for room. And the store asks for no wait while upkeep has no room, except to bound its memory: a slot that was already paid for would hold up the queue just as well.
With [a fixed retention](l4-low-disk-trimmed-the-log.md), a log is that far over its bound only after an operator has lowered it.

**Test.** `applying_does_not_wait_for_a_trim_that_has_no_room`.

**Cost.** None.

**Attacked.** The first case still failed as it stood: the replica caught up, but stayed unready for lack of room for the log. That broke "returns by itself once the keys fit",
and [is fixed](never-ready-after-a-discard.md). The case now passes with no step of an operator.
