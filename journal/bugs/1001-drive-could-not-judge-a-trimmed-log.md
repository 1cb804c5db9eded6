# 1001: A run of `drive` that trimmed its log had no verdict

**Fixed.** A fault of the lab, found by [a run on separate machines](../rate-on-separate-machines.md#the-new-data-path).

**How it showed.** `merge` said that a replica's log held 1,999,618,805 to 2,001,484,586 bytes, "so it may be short of its retention" of 2 GB, and called the run inconclusive.

**Cause.** An entry has one more byte from cluster version 4 on. `run` asks the cluster for its version, and `drive` recorded that it might be any. The doubt was that byte for each of 1.9 million entries.

**Fix.** `drive --cluster-version`. The run was not played again.

**Test.** `three_sites_drive_one_cluster_and_only_the_whole_run_gets_a_verdict` requires the version in the merged history. The checker's own tests cover what it does with one.
