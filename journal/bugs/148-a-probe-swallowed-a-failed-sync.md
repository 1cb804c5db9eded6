# 148: The probe of the disk swallowed a failed sync

**Found by** the independent check's `io-errors`, and traced by an independent tester (a model). The fix of 412 caused it, so no release had it.

**How it showed.** Syncs of `store/` failed with "disk quota exceeded", and the replica voted on. No loss was seen.

**Cause.** The sync with which a node probes its disk each second excused a lack of space. But the kernel reports a failure once, so the probe could take the error that was meant for a rename's own sync.

**Fix.** That exception is gone. Any failed sync stops the node, as the manual says.

**Cost.** On a file system that fails a folder's sync when it is full, an idle node now exits.

**Test.** `a_probes_sync_that_fails_for_want_of_space_stops_the_replica_like_any_other`, which was not run without the fix. The tester's script failed before it, and passes.
