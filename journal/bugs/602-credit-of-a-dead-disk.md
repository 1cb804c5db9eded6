# 602: Appends that were admitted on a large disk's credit fit no majority

**Open.** Partly fixed. **Found by** an independent tester (a model), reading [the documented limits](../../docs/operations.md#limits-of-full-disks) against the promises.

**How it showed.** One of two large disks died. Its last report still gave credit, and the appends that were admitted on it did not fit the third, small disk. Nothing behind them committed, not even a delete, until the large disk returned.

**Cause.** Credit was counted in the units of the disks that gave it, and a batch cannot be taken out of its lane again.

**Fix.** The thresholds are still the majority's, so a small disk stops no append. But what is *under way* must fit the voter with the least space: half of its room for the lanes, and half for what has been spent since a report.
Once the large disks have reported a slot, the small one need not hold it.

**Cost.** A low disk bounds the values under way to two units of its empty file system: 16 MB for 256 MB, and 320 MiB for 64 GiB. Reports are sent at that disk's pace. We did not measure the throughput beside such a disk.

**Test.** `appends_that_were_admitted_on_the_credit_of_a_dead_disk_stop_no_delete` was an expected failure.

**What is left.** A replica that is not needed keeps those two units, but other programs can take them. To go by what they leave would let one crowded disk stop every append.
And an append cannot be withdrawn, since the dead replica may have decided it. `appends_that_were_admitted_beside_a_crowded_disk_stop_no_delete` is expected to fail.

## Inodes and quotas

**Cause.** Nothing was reserved, so the first file that could not be made stopped every write.

**Fix.** A replica holds 32 open files without names (`disk/spares.rs`), and closes one when a new file is refused. While it lacks any, its disk is low, so that they go to deletes.
We rejected going by the count of free inodes, which shows no quota. Named spares would outlast a restart, but every copy of a folder would carry them.

**Cost.** 32 descriptors.

**Test.** `replicas_whose_last_inodes_are_taken_refuse_values_and_take_deletes`. Two tests of refused writes now take the inodes while their replicas are down, since a running one is no longer refused.

**What is left.** A replica that starts without a free inode has no spares, and deletes can need more than 32 new files. A user's quota of bytes is not reserved, and we built nothing for it.
`replicas_that_start_without_a_free_inode_take_deletes` and `keys_that_have_used_up_a_users_quota_can_be_deleted` are expected to fail. The second has a simulated quota.

## A refused write cost the uncompacted history

**Found by** us, following a tester's (a model's) suspicion that a lack of inodes drops history.

**Cause.** While the file system refuses writes, the budget shows no space. A checkpoint chose what to give up by that figure, and only then found that the refusal had ended.
So it dropped the history of a disk with ample bytes. A lack of spares alone drops nothing.

**Fix.** The checkpoint tries the file system first.

**Test.** `a_refused_write_costs_no_history`, which fails without the fix. We did not play it with real processes.

## Why 0.4.0 holds no reserve as a file

The three expected failures stand. Other programs and quotas take the reserve because it is only a figure. A file that is allocated in advance would keep it, and would also end [707](707-the-documents-contradicted-each-other.md)'s `DISK_FULL`. We worked that design out, and did not build it.

- **Half of it exists.** The budget counts a discarded store's open files as free, and closes them as payments need their space (`budget/src/held.rs`).
- **Those files have no names,** so a restart gives them back. A reserve must outlast that, and every copy of a folder would then carry it.
- **Releasing space does not hand it to us.** A program that takes all that is free races each write, and gets what maintenance frees. To be safe from it, the WAL and the store must write *into* the reserve's files, which changes how both make and recycle theirs.
- **It counts as disk use.** Deletes need about 8 units to fill the log, which is 1.25 GiB on a disk of 64. The bound on disk use has 256 MiB to spare, so a promise would have to give way.
- **It cures neither** a start without inodes, nor a copy-on-write file system, nor appends that were admitted beside a crowded disk and exceed the file.

A small file, of a few MiB, would avoid the last but one, and keep linearizable reads going. It would not let the keys be deleted.

## What a user still meets in 0.4.0

- **Appends that are under way when a replica dies** (602) may not fit a disk that other programs have nearly filled. If the
  majority needs that disk, nothing commits until you free it, or the replica returns. A cure would let one crowded disk
  stop all writes. The same holds once a large disk is replaced by a small one.
  `appends_that_were_admitted_beside_a_crowded_disk_stop_no_delete`
- **Deletes wait when a user's quota of bytes runs out** (602), or [the spare inodes](../../docs/operations.md#limits-of-full-disks) do, until someone
  frees some. `keys_that_have_used_up_a_users_quota_can_be_deleted`, `replicas_that_start_without_a_free_inode_take_deletes`
