# 4000: A removal counted a voter whose store hung

**Fixed.** **Found by** an independent tester (a model), with file calls that hang.

**How it showed.** One of three stores had hung for 14 s. Another member's removal was applied, the cluster committed 307 MB more, and then stopped.

**Cause.** The check asked only whether a voter's WAL syncs. A voter with a hung store votes until its backlog is full.

**Fix.** A voter counts only once its store has synced a slot from after the request.

**Cost.** A change of members waits for a checkpoint, about a second. A refusal comes after 5 s and not 3, so that a slow checkpoint is none.

**Test.** `a_change_needs_a_majority_that_is_current_and_both_speaks_and_hears`
