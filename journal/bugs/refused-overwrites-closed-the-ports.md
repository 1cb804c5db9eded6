# A replica closed its ports when its file system refused to overwrite

**How it showed.** The check of the promises made every write fail with `ENOSPC`, as a full btrfs or ZFS may. About one running replica in three closed its ports until there was room, and so did every one that restarted. It gave no status and no stale reads.

**Cause.** The WAL took for granted that its mark, which is written in place, needs no room. A refused mark ended the run, and recovery writes the mark too.

**Fix.** A refused mark undoes its group, like a refused append. Recovery leaves its writes for later if it must. After a failed sync, a record beyond the mark can be readable without being on the disk. So if there
is one, the replica hangs up on its peers until it has written that again. Dropping the records beyond the mark would have been simpler, but `4bda1e4` did rely on those.

**Tests.** `a_disk_that_refuses_even_to_overwrite_only_makes_the_log_wait` and `a_replica_whose_disk_refuses_every_write_serves_stale_reads_also_after_a_restart`. The second failed before.

**What is left.** With such a record it gives its status but no read, and a cluster of one waits with its ports closed. A mark whose own sync had failed is trusted until it can be
written again, which matters only if a power loss and damage to its group follow. A refusal in the instant between two segments restarts the replica within its process, which closes its ports for that moment.

**Attacked.** A second reader found no hole. `what_a_settled_log_holds_outlasts_any_run_of_refusals_failed_syncs_and_crashes` ran 20,000 seeds of 30 starts each. It fails if `settle` answers yes too early.
By reading: a peer that was hung up on has no link, so its datagrams are dropped and nothing is sent to it, and the test for a lone voter comes after the WAL's replay. No process test reached the hanging up, so `a_replica_that_cannot_mark_its_last_votes_shuns_its_peers_and_returns_when_it_can` now does. The world `refused-writes` passes.

**Since then** the trusted mark has been shown to lose an append, and [its cure](108-unsynced-mark-was-trusted.md) has replaced the hanging up.
