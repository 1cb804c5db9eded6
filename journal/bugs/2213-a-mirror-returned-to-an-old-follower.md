# 2213: After a restore, a mirror returned to a follower of the old cluster

**Fixed.**

**Found by** an independent tester (a model).

**How it showed.** A mirror had its site's follower and three distant replicas. After a restore it showed the old data for as long as the follower had not been emptied.

**Cause.** Its new session belonged to the first node that answered. And it began none unless most addresses refused it.

**Fix.** It [scouts each address](../mirrors-and-restores.md), and takes the session of one that proves to serve a restore. One refusing address is enough, while none serves.

**Cost.** More connections during such an outage.

**Test.** `a_mirror_leaves_a_follower_of_the_old_cluster_for_a_restore`, in all three languages.
