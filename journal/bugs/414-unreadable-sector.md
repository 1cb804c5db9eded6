# 414: An unreadable sector was never mended

**Found by** an independent tester (a model), among the faults of disks.

**How it showed.** Reads of one old segment gave `EIO`, as a bad sector does, and any flipped bit on btrfs or ZFS. The replica
exited within seconds of every start, beside two sound peers.

**Cause.** Only a wrong checksum, a short file or a missing file counted as damage. `EIO` counted as a failed disk.

**Fix.** `EIO`, `EBADMSG` and `EUCLEAN` from opening or reading a file of the store are damage to that file, the manifest
included, at replicas and followers. Writes and syncs stop the process as before.

Taken alone, that is dangerous. Shared storage can fail one read at every replica at once, and all would give up their stores.
The salvage would also find the suspect sound, distrust the whole store, and fetch everything. So before a store is set aside
the file is read once more, whole. If that works, the store is opened again as it is.

The WAL's errors do not say whether a read failed. If opening it fails with one of those three, its files are read, and it is
set aside only if a read fails too.

**Cost.** One more read of one file before such a repair.

**Test.** `a_file_that_the_disk_cannot_read_is_damaged` failed before. The WAL's part has no test of its own, since the test
suites cannot make a real file unreadable.

**What failed.** One more read was not enough: see [418](418-failed-reads-stopped-the-cluster.md), which also found a way to test
the WAL's part.
