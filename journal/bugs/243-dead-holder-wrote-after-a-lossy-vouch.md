# 243: A dead holder's fenced write passed after `vouch --accept-data-loss`

**Found by** an independent tester (a model), on real processes, while trying to break the fix of [218](218-two-holders-after-a-restore.md). An old folder had a lock that had since run out and passed on.
Its token could be renewed and written under, while the successor ran.

**Cause.** A guarded lock was exempt from the wait after every move, as it "has had no successor". That is false of an old folder.

**Fix.** At cluster version 3, such a `vouch` sets the top bit of the move's time. The machine takes the bit off, and stops guarded locks as after a restore. No record or message changes its shape.
Stopping them after every move was rejected: every `quorumline lock` would then lose its lock to a move that loses nothing.

**Cost.** Calling a move off takes the same flag, and so stops the locks too.

**Still open.** At version 2 the bit is not set, since release 0.2.0 would take it for a time and its results would differ. Nor is it if the folder's store does not open, and so tells no version.
And the log takes the move of one folder, so the flag is certain to count only if every folder got it. A cure needs the flag in the handshake, for which there was no time.

**Tests.** `only_a_move_that_accepts_a_loss_stops_the_holder_of_a_lock`, seen to fail without the fix. `at_version_2_a_move_that_accepts_a_loss_stops_the_holder_of_a_lock` is expected to fail.

**Closed at cluster version 4.** Since then [a loss ends every lease](../a-loss-ends-every-lease.md), and the handshake carries the flag, so folders of the two kinds form no majority. The bit is set whether or not the store opens. `one_folders_loss_is_not_overlooked_beside_a_clean_one` shows it.
