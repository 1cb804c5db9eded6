# 143: A file that was deleted at a running replica was missed only at its next start

**Found by** an independent tester (a model), on the store and damage, on real processes.

**How it showed.** A different segment was deleted at each of three running replicas, many scrubs apart. All stayed ready. After a restart of all three, each set its store aside, and the cluster stayed stopped.

**Cause.** The scrub reads through open descriptors, which outlive their names. It never read the manifest either.

**Fix.** Each pass ends by comparing the folder's names with the manifest, and by reading that. A missing file is copied back from its descriptor, and a damaged manifest is written again.
If the file was one of the two that still grow, the store then fails, and is opened again.

Calling a missing file damage would have been shorter. We rejected that, since a cluster's only member would exit, and so free the only copy.

**Cost.** A listing and a read of the manifest for each pass. A file that was put back takes its space twice until the next start.

**Test.** `the_scrub_puts_back_a_file_that_was_deleted_while_the_store_was_open` failed before.

**Two regressions.** An independent tester (a model) then attacked the fix on real processes. A growing file that had been put back counted as lasting damage, so deleting it at all three replicas stopped the cluster. And without room for the copy, the only member exited and lost the file.
The store is now only opened again in the first case, and goes on in the second: `a_store_goes_on_with_a_deleted_file_until_there_is_room_to_put_it_back`.

**A replaced file**, as by `rsync` or `mv`, was still missed. We found that by reading, and reproduced it on a store in a real folder. The store went on writing to a file without a name.
Commit `a67f7440` made the scrub compare each name's device and inode with the open file's, and put that back in the same way.

**That fix is undone.** An independent tester (a model) replaced the files of `store/` and `wal/` by equal copies at three running replicas. Putting the store's back made each replica open its WAL again too,
which was now the stale copy. All three were then in doubt, with no warning, where before they served until a restart and could be backed up. A whole fix must put the WAL's open segment back first.
`the_scrub_puts_back_a_file_that_was_replaced_by_an_older_copy` is expected to fail.
