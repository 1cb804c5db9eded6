# 601: Replicas without room stall commits, stale reads or deletes

**Partly fixed.** **Found by** the simulator's scripts for small disks, and the independent check.

## Two old stores waited for each other

**Cause.** Stores at one slot were ranked by member ID. If the one that had to go first retained the most, [it could not](longest-log-must-go-first.md).

**Fix.** From cluster version 3 they are ranked by retention (`space/ties.rs`). That had been rejected because a retention can change at a restart, so that two stores could
go on each other's word. So a tied peer now counts only once it has relayed a report of our present incarnation, and a replica relays nothing after it has decided to go.
Stores that tie have one cluster version, and so one rule.

**Tests.** `a_majority_goes_on_although_the_old_store_that_must_go_first_retains_most` was an expected failure. `a_tied_store_counts_only_once_it_knows_the_retentions_that_rank_it` has the guard.
No whole run restarts a replica with another retention at that moment.

**Cost.** A tied peer that died before it heard our present incarnation no longer counts.

**What that left.** If the store that retained most was also the older one, it had old entries that no other had, and the newer store had entries that no majority of the other stores was known to have.
The promise forbade deleting either, and neither disk held two states.

**The second fix** changed the promise. From cluster version 4 on it covers [what a majority of the disks holds](../cluster-retention.md), so the older store may go. The ranking by retention and its guard are deleted.
`a_majority_goes_on_although_the_older_of_two_stores_retains_most` was the expected failure.

## A replica that had deleted its store refused stale reads for as long as its disk was crowded

**Cause.** [There were two waits.](discard-stops-stale-reads.md) Another program took the space that the store had freed, so no copy fitted. And a new store was not read until it had once been current.

**Fix.** The old files are removed but stay open, count as free space, and are closed one by one as writes need them (`budget/held.rs`). The new store is read once it is past the
slot at which the old one was read. Both are kept in memory only, so a crash falls back to the old behaviour. We rejected truncating the files, which would damage hard links to them, and renaming them, which release 0.2.0 would never clear up.

**Tests.** `a_crowded_replica_that_the_majority_does_not_need_goes_on_answering_stale_reads` was an expected failure. `a_store_that_replaces_a_discarded_one_is_read_once_it_has_passed_that` has the second wait.

**What is left.** Reads are refused during the copy itself. If the disk holds either state but not both, a replica that is to return must at some time hold only parts of each, which is the state of no position.
`a_replica_whose_disk_holds_either_state_but_not_both_never_refuses_a_stale_read` is expected to fail. A program that takes every last byte can also make the file system refuse a write, and all the files are then closed.

## Deletes stall if the majority needs a disk that is too small for the keys

**Open.** [No protocol takes every delete.](f8-a-small-disk-that-is-needed.md) `a_bare_majority_with_one_disk_that_is_too_small_for_the_keys_can_delete_them` is expected to fail.
More would fit if the small replica gave up its store and voted with its whole disk as WAL. It would then answer no stale read, which is promised too. That was not built.

## A damaged store on a disk without a free byte

We measured [that case](f8-waiting-beside-a-damaged-store.md) again. With its damaged store deleted, the replica could have 98,316 KiB. The values alone are 97,656 KiB, and a sound peer's store and WAL took 98,316.
So a whole repair would leave no byte, and a replica without space for a vote rightly says that it is not ready. Nothing was changed.
