# The WAL of a copying voter passes the bound on disk use

[603](603-catch-up-passes-the-disk-bound.md) has since built the cure below. This is the entry from before.

**How it showed.** [The fix of M3](m3-copying-voter.md) added an exception to [the bound](../../docs/guarantees.md#bounds), which leaves 256 MiB for the WAL and all else: a voter that copies keeps the slots since its copy began.

**If the majority needs it, there is no cure.** Each append that is acknowledged must be on a majority of the disks, and so on this one, whose store can take nothing until the copy ends. Only refusing appends would bound that.

**If the majority does without it,** it keeps up to 32 times `history_bytes`. We tried twice `history_bytes`, which would fit. In `a_copy_that_is_slower_than_the_writes_ends_under_load_whether_or_not_the_majority_needs_its_replica` the copy then
did not end until the load had. A replica that can never return is worse than 3 GiB that it gives up when its disk is short, so the exception stays.

**Test.** `the_wal_of_a_copying_voter_that_is_not_needed_stays_within_the_bound_on_disk_use` is expected to fail. It has a small history, and scales the 256 MiB with it.

**Toward a cure.** Such a voter could take no batches while it is not needed, and leave the whole link to its copies, which would then get shorter on any link that is faster than the writes. It would have to notice at once when it is needed,
and would then have a gap that costs another copy. That was not tried.
