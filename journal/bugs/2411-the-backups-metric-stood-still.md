# 2411: The backup's metric stood still after a succession

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** `complete_timestamp_seconds` stayed at the time of the loss.

**Cause.** Reports with the old cluster's slots blocked the queue.

**Fix.** A break in the log drops them.

**Tests.** `every_point_that_is_kept_restores_exactly_less_what_was_purged_or_revoked_later` ([the seeds](../archives-in-seeds.md)).
