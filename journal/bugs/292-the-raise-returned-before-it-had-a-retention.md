# 292: The raise to version 4 returned before the cluster had a retention

**Found by** a tester (a model), by reading, and then in four runs of four on real processes.

**How it showed.** One member had `retained_bytes` of 5 GB, and the others 2 MB. A script ran `raise-version 4`, and at once restarted the first member with the others' line. The manual says that the line
has no effect by then. The cluster took 2 MB for good, with no warning.

**Cause.** Each member [offers its line](../cluster-retention.md) up to 250 ms *after* it has applied the raise, and the command answered when the raise was applied. A member that was replaced in that time had the same effect.

**Fix.** The command waits until every offer is in the log. After 10 s it fails, says that the version is raised but the retention is not chosen, and can be repeated.
Putting the value into the raise itself would need the members' lines in version 3's reports, which release 0.3.0 must read.

**Test.** `a_line_that_is_lowered_right_after_the_raise_trims_nothing`.
