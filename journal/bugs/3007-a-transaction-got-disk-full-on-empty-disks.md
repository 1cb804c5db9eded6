# 3007: A transaction got `DISK_FULL` on empty disks

**Fixed.** Found by an independent tester (a model), on release 0.4.0.

**How it showed.** Seven members had disks of 400 MB, 99% empty. A transaction that compared 6,000 keys and put one byte was refused every time.

**Cause.** A transaction that outgrows its allowance was submitted again with 16 times as much, so from about 3,500 keys on with the most. The disks priced all of an allowance as deletes, and that was more than one replica's share of the free space.

**Fix.** An allowance is priced only as far as the transaction's range deletes and kept values could spend it. And it grows by a factor of 4, so a range delete is priced at no more than four times what it needs.

**What is left.** A transaction that compares many keys and also has a range delete without a limit is priced as if it might delete that many. That is [4140](4140-a-large-range-delete-is-priced-beyond-a-small-disk.md).

**Cost.** A transaction over 800 to 3,500 keys takes three commits where it took two, and the largest take five where they took three. No rule of applying has changed.

**Test.** `an_allowance_that_cannot_be_spent_on_writes_has_no_price`. `no_command_takes_more_than_its_price_and_no_price_is_more_than_its_length_and_allowance_bound` now has a delete with a limit too.
