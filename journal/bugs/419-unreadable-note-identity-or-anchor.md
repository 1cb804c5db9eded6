# 419: An unreadable note, identity or anchor ended every start

**Found by** an independent tester (a model), on three real replicas, who was asked to break the fix of [414](414-unreadable-sector.md).

**How it showed.** Reads of `identity`, `wal/last-start` or the anchor gave `EIO`. The replica exited at every start, beside two sound peers. A flipped bit in the same files was mended.

**Cause.** The fix of 414 covered only the files of the WAL and the store.

**Fix.** These three count as damaged by [the same rule](418-failed-reads-stopped-the-cluster.md): they stay unreadable for 10 s, on a volume that works otherwise. A note or an anchor is then replaced by an empty file, also at a follower.
The identity stays until the folder has been set aside, so a lone member still changes nothing.

**Cost.** Such a start takes 10 s more for each file.

**A follower's `course`** was left out at first. It now goes by the same rule, and its second copy keeps what it held. `a_follower_starts_although_its_course_stays_unreadable` failed before.

**Tests.** `an_identity_a_note_or_an_anchor_that_stays_unreadable_counts_as_damaged` failed before. So did `reads_that_fail_for_a_second_cost_no_file`, which now covers these files. Followers share the code, and have no test of it.
