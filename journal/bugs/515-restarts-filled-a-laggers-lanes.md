# A peer that restarted 400 times filled a lagger's table of lanes

**Found by** an independent tester (a model), on real processes of release 0.2.0. Only a one-line account of it was kept. We reproduced it in tests of agreement alone.

**Cause.** Each restart begins a lane, which a replica keeps until it retires that lane's slots. One that lags retires only when bytes or slots run short. At 336 lanes it took no new one, and so could not vote.

**Fix.** Too many lanes now count as a shortage too, so the lagger retires what a majority of the others has stored. If the majority needs it, it can retire nothing. So the table now takes 10,752 lanes, and a message names each member's latest, within the old bound.

**What it costs.** Each tick walks all lanes, which was not measured for a large table. A catch-up that spans over 168 restarts may have to be repeated. No format has changed.

**What is left.** A lagger that the majority needs, and that stays behind through over 10,000 restarts of its peers, still stops voting until it has caught up.
`a_replica_that_can_retire_nothing_takes_batches_after_any_number_of_restarts_of_a_peer` is expected to fail. A lane whose batches are all in the WAL alone could leave the table, but must then find room again when they are read back. That was not built.

**Tests.** `a_replica_that_can_retire_nothing_still_votes_and_is_understood_after_many_restarts_of_a_peer` and `a_replica_whose_store_hangs_frees_the_old_lanes_that_a_majority_has_stored` failed before. Two tests of a full table now fill the larger one.

**What is left is now a stated limit**, and is not fixed. Its tests [assert the limit](../limits-not-bugs.md).
