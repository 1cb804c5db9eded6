# 4500: A purged value stayed in a file that was kept for reuse

**Fixed**, before any release had it. **Found by** an independent tester (a model), who tried to break [the reuse of files](../a-shorter-path.md#reused-files) on real processes.

**How it showed.** A backup was read at 1 MB/s while a busy store trimmed the segments that it held. A key was then purged. 35 s later, a search of the data folder still found its value in two files `log-N`.

**Cause.** A trimmed segment that is kept for reuse keeps its name. A purge only dropped the store's reference to it, and the name went with the last reference, which was the backup's.
There were tests of a purge beside kept files, and of a backup beside them, but none of both.

**Fix.** The store deletes a kept file as soon as it gives it up. The backup goes on reading its open file, as it does with any trimmed segment.

**Cost.** None.

**Test.** `a_purge_deletes_a_kept_file_that_an_export_still_reads`, which failed without the fix. The tester's script now passes too.
