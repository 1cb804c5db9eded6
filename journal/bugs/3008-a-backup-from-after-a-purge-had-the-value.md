# 3008: A backup from after a purge had the value

**Fixed.** **Found by** an independent tester (a model), on real processes of release 0.4.0.

**How it showed.** `purge`, `backup` and `restore`, one after the other, wrote the secret into the new members' folders.

**Cause.** An export copied the segments as they were, while the pass that erases values had yet to reach them.

**Fix.** An export first finishes a pass for the purges that its replica has, and exports the very files that this pass has found clean. It shares the list of clean files with maintenance, so neither reads a file twice.
It has a pass of its own, because under frequent purges maintenance begins the next one before anybody sees the last one end. Meanwhile it sends empty chunks, which the clients of 0.4.0 take too, so that they do not time out.
This covers single backups, etcd's snapshots and an archive's.

**Rejected.** Erasing on the way out. A backup begins with the length of each file, so every segment would be rewritten twice, and the wait for the first byte would be the same.

**Cost.** A backup just after a purge, or just after a start of a replica that has ever purged, waits for a read of the store. A replica without room to rewrite a segment refuses it and says why, unless `--partial` is given.

**Test.** `a_backup_from_after_a_purge_lacks_the_value_although_maintenance_has_not_run`.
