# 614: An emptied replica's vote waited for log that the cluster does not promise

**Found by** the simulator's test `an_emptied_replica_gives_up_an_old_copy_although_it_retains_most`, which passes in release 0.3.0. The commit that exposed it was not bisected.

**How it showed.** Replica 3 was emptied, and replica 2 was too full to catch up. No delete committed any more. The test's message blames a copy that was kept, and that was our first guess too.
But replica 3 had discarded its copy and caught up. It never asked for its vote, and replica 2 may discard its own store only once a majority of voters is ahead of it.

**Cause.** A disk asks for no vote while it expects entries that too few stores hold. Replica 3 has a larger file system, so it retained 113,392 bytes and its peers 109,226. Its source held 112,918.
So its log had a hole before all that the source held, from position 30 to 125. Only a backfill could fill that hole or give it up, and a backfill needs a unit of space (13,609 bytes), where 4,250 were left.

**Fix.** From cluster version 4 on, the cluster [promises](../cluster-retention.md) only the log that a majority of the voters retains. A hole before that much log no longer delays the vote (`Space::awaited_to`).
A voter that has not reported counts as retaining any amount. The backfill still fetches the surplus when there is space.

| option, rejected on paper | why not |
|---|---|
| Start the backfill without space, to learn that the entries are gone | The old store of replica 2 can still offer some of them, and they would not fit. |
| Let any disk without space for a backfill ask for its vote | A vote tells the operator that the loss is made good, while promised entries might be at one replica alone. |

**What is left.** At cluster version 3 each replica has its own retention, so the vote still waits. It also waits if the disk has no space for the promised log.
