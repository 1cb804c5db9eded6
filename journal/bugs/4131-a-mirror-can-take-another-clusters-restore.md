# 4131: A mirror can take another cluster's restore

**Open.** Found by the developer who fixed [2202](2202-a-mirror-took-a-new-cluster.md), of which it is what remains.

**How it shows.** No address of a mirror serves its cluster, and one serves a restore of an unrelated cluster that accepts its credentials. If the mirror has only ever
used followers that began with a snapshot, or that node is such a follower or of release 0.4.0, the mirror replaces its copy.

**Cause.** It compares the oldest epochs that both sides know. If those share no position, only the jump is left to judge by, and every restore has one.

**What would cure it.** A restore that stores its ancestors' IDs, and followers that are sent them. [The design](../mirrors-and-restores.md) says why that was not built.

**Test.** `another_clusters_restore_is_refused_by_a_mirror_that_has_not_seen_its_logs_beginning` is expected to fail.
