# 2906: `wait` succeeded for a position that a succession had lost

**Fixed.** **Found by** an independent tester (a model), on real processes.

**How it showed.** The one replica in `--endpoints` died during the wait. The others listed the follower, which had passed the position by the successor's jump, and the command exited with 0.

**Cause.** The last query, which finds such a position out, went only to `--endpoints`, and any error or timeout counted as a yes.

**Fix.** It goes to every replica that has answered during the wait, and the command fails unless one confirms the position. An endpoint that is a follower is not asked, since it may still hold the lost history. Nothing else was tried.

**Cost.** The wait fails if all those replicas are lost in its last moment.

**Test.** `a_position_that_no_replica_confirms_may_be_lost`.
