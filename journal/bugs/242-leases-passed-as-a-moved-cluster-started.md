# 242: At version 2, grants and renewals passed as a moved cluster started

**Found by** an independent tester (a model), on real processes, while trying to break the fix of [218](218-two-holders-after-a-restore.md). Each client that was retrying got one through.

**Cause.** At cluster version 2 only the replica holds these back. It judged them before it submitted them, when its store had yet to apply the move.

**Fix.** It judges them when it answers. That also covers a command that was made at version 2 and applied after the raise, and a retry that gets its recorded outcome.

**Cost.** At version 2, one task and one look at the machine for each grant or renewal. A grant that is refused late leaves a lease without keys, until that runs out.

**What is left.** By reading, a lagging replica may get the outcome from a peer before its own store has the move, and pass it on. That was not tried.

**Test.** `at_version_2_no_grant_or_renewal_passes_while_a_moved_cluster_starts`, seen to fail without the fix.

**Since 0.4.0.** [Cluster version 2 is gone](../dropping-cluster-version-2.md), and with it this code.
