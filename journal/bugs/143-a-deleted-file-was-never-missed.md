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

## The whole fix

**The WAL** keeps every segment open. After each group's sync, and before anyone is told, it compares the newest segment's name with its descriptor, and one older segment's in turn (`wal/src/put_back.rs`).
On a mismatch it copies every lost segment back, and goes on in the copy. It checks them all when it is idle, and when it is closed. That last check is what makes it safe for the store to restart the replica.

Checking *before* the write would be simpler, since a full disk could then refuse the group as usual. But a rename between the check and the sync would lose an acknowledged vote.
So a group whose file cannot be put back stays written and unconfirmed, and the retry only repeats the copy.

**The store** has `a67f7440` again, with one change: every checkpoint compares the names, and not only the scrub. A pass of the scrub takes 17 minutes. Meanwhile the WAL would give up slots that only a nameless file had,
and the likeliest thing after an `rsync` is a restart. A stop ends with a checkpoint.

**A whole folder** can be replaced too. Files are created by path, but the folder was synced and locked through its old descriptor. A sync now locks the new folder first, and fails if another process holds that.

Some file systems give a name and a descriptor different inode numbers. Taking that for a replacement would copy the WAL after every vote, so a mismatch is confirmed by opening the name.

**On real processes**, we replaced every file of `wal/` and `store/` by a copy at three running replicas, under one writer, and killed them all 5 s later. Release 0.3.0 came back with three damaged stores and three WALs in doubt, and
stayed stopped. With the fix all three put their files back and came back ready, with the last acknowledged write. Four puts failed while the replicas opened their stores again.

**Cost.** Two to four `stat` calls for each group, two for each file of the store at each checkpoint, and a descriptor for each segment of the WAL. A file that is replaced by an equal one is copied back too.

**What this cannot see.** A file that is overwritten in place, as by `cp` or `rsync --inplace`, keeps its inode. That is damage, and the checksums and the anchor find it. So is a file that is replaced while the replica opens its files again.

**Tests.** `the_scrub_puts_back_a_file_that_was_replaced_by_an_older_copy` was the expected failure. `older_copies_that_replace_the_files_of_all_running_replicas_cost_no_entry` is the tester's attack, on real processes.
`no_record_is_lost_whenever_files_or_the_folder_are_deleted_or_replaced_by_older_copies`, `a_group_waits_while_the_folder_is_away_and_is_written_once` and
`a_checkpoint_puts_back_a_complete_file_once_each_time_that_it_is_replaced` have the parts.
