# 4140: A large transaction with a range delete is priced beyond a small disk's share

**Open.** Found by reading, as what is left of [3007](3007-a-transaction-got-disk-full-on-empty-disks.md). It has not been shown on real processes.

**Cause.** A transaction that looks at more than about 13,000 keys gets the highest allowance. If it has a range delete without a limit, all of that allowance could become deletes, and is priced so: over 16 MB. With seven members on disks of 400 MB, that is more than one replica's share of the free space. So it would get `DISK_FULL` although the disks are empty, and however few keys its delete meets.

**A cure** would be a second allowance in the command, for what it writes. That is a new rule of applying, and was not tried.

**For a user,** a limit on the delete avoids it, and so do larger disks.

**Test.** `a_range_delete_is_not_priced_for_the_keys_that_are_only_compared` is expected to fail.
