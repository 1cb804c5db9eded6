# 206: The retry of a rollback that took effect was told that it had not

**Found by** an independent tester (a model). The retry got `TRIMMED` at a replica that had rejoined, and "not rolled back" after a purge.

**The cause.** The log knew the rollback only by its planned transaction, so a retry had to be planned before its ID could be looked up.

**The fix** is part of [302's](302-a-rollback-restored-a-purged-secret.md). The fingerprint covers what the caller asked for, and not the plan. A
replica looks the ID up after a barrier, before it plans and again before it refuses. The command line no longer reads at `--to` first. If a time
can no longer be resolved, a repeat with `--id` exits with 6.

If the ID has another fingerprint, the first attempt may have been made at cluster version 2, so the old transaction is made again. If its values
are gone, the answer is `OUTCOME_UNKNOWN`. Through a follower it is `ID_TOO_OLD`, since a follower repeats a call of unknown outcome. A truly reused
ID gets those answers too, if its rollback cannot be planned.

**Where else we looked** for a refusal before the lookup, by reading. Uploads had one ([225](225-a-retried-upload-was-told-not-written.md)). HTTP's
preconditions and stepwise deletes take no ID where they need several requests. `delete` skips its check for a prefix when it has an ID. A follower
that has lost its right to forward is told `DENIED`, which we kept, since it may no longer be shown the outcome.

**Test.** `a_retry_gets_the_first_outcome_once_the_values_are_gone`. It fails against the binary of release 0.2.0.

**What is left.** A rollback that was made at version 2 keeps that fingerprint after the raise, as an independent tester (a model) showed. No fix is possible, since neither its record nor the store then says what was asked.
`a_retry_of_a_rollback_of_version_2_gets_the_first_outcome_once_the_values_are_gone` is expected to fail.

## Closed with cluster version 2

No cluster runs at version 2 any more, so the planner no longer makes that version's transaction, nor tries to recognise one by making it again. That removed `recall_as_txn`, `failing`, `splits_requests` and the plan's comparisons, about 110 lines.

Its IDs can still be in the table of outcomes. A rollback whose ID has the outcome of a *transaction* from before the raise gets `OUTCOME_UNKNOWN`, and never `ID_REUSED`. Release 0.3.0 did not record where it left version 2, so we record the raise to 4, and doubt every transaction before that.
The simpler rule, to doubt every transaction's ID for ever, would have cost new clusters a clear error. The price is that such a retry no longer gets its first outcome even where the values are still there.

**Tests.** `a_rollback_with_the_id_of_a_transaction_from_before_the_raise_has_an_unknown_outcome`, `only_a_transaction_from_before_version_4_may_have_been_a_rollback` and `the_id_of_a_transaction_is_refused_for_a_rollback`.
