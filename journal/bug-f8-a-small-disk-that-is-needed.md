# F8: A small disk that the majority needs stops deletes, or all commits (open)

Both need disks of different sizes, and [quotas.md](../docs/quotas.md#limits) admits both. No cure was tried.

## Deletes stop

**How it shows.** The keys do not fit one disk of three, and one of the large replicas is down. About 190 of 800 deletes go through, and then none.

**Cause.** The small replica votes, but cannot apply. Its WAL is freed only by its own store or by a majority of the others, and it has neither. So it gives credit for four units beyond the last slot that a majority has synced.

**Test.** `a_bare_majority_with_one_disk_that_is_too_small_for_the_keys_can_delete_them`, expected to fail.

**Towards a cure.** There is no whole cure. An acknowledged delete must be on two disks, so it must be on the small one, as a batch or as a state. While the state does not fit, the deletes cannot be more than the disk.
But four units are only an eighth of a small disk. The test's deletes are half of it, so they would fit if the replica gave up its old store and gave credit for all of its WAL. It may not discard that store today, since only one peer is heard to be ahead.

## Nothing commits

**How it shows.** Two large replicas admit more than the small disk holds, and one of them loses its disk before those appends are decided. It never gets its vote back. Seeds 5008059 and 5028222 end so, unless the simulator enlarges the disk.

**Cause.** The vote comes back by a slot that the other two decide. Those go on proposing the large replica's batches, which fill the small WAL, and it is then out of room for the one batch that matters.

**Test.** `a_small_disk_gives_an_emptied_replica_its_vote_back_whatever_the_large_ones_have_admitted`, expected to fail.

**Towards a cure.** An open slot may have been decided with the lost disk's vote, so its batches cannot be left out, and a voter must hold what it votes for. [The options](unequal-disks.md#the-last-resort) still stand: admit only what the smallest disk
holds, or vote without batches that a majority of the members has *synced*, the emptied one included. The second needs a new promise in the status. In the test the lost disk never saw the batches, so there it might be enough to propose none of them while a peer waits for its vote.
