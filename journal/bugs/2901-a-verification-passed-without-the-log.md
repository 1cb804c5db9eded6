# 2901: A verification passed an archive without its log

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** With every piece of log hidden, `backups` exited with 0 and `restore` gave position 1, though restrictions from position 5 were there.

**Cause.** Nothing compared those positions.

**Fix.** A piece of restrictions states how far the archive's log reached before it. Both commands refuse an archive that ends earlier. Refusing any restrictions beyond the end, as proposed, would refuse every archive whose job died between two uploads. So those, and the pieces of 0.4.0, give a warning in `restore`. Log that is deleted after the last such piece still shows only to a running job, or in the end that `restore` prints. Listing a bucket's versions was not tried.

**Tests.** `every_point_that_is_kept_restores_exactly_less_what_was_purged_or_revoked_later` ([the seeds](../archives-in-seeds.md)).
