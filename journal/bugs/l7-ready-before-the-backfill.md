# L7: A replica was ready before it held the log again

**How it showed.** An operator emptied each of three disks as soon as the last was ready. The whole log was lost, except for each key's latest entry.

**Cause.** `/readyz` and `status` said ready once the replica had the keyed state and its vote, and the backfill came after that.

**Fix.** After the loss of a disk, both say "fetching the older log" until the store has synced the slot that names the new disk, and lacks no retained entry.
The replica serves meanwhile. A replica that was only away is ready as before, since it skips only what a majority holds.

A restart must tell the two apart. So a store that has once been whole gets an empty file, `store/whole-<disk ID>`. Without a file for the present ID, the
replica waits for its backfill. That way round, a crash, an emptied store, an old copy and an upgrade all err on the safe side, and the file needs no sync.

If every other voter has told the backfill that it lacks an entry too, more disks were lost than the cluster can stand. The replica is then ready
without it, or no replica would be ready until the retention had passed the hole.

**Tests.** `a_lost_disk_is_not_ready_until_it_holds_the_log_however_often_it_restarts`, which failed without the fix,
`a_lost_disk_gets_ready_beside_a_dead_member_although_the_log_is_trimmed`, and the unit tests of `repair.rs`.

**Cost.** A repaired or new replica is ready only after its backfill, and not while its disk is too low for that.
If the live peers keep less log than it does and a member is dead, it is not ready until that member returns or is removed, or its own retention has passed the hole.

**Attacked.** The first fix looked only at each peer's oldest hole. So once one entry was lost everywhere, a repaired replica was ready without later entries that one peer
still held. It now waits until every hole is filled, or every voter lacks all of it. `entries_that_nobody_has_do_not_excuse_a_lost_store_from_fetching_the_later_ones` failed without that.
The race of three wipes on thin links passed five times of five, with the new rules of retention.
