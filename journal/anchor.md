# An anchor outside the volume

**Problem.** A volume that is put back to a snapshot looks healthy from inside. With three of seven replicas paused for 0.7 s, such a
volume voted again beside the three that had missed an append. The append was lost, and the three true replicas exited as forked. The
folder that `init` wrote, deployed a second time, lost the whole log in the same way. A cluster whose volumes were all put back gave out one
fencing token twice. Release 0.1.0 called all this [incurable](bugs/snapshot-of-a-volume.md), but its argument assumed that a replica
remembers nothing outside its volume.

The anchor has since come to be [synced before each vote](bugs/106-anchor-was-not-synced.md), which overturns the choice below, and is no longer emptied when it cannot be written.

**Decision.** Each data folder has an *anchor*, 128 bytes in the host's state folder: the boot's ID, the name of the latest start, the number
of synced WAL records and the store's slot. The folder has a note that names the same start. The verdict is a pure table in
`replica/src/anchor/verdict.rs`: proven, rebooted, old or moved. [Rebooted voters](rebooted-voters.md) and [moves](moves-begin-a-history.md) have their own entries.

| option | finds | why not |
|---|---|---|
| Stamps: files named for their own birth time (0.1.0) | copied files | No volume, and nothing on FUSE. Four rounds of fixes for backups that skip or miss files. Deleted. |
| Peers' counts of votes (0.1.0) | anything, if a witness answers in time | The witnesses may be the three that are silent. Kept as a second guard. |
| A marker of a clean stop | nothing | A snapshot of a stopped replica has it. A model of one slot forked in 6,067 of 100,000 seeds, against 12,056 with no guard. |
| An anchor that may lag by one vote | most | 2,585 forks in that model |
| An anchor in `/run` | all within one boot | After a reboot it cannot tell a moved volume from one that stayed, and it is no lower bound. |
| An anchor that is synced with each vote | the last half minute before a power loss too | A third sync for each append, often on a slower disk |
| **An anchor on disk, written without a sync** | all within one boot, and after a reboot all but what the kernel had yet to write back | Chosen |

**What it costs an append.** One `pwrite` of 128 bytes into the page cache for each WAL group, between its second sync and its acknowledgement. Alone, that call takes 1.3 µs (the median of 100,000, from Python, on ext4 on a busy machine).
A start costs five more syncs, once.

**Where it lies.** The anchor is keyed by the data folder's *place*, not by a token inside the folder. A token would let the founding folder, which has none, pass as new
at the very path where it has run, and would let a staging copy on the same host take the original's anchor, so that the original looked old. A place is the same if the
path or the inode is, so a remount and a rename both keep it.

A container's own file system goes with the container, and a missing anchor means "moved", which can need an operator. So the note says whether the anchor was put
in a lasting place. If not, its loss counts as a reboot. An anchor that cannot be written is emptied, which counts as a reboot too. Only if that fails as well does the replica stop.

**Wrong guesses.** Each was found by a test that is still there.

- *Write the verdict into the WAL before the start.* A full disk could then not start after a reboot. Now the evidence is left alone until the run's first write is synced.
- *The note need only name the previous start.* A fault test that ends each run at a random step made an honest folder look moved: an anchor was emptied, the process died before the sync, and a power loss
  two runs later brought the old anchor back.
- *Then let any later start of the same series match.* That passed the fault test, and seed 7113 of the simulator broke it: a volume from a clone of the machine, with a longer WAL, was proven on the original.
  The note now names the previous start and its exact end, and the anchor is made durable as the note describes it before the note is written.
- *A proven disk that a peer says has forgotten votes should leave.* In seed 7180 the accuser was a starting clone. A proven disk now refuses an accuser that is not proven itself.
- *A folder of release 0.1.0 can simply count as rebooted.* The independent check upgraded an old `cp -a` copy, which 0.1.0 would have refused, and lost 75 appends. Stamps are now read until the first note is written.

**Tests that went with the old rules.**

| deleted | successor |
|---|---|
| Stamps, in `storage` and `follower` | `replica/src/anchor/tests.rs`, and the follower's `doubt.rs` |
| Lineage | `agreement/src/timeline.rs` |
| The counters of `vouch` | `agreement/src/agreement/tests/histories.rs` |
| Runs known only at second hand, which two witnesses had to confirm | None: the rule is gone. `old_and_moved_volumes_need_no_witness_and_no_grace` covers the disks that it caught. |

The player's founders start proven, so that its figures stay comparable with earlier ones. The seed simulator and the process tests found clusters as users do.

**What it cannot see.** An anchor that is put back together with the data. For a whole machine that is a reboot. Without a reboot, as when both lie in one ZFS dataset, only the peers' counts are left.

**Drawn in the lab.** `draw.py SEED --machines` draws reboots, rollbacks, moved volumes and machines from a clone for real processes. Seeds 35001 to 35005 were played at a tenth of their load, on a busy machine.
Four kept every promise, one of them with a gap of 5.8 s. **35005 stopped for good.** Three disks gave up their votes at once, and had no new ones when a fourth replica was killed 5.4 s later. The next fault moved a fourth
volume, so a majority of the disks was lost, which needs an operator. No answer was wrong, but the log could not be read back. The draw had taken a replica for sound 5 s after its return. In the player the same three need 4.1 to 5.0 s, at 351 ms to a
majority. The draw now allows 15 s, which gives these seeds other faults. We did not try to shorten the rejoining.
