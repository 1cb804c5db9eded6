# Unequal disks, and a lost one

**The problem.** The seeds with small disks never lost one. When we emptied disks in every such seed, 4 of 150 got stuck. The disks are unequal, so a small replica is often full and far behind, and the large ones go on without it.
An emptied replica then needs that small one to get its vote back. We found three causes. Each has a direct test.

| seed | what happened | what changed |
|---|---|---|
| 608544 | The keys would have fitted again, but the small replica never discarded its old store. It counts the stores of the disks that its members name, and two of those had been replaced since it fell behind. | A peer's store counts if the peer says that it votes, on whichever disk. |
| 608637 | After a restart the small replica never voted again. Its disk had to be confirmed by disks that no longer existed, and it had no room to catch up and learn of the new ones. | Such a peer's word confirms it too. It would count the same disks after catching up. |
| 608640 | Two small replicas held 250 KB of undecided batches, and had no room for a few more from the emptied replica. Only a decision could free their WALs. They had 39 KB free, all of it kept for the next checkpoint and for upkeep. | The last resort below. |

## The last resort

| option | verdict |
|---|---|
| Keep room for batches without commands | On paper. An open slot may have been decided with the lost disk's vote, so the small replica must hold whatever that slot names. |
| Admit only what the smallest disk could hold | On paper. One small or crowded disk would then set the pace of all. |
| Vote without the batches, if a majority of the members holds them | On paper. It would cover every case, but durability would rest on a status, which promises no sync. |
| Discard the store to make room | A replica without a store does not vote. |
| **After 6 s without room, while a peer waits for its vote, the WAL may use the workspace of upkeep** | Chosen. The emptied replica's store then also counts toward the majority that frees the WAL. |

This does not help if the undecided batches exceed all that is free. Of 500 seeds with emptied disks, 4 got stuck with only the first change. The last resort cured 608640, and the other three have no space left for one more batch.
In exactly that state the simulator's operator enlarged the disk, until [the third option cured most of it](bugs/f8-a-small-disk-stopped-all-commits.md). A third of the seeds with small disks now empty some.

## A discarded store is no lost disk

Seed 703 failed in the simulator's own books. Three of seven disks were lost, a fourth replica discarded its store for want of room, and the simulator counted that as a loss and found no whole majority to heal.
A discard is within the promises, since a majority of the others have the store. So such a replica now counts as part of the majority that must make progress alone, which asks more of it than before.

In seed 1031397 a replica discarded its store 48 ms after a peer's had been emptied, before any message could have told it. The check of discards called that a fault, although the same two events in the other order are allowed.
It now counts a store that was ahead for as long as that store is among the lost minority. The replica did not change.
