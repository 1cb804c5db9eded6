# 170: A rollback to a trimmed position was retried until the client gave up

**Found by** a developer (a model), in a new test of rollbacks on a migrated cluster.

**How it showed.** The Rust library retried the rollback for its whole patience of 120 s, and then gave `OutcomeUnknown`: "this replica is
behind this session, or of another history". Nothing had been written, and the cluster was healthy.

**Cause.** A pipeline withholds an append's answer that shows a position from before the epoch of the session's mark, since a clone with a
short log might have given it. A `TRIMMED` refusal shows the position at which the history begins. If that lay before the session's epoch,
every attempt was withheld in the same way. It needs no migration, only a session whose epoch began after the oldest kept position.

**Fix.** For that refusal only its `as_of` counts (`confirm` in `service/src/marks.rs`).

**Test.** `a_session_is_told_that_its_rollback_goes_further_back_than_the_history`. Its first form, which rolled back a prefix, failed before.
