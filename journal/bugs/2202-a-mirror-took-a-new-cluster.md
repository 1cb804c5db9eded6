# 2202: A mirror took a new cluster, and deleted its copy

**Fixed.**

**Found by** an independent tester (a model).

**How it showed.** A cluster was founded afresh at the old addresses. Once its log was longer than the copy's, the command and all three libraries deleted all 200 routes,
with no error. A clone would have been taken too.

**Cause.** The only test of a restore was that the position did not fall. The project's test had an empty stranger.

**Fix.** A node tells a mirror where its log last jumped, and its oldest epoch. The mirror takes another history only if that has jumped beyond its own position, and has the same beginning. [The design](../mirrors-and-restores.md) has the options.

**Cost.** Two new fields. With nodes of 0.4.0 a mirror judges by the position alone: it refuses a restore with a `--first-position` below 2⁵⁰, and takes another cluster's
restore. It also takes that if it has only seen followers that began with a snapshot.

**Test.** `a_mirror_follows_a_restore_but_not_a_new_cluster`, whose strangers now have longer logs, and one a restore.
`only_a_jump_over_our_position_from_our_own_beginning_is_a_restore` has the clones.
