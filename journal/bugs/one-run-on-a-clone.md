# A volume that had run once on a clone passed for proven

**Symptom.** Seed 27920 at 7e217ada, and an altered 7919 at aa6a8f34: "replica 1 passes for ours on a twin's disk". A change to the workload had only reshuffled the seeds.

**A wrong guess.** The twin had settled one open slot in its own way, and the peers no longer had that slot's checksum. So we first took this for the case that
[no bounded table can close](../hash-chain.md), and began to word an exception for the simulator. Then we read the last line of the trace again: the folder was *proven*, though it had run on another machine.

**Cause.** A start writes the folder's note and then the anchor. So that a crash between the two is no move, the note also names the anchor as it was before.
A clone of the machine has that same anchor. If the original's replica stayed down meanwhile, the clone's first run looked exactly like such a crash, however long it was.

**Fix.** The note also holds the WAL's end. After a real crash at that point the WAL is no longer than that, and after a run on a clone it is.
The next start syncs the anchor before it writes, so that a second crash cannot make an honest folder look moved.
`a_folder_that_has_run_once_on_a_clone_is_moved_though_its_own_host_has_done_nothing_since` fails without it.

| option | why not |
|---|---|
| Put the boot's ID in the note | It shows the clone only while the original host has not rebooted. |
| Keep checksums for longer, in memory or in the timeline | A restart or the symmetric mode exhausts any such table. |
| Excuse it in the simulator, since the store's epochs stop the replica later | The replica would vote meanwhile. The check was right. |

**A sibling.** Seed 7001 at aa6a8f34 had the same message, and that fix did not touch it: there the whole machine came back from the twin, with its anchor.
Meanwhile the original had replaced that member's disk. The handshake lets a *known* disk pass without a checksum, and a disk counted as known while its old count of votes was remembered.
A disk that votes in its own log and no longer in ours must now show its checksum, or start from nothing. No promise rests on it, so that costs nothing.
`the_timeline_is_enough_for_a_disk_that_awaits_its_vote_and_not_for_one_that_was_replaced` guards it.

**What remains, by reading.** A whole machine comes back from a clone that only settled its open slots, and its member has not voted at the original since the cloning.
Its hello can then be that of a voter that was merely away. It answers no read until a source has checked its store, and stops when a majority has refuted that.
