# Outcomes that a lagging replica missed are lost when its peers restart (open)

**How it showed.** Thirteen appends reached three replicas just before those were cut off. The other four committed them, and then all restarted. The appends had no answer for 43 to 51 s
after the majority was back, while later ones at the same replicas were answered. Nothing was lost, and no answer was wrong.

**Cause.** The outcomes that an owner can ask for since [M15](bug-m15-missed-outcomes.md) are only in its peers' memory. A peer that has restarted has none, and says nothing. So the owner waits until its own store has those slots, or its copy ends.

**Test.** `a_replica_that_lags_answers_the_appends_whose_outcomes_its_peers_forgot` is expected to fail. The slowest append waits 14 s, against 4.7 without the restarts, and later ones 0.5 s. There the owner's store applies the slots in the end. It does not copy a state.

**Toward a cure.** None was tried. The outcomes do outlast a restart, in every store's table of request IDs. So the owner could ask by request ID, or put an overdue command in its lane again, where it would be found to be a repeat
and its outcome forwarded as usual. That needs care for an ID that has been forgotten since. Or a peer could say that it has nothing, and the owner answer `OUTCOME_UNKNOWN`, so that the client retries.
