# 736: A follower that is upgraded on a full disk acknowledges no append

**Found by** an independent tester (a model), on real processes, while trying to break the second fix of 107. No release had it.

**How it shows.** Every put is written, and answered with `OUTCOME_UNKNOWN`. The follower says that it is ready.

**Cause.** A full follower must save its course before it acknowledges. The old folder has no files for that, and there is no room to make them.

**Fix.** If a full disk refuses the files, the same bytes go into the names of empty files, which need no data block. A long list of epochs takes several names, and the
checksum tells whether all are there. The old names go once the new ones are synced. A start takes the furthest barrier among files and names.

If that fails too, the follower refuses appends before it forwards them, and no longer tells clients that it forwards. It tries again at each check of a source, so it needs no restart.

| option, rejected on paper | why not |
|---|---|
| Acknowledge without a record | That is 107, which loses appends. |
| Trim the copy to make room | A trim must write a manifest first. |
| Take over the file `last-start` | The next start would doubt the folder. |

**Cost.** Nothing while the files can be written.

**What is left.** A file system that takes no new file, as one without inodes. Release 0.2.0 forwarded there. Only tmpfs was tried.

**Tests.** `a_follower_that_is_upgraded_on_a_full_disk_acknowledges_appends` failed before. `a_power_loss_leaves_a_whole_pending_barrier_in_the_names_too` was written with the fix.

**A stated limit since 0.4.0.** A folder of 0.2.0 now starts only after `migrate`, which itself needs a new file and fails without one. The disk can still
fill before the first start. `a_follower_that_cannot_make_its_course_file_refuses_appends_until_it_can` asserts that the refusal is clean, and ends.
