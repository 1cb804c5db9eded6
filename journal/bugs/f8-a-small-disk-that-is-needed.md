# F8: A small disk that the majority needs stops deletes (open)

It needs disks of different sizes, and [the manual](../../docs/operations.md#limits-of-full-disks) admits it. [Its sibling](f8-a-small-disk-stopped-all-commits.md), in which an emptied replica never voted, is fixed.

**How it shows.** The keys do not fit one disk of three, and one of the large replicas is down. About 190 of 800 deletes go through, and then none.

**Cause.** The small replica votes, but cannot apply. Its WAL is freed only by its own store or by a majority of the others, and it has neither. The deletes stop when they have used the room that is left beside its old store.

**Test.** `a_bare_majority_with_one_disk_that_is_too_small_for_the_keys_can_delete_them`, expected to fail.

**Why it has no cure.** Call the replicas small, up and down, and let the cluster hold *n* keys.

1. A minority of low disks stops no append, so *n* is bounded only by the large disks.
2. An acknowledged delete survives the loss of any one disk. If that is up's, then small and down must between them know which keys were deleted. Down has heard nothing, so small must know.
3. Clients may delete any subset of the keys, and there are 2ⁿ. No encoding of batches or of state tells them apart in fewer than *n* bits, and small may have fewer.

So some deletes must wait for down, or one of the first two promises must go. Giving up the first would let one small or crowded disk stop all writes, which is worse and far more common.

**What could be gained.** A factor of about five. The test's deletes would just fit if the small replica gave up its old store and voted with all of its disk as WAL. But a replica without a store has no place in the log:
it has no members to count, and no checksum by which peers could tell it from a disk of another cluster. Letting it vote would weaken those guards, and would only move the limit.

**Attacked.** The argument that the deletes have no cure was read, and stands.
