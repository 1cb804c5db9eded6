# 125: The only copies of an append were deleted, to make room for an older state

**Found by** an independent tester (a model), who was asked to break the fix of [414](414-unreadable-sector.md).

**How it showed.** Two of three replicas had acknowledged appends while the third was down, and then set their stores aside because of [418](418-failed-reads-stopped-the-cluster.md). The third's older state did not fit beside those, so both deleted them.

**Cause.** A damaged store gave way if other voters *existed*, whatever they held.

**Fix.** It gives way only once a peer reports that its store has synced the slot that ours had, which the anchor remembers.

**Cost.** A replica with too little space waits until such a peer is there.

**What is left.** A start that has no room for an empty store still deletes the damaged one, as the manual says: it cannot reach a peer before it has a store. So does a replica that has lost its anchor too. Either loses data only if a majority is damaged at once.

**Test.** `a_damaged_store_does_not_give_way_to_an_older_state` failed without the check.
