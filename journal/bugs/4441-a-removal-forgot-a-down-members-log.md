# 4441: After a restart, a removal forgot a down member's log

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** Two replicas held 130 MB of log, and a small disk 65. One of the two was down. After a restart of the other, its removal needed no `--lost`, and a second removal lost the older half.

**Cause.** The peers' reports are only in memory, so the check took the small disk's log for what a majority holds.

**Fix.** A voter that has not reported counts as holding the longest log that is reported.

**Cost.** If that voter's disk was in fact small too, its removal now needs `--lost`.

**Test.** `a_voter_that_was_down_when_the_replica_started_counts_as_holding_the_log`.
