# L6: A slow backup shortened the log

**How it showed.** During a stalled backup, a log of 500 MB fell to 320, on a disk that was never low.

**Cause.** A backup keeps trimmed files open. They counted neither as free nor as the replica's own, so the capacity fell, and the retention with it. That trimmed more files, which the backup kept too.

**Fix.** As for [L4](l4-low-disk-trimmed-the-log.md): the retention is fixed at start. A backup that makes the disk low is still ended.

**Test.** `a_stalled_backup_does_not_shorten_the_log`. The seeds take no backups, but to the budget those files are just like another program's, which the seeds do play.

**Cost.** None.

**Attacked.** The first case passes. By reading, a backup's pinned files change only the capacity, and no figure that trims depends on that now. Nothing was found.
