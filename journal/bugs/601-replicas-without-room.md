# Replicas without room stall commits, stale reads or deletes (open)

**Found by** the simulator's scripts for small disks, and the independent check.

Each part has a test that is expected to fail, and an earlier entry with its cause and the attempts. No further fix was tried.

| how it shows | why it is open | test |
|---|---|---|
| Two replicas without room wait for each other, and nothing commits. | [The cure that we know could leave acknowledged entries on a minority.](longest-log-must-go-first.md) | `a_majority_goes_on_although_the_old_store_that_must_go_first_retains_most` |
| A replica that deletes its store for room refuses stale reads. | [Its disk holds either state, but not both.](discard-stops-stale-reads.md) | `a_crowded_replica_that_the_majority_does_not_need_goes_on_answering_stale_reads` |
| Deletes stall if the majority needs a small disk. | [An acknowledged delete must be on a majority of the disks.](f8-a-small-disk-that-is-needed.md) | `a_bare_majority_with_one_disk_that_is_too_small_for_the_keys_can_delete_them` |
