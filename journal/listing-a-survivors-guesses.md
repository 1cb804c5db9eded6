# A survivor's backup lists what it has guessed

**The problem.** With a majority of the disks gone, nobody can know how the survivor's last votes ended. Leaving those requests out loses acknowledged appends
([117](bugs/117-the-last-backup-lacked-acknowledged-appends.md)). Keeping them adds writes that never committed, and can change an outcome ([250](bugs/250-a-guess-took-a-confirmed-position.md)).
They are kept. But the operator was told only a range of positions, in the survivor's log, and a request that had failed on the guess left no trace at all.

**The decision.** The survivor describes each guessed request as it applies it to its copy: ID, service, keys and outcome, and no value. The lines travel in the backup, so whoever restores it days later sees them too.

| where the lines go, weighed on paper | verdict |
|---|---|
| Only in the answer to `backup` | The restore could not show them. |
| In the state machine's rows | They would stay in the restored cluster for ever, and need a cluster version. |
| In the manifest, or before it | Release 0.3.0's `backup` would refuse what an upgraded survivor sends, in an emergency. |
| **After the final checksum** | Chosen. Earlier releases stop reading there. Each line has its own checksum, and a count comes first. |

**Cost.** A plain backup that is cut exactly at the end of its store restores without the list. An encrypted one is refused.

**Tests.** `the_last_backup_of_a_survivor_keeps_a_write_that_never_committed_and_lists_it` and `a_guessed_request_that_names_the_old_position_of_another_is_written`.
