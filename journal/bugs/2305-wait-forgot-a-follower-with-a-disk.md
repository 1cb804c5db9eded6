# 2305: `wait` forgot a follower when its replica lost a disk

**Fixed,** from cluster version 5 on. **Found by** an independent tester (a model), on real processes.

**How it showed.** A follower was cut off, and the replica that had fed it rejoined with an empty disk. `wait` said "1 of 1 followers have applied", while that follower served the old value.

**Cause.** Only that replica knew the follower, in a file, and its empty list passed for complete. Removing the member, or a restore, lost the list too.

| option | verdict |
|---|---|
| A replica with a new disk says that its list is incomplete | Every `wait` would need `--of` for a week, and a removed member says nothing. Rejected on paper. |
| Replicas send each other their lists | It needs a message and tombstones, and a successor would still begin empty. Rejected on paper. |
| A key for each follower | It would take positions, and reach subscribers. Rejected on paper. |
| **A table in the state machine, with a command that makes no entry** | Chosen. Catch-ups and backups carry it already. |

**Fix.** A replica tells the log of each follower that it hears and the log lacks, and of all of them every hour. Each replica lists the others' followers as silent, and the command takes the youngest row, as before.
A full table refuses new names unless one is a week old, so invented followers push out no real one.

**Cost.** A command and a row. A replica with followers commits once an hour. `followers --forget` needs a majority. A cluster that is restored elsewhere lists the original's followers as silent until they are forgotten, or a week has passed.

**What stays.** A follower is in the log only 2 s and a commit after its first report.

**Tests.** `a_follower_that_is_cut_off_counts_as_behind_after_its_replica_has_lost_its_disk`, and `known_followers_outlast_a_restore_and_give_way_only_after_a_week`.

## Two leads, by the same tester's reading

- A follower more than eight links deep was never listed, and so never missed. It is now heard up to 64, and listed as silent beyond: `a_follower_is_listed_at_any_depth`.
- For 30 s the last row of an emptied folder counted as applied, beside the new folder's. Of two rows with one name and address, only those count that were reported during the wait: `the_last_row_of_an_emptied_folder_does_not_count_beside_the_new_one`.
