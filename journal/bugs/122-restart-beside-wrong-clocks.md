# 122: A replica that restarted beside wrong clocks took their time

**Found by** an independent tester (a model), on real processes. A stream was emptied although only a minority of the clocks was ahead. The script was lost, so the cause is from reading the code, and was shown again only by the test below.

**Cause.** The median was of the clocks heard so far, once those were a majority. Two wrong clocks of five are most of the first three. The last report of a stopped peer also counted for ever.

**Fix.** The median is of all voters. One that has been silent for 2 s counts with the last median found here, or else with one that a peer has found, which reports already carried.
If there is neither and the clocks disagree, the replica waits a second for more, and then takes the earliest clock that is not behind the log.

Waiting until a majority agrees would stop a bare majority for one wrong clock. Always taking the earliest would let one host that boots in 1970 stop the log's time. Neither was built.

**Cost.** That second. No format changes, so it works at every cluster version.

**The second fix.** After that second, two replicas of five that heard only each other took the earlier of their own clocks, although they were no majority. Now `Clocks::checked` gives no time until a majority's clocks have been heard, here or at a peer.

| what a command does meanwhile | verdict |
|---|---|
| It always keeps the log's time | Rejected on paper. The first append after a stop of an hour, taken by the first two replicas to start, would be dated an hour early. A read as of a time within the stop would then show it. |
| It waits until the replica votes, and then keeps the log's time | Built first, so that progress would not rest on the clocks' reports. Seed 6026 then dated an entry 143 ms before its replica took it, where 20 ms are promised. It had two voters, one with a wrong clock, so they never find a median to remember. The seed was not replayed with only this rule removed. |
| **It always waits** | Chosen. That is free where no majority is connected. Where one is, reports go with each status, and a chain hears them through its tunnels. |

**The limit.** If most clocks are wrong alike, the time jumps ([109](109-clock-ahead-emptied-a-stream.md)): `clocks_that_are_wrong_alike_move_the_time_if_they_are_a_majority`. The clock of a member that is still joining counts like a voter's.

**Tests.** `a_replica_that_restarts_beside_a_minority_of_wrong_clocks_keeps_the_time`, `a_bare_majority_that_starts_takes_the_earliest_clock_that_is_not_behind_the_log`, `the_wrong_clock_of_a_replica_that_has_stopped_confirms_no_other`.
`two_wrong_clocks_that_start_and_hear_nobody_else_do_not_move_the_time` was an expected failure until the second fix.
