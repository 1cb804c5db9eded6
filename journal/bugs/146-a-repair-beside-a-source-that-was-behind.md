# 146: A repair whose only source was behind dropped every sound file

**Found by** an independent tester (a model), on the store and damage, on real processes. Release 0.2.0 has it too.

**How it showed.** One replica retained 32 MB, and its peers 2. It restarted with damaged tables while one peer was paused and the other returned from an absence. In the end 98 of 200 acknowledged entries were at no replica, though all had been in sound files.

**Cause.** A source cannot confirm files that reach beyond its own head. After 64 such refusals a catch-up drops all that it has staged, since the peer that was further may be dead.

| option, rejected on paper | why not |
|---|---|
| Never give up salvaged files | The cluster may need this replica to copy the earlier state, and to replay its WAL from there. |
| Keep the segments that end before the source's head | A later purge may have erased values in them that the slots in between still read. |

**Fix.** A replica that has kept sound files begins no catch-up while a member is away, and every peer that is up stands before the slots that its WAL still has. Such a copy could lead nowhere: it may not be read, and the next slots are gone.

**What failed.** At first the rule held for any replica without a store, with all members up too, and ended a running catch-up. An independent tester (a model) showed that two such replicas at one site then gave up their copies at every short cut.
Three existing tests failed too. The rule now only delays a start.

**Cost.** In that state the copy begins only once a better source is back.

**What that left.** The files were still dropped if the source was stuck between the WAL's first slot and the damaged store's head, if the better source left during the catch-up, if the WAL was lost too, or if the disk lacked space.
Between stores in one process, the second of those lost 580 of 620 entries.

**The second fix** removed the cause of the loss, which was not the dropping. An entry was at one replica only because that replica had a larger setting. From cluster version 4 on
[the cluster has one retention](../cluster-retention.md), so a repair that drops every file fetches the same log again. Only entries that a majority of the disks is too small for can still go, and those are not promised.
The first fix stays, since it saves that copy, and is all that a cluster at version 3 has.

**Tests.** `a_repair_keeps_its_sound_files_while_its_only_source_is_behind` has the first fix, and now gets its unequal logs from unequal disks.
`a_repair_whose_better_source_leaves_for_a_while_ends_with_all_that_the_cluster_retains` replaces the expected failure, and
`a_new_cluster_takes_its_largest_setting_so_a_repair_that_keeps_no_file_loses_no_entry` has real processes.
