# 2412: A restore missed a missing file, and brought back a purged value

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** With the last restrictions deleted and a snapshot as the newest piece, `restore --to` served a purged value.

**Cause.** It read the seal of the newest piece of log, even where a snapshot was newer.

**Fix.** It checks the seal of the last piece of each history, whatever its kind, and of every piece that it replays.

**Cost.** If the newest piece is a snapshot, a restore to an earlier point downloads that too.

**Tests.** `every_point_that_is_kept_restores_exactly_less_what_was_purged_or_revoked_later` ([the seeds](../archives-in-seeds.md)).
