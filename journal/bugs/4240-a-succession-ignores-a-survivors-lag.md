# 4240: A succession is silent although its survivor knows that it is behind

**Open** for a survivor that has restarted, and otherwise fixed. It was what remained of 2903. **Found by** an independent tester (a model), who tried to break that fix.

**How it showed.** The survivor missed ten acknowledged writes, and no write followed. Its `status` showed it ten slots behind, but `restore --succeed` and `backup --stale` said nothing.

**Cause.** Only holes that the WAL's batches and decisions show were counted.

**Fix.** Each survivor's lag counts too, and so does the slot up to which its WAL has retired, which outlasts a restart. Slots beyond all that the backup or any survivor knows are a doubt.

**Cost.** Those slots may have held no write, so `--accept-doubts` can be needed although nothing is lost.

**Tests.** `slots_are_unknown_if_a_peer_had_applied_them_and_neither_the_state_nor_a_survivor_has`, and the seeds of succession, whose survivors now know their lag.
