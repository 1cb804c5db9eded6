# 4230: A restore failed on an old piece of restrictions that it did not need

**Fixed**, before any release had it. **Found by** an independent tester (a model), who tried to break the fixes of 3014 and 2907.

**How it showed.** With an old backup key lost, or a peer key given to `--revoked`, a restore to the archive's end failed, although `backups --last` passed and release 0.4.0 restored it.

**Cause.** A restore had begun to read all pieces of restrictions, and failed on any fault.

**Fix.** It ignores the faults of those that pruning could have deleted before its snapshot. That costs nothing, and `backups` still names them.

**Test.** `a_restore_does_without_restrictions_from_before_its_snapshot_that_cannot_be_read`
