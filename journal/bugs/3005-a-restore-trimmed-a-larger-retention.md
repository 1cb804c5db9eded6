# 3005: A restore at version 3 trimmed a larger retention

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** A cluster that retained 4 GB lost its oldest entries in a restore from an archive.

**Cause.** The scratch store kept 2 GB, or the snapshot's size.

**Fix.** A piece of restrictions says how much log its signer keeps. For pieces of 0.4.0 the scratch store trims nothing, unless the cluster has agreed on a retention.

**Cost.** Such a restore can hold more log than its cluster did.

**Tests.** `every_point_that_is_kept_restores_exactly_less_what_was_purged_or_revoked_later` ([the seeds](../archives-in-seeds.md)).
