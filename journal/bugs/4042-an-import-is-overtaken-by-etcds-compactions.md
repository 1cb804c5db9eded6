# 4042: An import fails if its first copy outlasts etcd's history

**Open.** **Found by** an independent tester (a model), on real processes, with no fault.

**How it shows.** `import-etcd` copies all keys, and prints "Following etcd", which tells the operator to stop the application. It then fails, because etcd has compacted the revision of the copy. Another attempt ends alike.
Kubernetes keeps 5 to 10 minutes of history, so 4 GB at 50 Mbit/s should be enough to meet it. Nothing is lost.

**Cause.** `import` in `import/mod.rs` reads the keys at the start, but opens its watch only once it has written them all.

**Workaround.** Turn etcd's compaction off during the import.

**What it would take.** Open the watch before the copy, and say "Following" only once it has caught up. That has not been tried.

**No test is expected to fail.** It needs a real etcd that compacts while a real cluster is being written, and we had no time to make that order certain.
