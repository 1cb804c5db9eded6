# F5: Refused writes made a replica delete its sound store

**How it showed.** Another program held every inode for some seconds, with gigabytes free. The replica deleted its store, and could not make a new one, so its
ports stayed closed. Sometimes it then exited, because "another process" held `wal/`.

**Cause.** Two copies of the peers' state that ran out of room were taken to show that the old store was in the way, whatever they had lacked. But while the file
system refuses writes, every copy fails. And the budget's record of a refusal held the refused disk, and so its lock. Whatever kept the old store alive kept that
budget too, so the next start in the same process could not lock `wal/`.

**Fix.** Only two copies in a row that fail with no write refused, from the start of each until the decision, lead to a discard. The budget counts the refusals that
have ended, so one that comes and goes during a copy is seen. The record of a refusal holds the disk weakly.

**Tests.** `a_replica_whose_writes_are_refused_keeps_its_store_and_answers_stale_reads` and `a_budget_that_outlives_its_replica_keeps_no_folder_locked`.

**Cost.** A replica under a user's quota that cannot hold both its old state and a copy now waits for the operator to raise it. It used to delete the old state.

**Attacked.** The first case passes. By reading, a refusal at any moment of either copy, or just before the decision, is seen. A program that takes the *bytes* for some
seconds, and refuses no write, still leads to a discard. That is by design, and the runs under [L4](l4-low-disk-trimmed-the-log.md) lost no entry by it.
