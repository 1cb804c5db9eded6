# 3012: A job reported a hole that a second job had covered

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** A paused job raised its alert, and `backups` listed no hole.

**Cause.** It read the archive's end only at its start.

**Fix.** It lists the log after its own end before it gives up any slots.

**Cost.** Up to 20 s more of hole if the store is down too.

**Tests.** `every_point_that_is_kept_restores_exactly_less_what_was_purged_or_revoked_later` ([the seeds](../archives-in-seeds.md)).
