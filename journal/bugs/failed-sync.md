# Writing over bytes whose sync has failed

**How it showed.** Three replicas ran on thin volumes in one pool, on Linux 6.12 with ext4. The pool was full for a moment, a sync
failed, and all three stopped, as they should. They were started again, and acknowledged more appends. After a clean unmount
and mount, their WALs or stores were damaged. `filefrag` showed extents in the middle of the files that were still *unwritten*.

**Cause.** From the source of Debian's 6.12.124, under `fs/ext4`:

1. Writeback gives new blocks an unwritten extent, which reads as zeros. It clears the buffers' `unwritten` and `delay` bits before
   the I/O starts (`mpage_process_folio`).
2. If the I/O fails, `ext4_end_io_end` does not convert the extent, so that no stale data shows. The pages stay cached, and clean.
3. A later write finds buffers that are mapped and have neither bit, so `mpage_add_bh_to_extent` sends them straight to the device.
   The sync succeeds, and nothing ever converts the extent.

We knew that a failed sync leaves pages that read well and are never written. Our wrong guess was that writing them again cures that.
The WAL's recovery did so on purpose, and a checkpoint did so whenever it appended to a log segment or to the rows.

**The rule.** A process cannot know whether its predecessor's last sync failed. So it never writes over anything beyond the
length that it knows to be synced.

| file | what happens |
|---|---|
| The store's open segment and rows, a follower's too | Truncated to the length in the manifest before anything is appended |
| The WAL's newest segment | Whole records beyond the mark move to a new segment, and the rest is truncated |
| The WAL's head and marks | Still overwritten in place. Their block was synced before the segment got its name, so it is not unwritten. |
| The manifest, the identity, a follower's course, certificates | Were already made anew or emptied each time, which frees the old blocks |
| A backup | Was already a new temporary file, which is deleted if its sync fails |
| Files that an operator has copied in | A start syncs them. That failure is reported only once, so the second start trusted the cache. Now the failure also drops the file from the cache. |
| Folders | Unchanged. ext4 syncs them through its journal, and we rely on its refusing all writes once that has failed. |

**Options for the WAL's records beyond the mark.**

| option | verdict |
|---|---|
| Drop them | The simplest, and wrong. Formats 1 and 2 acknowledged a record before its mark was synced. So does a start on a full btrfs, which cannot write the mark again. |
| Truncate, and write them again from memory | A crash between the two loses those same records. |
| Drop the cached pages (`POSIX_FADV_DONTNEED`), and write in place | Needs no room, but is only advice to the kernel. |
| Copy them to a new segment | Safe at every step. But the WAL may use up the disk, and a replica that cannot start frees nothing. |

We copy, and fall back on dropping the pages when the copy does not fit. That leaves one gap: a failed sync, then a start on a file system that is
completely full, while another process has that part of the WAL mapped.

**The simulated disk** used to forget the failed writes and nothing more. It now also keeps the range that the file had grown by as
unwritten, until that is truncated or dropped from the cache. Such a loss shows only after a reboot, which a run may never have, so the disk
also notes that it happened, and the simulator checks that. Every seed fails syncs on at least one replica and on each follower.

| | before | after |
|---|---|---|
| Seeds 0 to 99 | 36 failed | none failed, nor any up to 1,999 |
| Tests of the WAL and the store on that disk | 6 failed, among them `what_is_appended_after_a_failed_sync_and_a_restart_survives_a_reboot` and `a_failure_at_any_step_of_maintenance_loses_no_checkpoint` | none failed |
| Debian's 6.12.124 in qemu, the pool full during an append (2 runs) | all three replicas damaged in each | none |
| The same, with the pool full while a segment is copied in (1 run) | the second start runs on the cached bytes | it finds the damage, and sets the store aside |

The fallback was confirmed on that kernel only with plain files. After a failed sync, a file that was simply written again differed after a remount. One whose
cached pages were dropped first was intact, and so was one that was truncated first.
| The same, with the pool full before a checkpoint (2 runs) | three parts set aside as damaged in each | none |

**Cost.** Nothing for an append. A checkpoint asks for the size of each file that it writes. A start after a crash in the middle of a group makes one more
segment.

**Not cured.** Files that release 0.1.0 has already spoilt in this way stay spoilt. That shows as damage after the next reboot, and peers repair it.
