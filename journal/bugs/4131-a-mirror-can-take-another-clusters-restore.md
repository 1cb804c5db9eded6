# 4131: A mirror can take another cluster's restore

**Open** for nodes of release 0.4.0. Found, by reading, by the developer who fixed [2202](2202-a-mirror-took-a-new-cluster.md), of which it is what remains.

**How it shows.** No address of a mirror serves its cluster, and one serves a restore of an unrelated cluster that accepts its credentials. If that node is of release 0.4.0, or the mirror has only ever used such nodes, it replaces its copy.

**Cause.** It compares the oldest epochs that both sides name. If one names none, only the jump is left to judge by, and every restore has one. The same holds once a log has forgotten the mirror's origin, after 65,536 old epochs.
Refusing in that case would keep every mirror from a true restore at release 0.4.0.

**A wrong guess.** This record first blamed followers that began with a snapshot too. We built a cure, in which a source tells its follower the origin and the follower saves it. Its test then passed without it:
a follower's first snapshot brings every epoch that its source remembers. So the cure was removed, and the test stays.

**Tests.** `a_follower_that_began_with_a_snapshot_names_the_logs_origin_even_after_a_restart_in_an_outage`. `another_clusters_restore_is_refused_by_a_mirror_that_has_not_seen_its_logs_beginning` is expected to fail.
