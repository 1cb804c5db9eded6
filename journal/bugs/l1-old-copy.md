# L1: An old copy of a folder voted again, and an acknowledged append was lost

**How it showed.** Four of seven acknowledged an append. One's folder was put back from a copy while the other three were paused for 0.6 s.
It made a majority with the three that had missed the append. The position was used again, and the true replicas exited with 65.

**Cause.** Nothing on the disk showed its age, so a timer decided that nobody objected.

**Fix.** Each start leaves `wal/born-<time>`, an empty file that is named for its own birth (`storage/src/stamp.rs`). If a stamp does not match, the start appends a
*doubt* to the WAL before it stamps anew. A disk in doubt is not verified, supports nobody and does not vote. It takes a new ID once a peer that has checked its log works with a majority without it.
Until then it keeps its votes, so that `quorumline vouch` can still save a cluster that was only moved.

- That majority must have been heard *after* the copy began to call. Otherwise four replicas that are moved within 1.75 s each give up their ID on the strength of the others' last statuses.
- A backup of a *running* replica, which `rsync` or `cp` writes back over the same files, leaves that stamp untouched. So a second stamp is renamed for the WAL's end after each sync.
- The first stamp is kept beside the latest. A backup that listed the files before a restart, and read them after it, [would otherwise have none](backup-across-a-restart.md).
- A copy's log needs a checksum, like that of any disk that may have forgotten.
- A file system that gives no birth time is no evidence, and raises no doubt. FUSE counts as such, since its server may make the time up.
- A start on a full disk keeps the stamp that it has.
- `init` leaves no stamp, or every founding would need an operator's word. So a copy of a folder that has never run is like [a snapshot](snapshot-of-a-volume.md).

**Tests.** `an_old_copy_cannot_help_to_forget_an_append_even_if_it_is_written_over_the_same_files`, `a_copy_that_was_taken_while_the_replica_ran_shows_though_no_start_came_between`, `agreement/tests/doubts.rs`, the tests of `stamp.rs`, and
`copied_files_need_no_witness_and_no_grace`. A quarter of the seeds put disks back as copied files, with no witness required, and every seed checks that no whole disk is in doubt.

**Cost.** A majority that is moved by copying waits for an operator. A single copy returns about two seconds later than before, and fetches everything again if no peer has its
checksum. A start takes six more syncs, and each sync of the WAL a rename: 234 µs in place of 184 on a busy ext4. The doubt is a new WAL record, in consensus format 3, and a hello has new fields, in wire version 7.

**Attacked.** On ext4, XFS, tmpfs and overlayfs, a start was killed at each rename, removal and sync, and on the first two the file system was also shut down there and under load. No honest start was in doubt, nor after `mv`, a remount,
`chmod`, `chown`, hard links, a full disk or no inodes, nor in an upgrade of seven from 4bda1e4. ext4 without birth times warns. Copies by `cp`, `tar` and reflink, in place, of the segments alone, and from each step of a start all showed.
Two did not: [a backup that spanned a restart](backup-across-a-restart.md), now fixed, and [one that leaves out the stamps](copy-without-stamps.md), fixed too. A `chown` of stamps in a *lower* layer of overlayfs
copies them, and raises doubt. Of 7,000 fresh seeds with `--copied-files`, one failed, through [a fault of the checker](../relaxed-tests.md#stamps-and-vouch). Steps of the clock were only reasoned about, and FUSE, btrfs and `rsync` itself were not tried.
