# A replica whose disk had hung said that it was ready

**How it showed.** The check of the promises hung every call to one replica's store for 30 s. It answered no linearizable read, and `/readyz` said 200.

**Cause.** Applying a slot changes only memory, and the consensus loop touches no disk. So both ran on, and nothing else was watched.

**Fix.** Reads of the store and writes to the WAL note when they began. While one is 10 s old, `/readyz` and `status` say "its disk does not answer". Followers share the part for reads.

**Tests.** `a_replica_whose_disk_has_hung_is_not_ready` and `a_read_that_hangs_is_an_obstacle_until_it_ends`.

**What was left** ([until 412](412-hung-disks.md)). A hung disk that no read or vote has met yet is not noticed.

**Attacked.** A second reader saw both tests fail once calls were no longer noted. The world `stalled-disks` passes. Reading found no hole beyond the one above.
