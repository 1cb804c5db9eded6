# 3015: The archive forgot a purge and a revocation after a succession

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** After a succession from an older backup, `restore --to` served a purged value and gave back a revoked right.

**Cause.** That of [3014](3014-a-second-restore-erased-a-value.md): the successor's restrictions knew neither.

**Fix.** The same. [The design](../restrictions-across-histories.md) has the rules.

**Cost.** Pieces of restrictions are not pruned while the archive holds two histories.

**Tests.** `every_point_that_is_kept_restores_exactly_less_what_was_purged_or_revoked_later` ([the seeds](../archives-in-seeds.md)).
