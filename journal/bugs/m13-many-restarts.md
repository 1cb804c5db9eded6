# M13: After many restarts an old disk exited with 65, and after many disks a new one never voted

**Cause.** The log remembers 64 runs of each member. An old disk from before those was *suspected* of being from a copy, and stopped as forked.

Replicas keep 63 counts of votes, and drop first those that are not of a member's latest run. A rejoined disk begins at its first generation, and moved past the earlier disk's runs only if the log named
them. So its count was dropped as soon as it was heard, and never got its witnesses.

**Fix.** The suspicion is removed: such a disk is one whose log nobody can check, and it copies everything again. A replica begins a run after the latest of its member that any count names.

**Tests.** `a_replica_from_before_the_lineage_returns_and_keeps_its_data_unless_its_disk_has_forgotten_votes`, `a_new_disk_is_confirmed_however_many_disks_the_cluster_has_had`.

**Cost.** A staging copy's disk of that age is replaced without the alert of a fork.

**Attacked.** Both cases pass again. By reading, a disk from before the lineage that has forgotten votes is neither supported nor compared, so removing the suspicion lets none be verified with its data. No new fault was played.
