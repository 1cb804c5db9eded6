# 122: A replica that restarted beside wrong clocks took their time

**Found by** an independent tester (a model), on real processes. A stream was emptied although only a minority of the clocks was ahead. The script was lost, so the cause is from reading the code, and was shown again only by the test below.

**Cause.** The median was of the clocks heard so far, once those were a majority. Two wrong clocks of five are most of the first three. The last report of a stopped peer also counted for ever.

**Fix.** The median is of all voters. One that has been silent for 2 s counts with the last median found here, or else with one that a peer has found, which reports already carried.
If there is neither and the clocks disagree, the replica waits a second for more, and then takes the earliest clock that is not behind the log.

Waiting until a majority agrees would stop a bare majority for one wrong clock. Always taking the earliest would let one host that boots in 1970 stop the log's time. Neither was built.

**Cost.** That second. No format changes, so it works at every cluster version.

**What is left.** Replicas that have all just started, hear only each other for a second, and are all ahead alike still confirm each other. [No stream ages by that](109-clock-ahead-emptied-a-stream.md).

**Tests.** `a_replica_that_restarts_beside_a_minority_of_wrong_clocks_keeps_the_time`, `a_bare_majority_that_starts_takes_the_earliest_clock_that_is_not_behind_the_log`, `the_wrong_clock_of_a_replica_that_has_stopped_confirms_no_other`.
`two_wrong_clocks_that_start_and_hear_nobody_else_do_not_move_the_time` is expected to fail.
