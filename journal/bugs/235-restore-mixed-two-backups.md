# 235: A restore mixed two backups

**Found by** an independent tester (a model), on real processes of 0.2.0. Only one line of the report is left, so this is our reading of it.

**How it showed.** If the file was replaced during a restore, as a scheduled job replaces `latest`, the members began with different
logs, and the command succeeded.

**Cause.** The file is opened once to plan the restore, and once for each member. Each pass checked only that its own was whole.

**Fix.** Each pass must begin with the same bytes as the first. Those hold the manifest, and the backup's last checksum ties the rest
to them. Otherwise the restore fails, and leaves its folder empty. Keeping the file open would not stop a copy over it.

**Cost.** The manifest is kept in memory.

**Test.** `a_backup_that_is_replaced_during_its_restore_founds_nothing` failed before.

## The hidden file

A tester also read that an interrupted `backup` leaves a hidden file, which can hold plain values.
`a_backup_that_is_killed_leaves_no_file` showed that. The draft now has no name until it is whole (`O_TMPFILE`). On a file system
without such files it is called `unfinished-…`, which no test covers.
