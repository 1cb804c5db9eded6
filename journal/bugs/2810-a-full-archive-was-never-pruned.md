# 2810: A full archive was never pruned

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** Once no snapshot fitted, `--keep` deleted nothing, even when it was lowered.

**Cause.** The job pruned only after storing a snapshot.

**Fix.** It also prunes when the destination refuses a piece, and a full disk no longer ends it at its start. The time that it has itself waited counts, by a clock that never jumps. It does not prune before every snapshot, since without a snapshot of its own it must trust the listing's names.

**Tests.** `every_point_that_is_kept_restores_exactly_less_what_was_purged_or_revoked_later` ([the seeds](../archives-in-seeds.md)).
