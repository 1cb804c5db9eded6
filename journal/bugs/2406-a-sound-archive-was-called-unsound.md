# 2406: A sound archive was called unsound while it was pruned

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** `backups` exited with 1 beside a job with `--keep`.

**Cause.** A piece that expired after the listing counted as a fault.

**Fix.** It reads the newest pieces first. After a fault it lists again, and drops those that are gone and no longer needed.

**Tests.** `every_point_that_is_kept_restores_exactly_less_what_was_purged_or_revoked_later` ([the seeds](../archives-in-seeds.md)).
