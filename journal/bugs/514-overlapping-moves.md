# Two moves that overlap stop the cluster until a further `vouch`

**Open. Found by** an independent tester (a model), in random runs of operators' steps.

**How it shows.** a is moved and vouched for. b and c work without it, so it gives up its vote and its `vouch`, and catches up. Before it has a new vote, b is stopped, moved and vouched for. b then waits for a majority of vouched folders, and a needs b for its vote.

**Cause.** The only disks with votes are b, which is vouched for, and c, which is not. They hold the same bytes as if b were a staging copy whose original is alive and out of reach, so they [must not commit](away-during-a-vouch.md). What could differ is a: its word was dropped when it took a new ID.

**What was considered.** Nothing was built. If a kept its old ID, a staging copy that dials the original's addresses would vote there beside the true member. If a kept its old registers and its word until the log has named its new ID, it would need two identities at once,
and it may have had to delete its store to catch up.

**The way out** is to stop c and vouch for it too.

**Test.** `a_second_move_may_begin_before_the_first_replica_has_its_vote_back` is expected to fail.
