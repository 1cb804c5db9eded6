# 4044: The job stayed with a lagging replica

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** Its source's peer link turned thin, and the archive fell a minute behind beside two current replicas.

**Cause.** Any message counted as progress, and the job then waited for each replica in turn.

**Fix.** After 4 s without word that its replica is current, it asks the others between two pieces, and moves if one answers. A replica answers only after a barrier, so asking the next one after 1 s finds a current one. The tester's script now shows 3 s at most.

**Tests.** `a_backup_leaves_a_replica_that_sends_slots_but_is_never_current`.
