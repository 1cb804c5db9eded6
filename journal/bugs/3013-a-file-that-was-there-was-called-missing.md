# 3013: A file that was there was called missing

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** `restore` and `backups` failed if a right changed while they listed the log.

**Cause.** The three folders were listed at once.

**Fix.** The order is snapshots, log, restrictions, and snapshots again. Only a snapshot in both listings counts, since pruning may have taken the others' log.

**Cost.** One more short listing.

**Tests.** `every_point_that_is_kept_restores_exactly_less_what_was_purged_or_revoked_later` ([the seeds](../archives-in-seeds.md)).
