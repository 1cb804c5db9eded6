# 2403: A wrong clock pruned the whole archive

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** A cluster ran for seconds with its clock 30 days ahead, and `--keep 14d` deleted all but the last snapshot.

**Cause.** Pruning counted back from the log's time alone.

**Fix.** A snapshot must be old by the log's time and by the store's. The tester's cure stopped there, but a folder on the replica's host shares its clock. So the store's time is added up piece by piece, and the longest pause counts for nothing, as does any of over a day. The first version added the pauses in the order of their times, and the seeds showed that a clock which is ahead twice then counts twice. Now they are added in the log's order.

**Cost.** The archive keeps one pause more than `--keep`: seconds on a busy cluster, one snapshot on an idle one. An outage of over a day does not count towards `--keep`. After a jump, what was stored while the log's time stood still stays until that time has passed.

**Tests.** `nothing_expires_because_one_clock_has_jumped_even_if_the_log_and_the_store_share_it`, and `every_point_that_is_kept_restores_exactly_less_what_was_purged_or_revoked_later` ([the seeds](../archives-in-seeds.md)).
