# 418: Two seconds of failed reads stopped the cluster for good

**Found by** an independent tester (a model), who was asked to break the fix of [414](414-unreadable-sector.md). That fix had caused it, so no release had it.

**How it showed.** Reads gave `EIO` for 2 s at all three replicas, and all set their stores aside. If every file failed at two of three, both also gave up their sound WALs, within 0.3 s. No restart helped. 0.2.0 merely exits, and serves again.

**Cause.** The second read, which was to tell decay from an outage, followed the first with no wait.

**Fix.** A file counts as damaged once it has stayed unreadable for 10 s, and the volume can still write, sync and read a new file. If the volume cannot, the process exits and keeps everything, as in 0.2.0. Replicas and followers share that rule.

**Rejected.** Taking a store back once it can be read again would cover any outage. But its successor shares its files, and a WAL cannot come back at all once the replica has announced another disk.

**Cost.** Such a repair begins 10 s later, and the replica is away meanwhile.

**What is left.** Old files that are unreadable for over 10 s at a majority, on volumes that work otherwise, count as damage at a majority. That is outside the fault model. The files stay in `*.damaged/`.

**Tests.** `reads_that_fail_for_a_second_cost_no_file` fails with a wait of 0. `files_that_stay_unreadable_are_repaired` also gives the WAL's half of 414 the test that it lacked.
