# W5: A replica with an empty or old disk said that existing keys were absent

**How it showed.** After `rejoin`, or on an old copy of its folder, a replica answered stale reads from what its store had, before it had caught up.

**Cause.** Being verified was enough to answer. That shows that the store's history is the cluster's, and not that the store is as far on as the lost one was.

**Fix.** A lost disk takes a new ID, and the slot that names the ID is later than all that the old disk had. Until the *store has applied* that slot, the
replica refuses reads and subscriptions as "catching up". It still takes appends, whose outcomes come from its peers. A new member waits in the same way.
An empty store beside an intact WAL is never named anew, so it waits until it has once been current. See `replica/src/repair.rs`.

**Tests.** `an_emptied_disk_answers_no_read_before_it_has_caught_up` and `an_old_disk_answers_no_read_before_it_has_caught_up`, which both failed without the fix,
and the unit tests of `repair.rs`.

**Cost.** Such a replica answers no stale read until a majority has given it its vote back.

**Attacked.** An old `store/` beside a current WAL said that an existing key was absent, and was ready without the log. The WAL cannot tell that store from one that lagged, so the data
folder now has a file, `reached`, with a slot that the store has synced. A store that is short of it is treated as an empty one, and loses its note of being whole. The file may lag by a checkpoint, so
a copy as young as that passes for a crash. `an_old_store_beside_a_current_wal_counts_as_a_lost_one` failed without it. A deleted `store/` was already counted as lost.
That file was then attacked by reading alone. It is written only after a checkpoint or an open has synced the store, so no crash puts it ahead, and a wrong figure only delays reads and readiness until the replica has caught up.
