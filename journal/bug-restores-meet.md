# An earlier restore that keeps running reaches the positions of a later one (open)

**How it shows.** Two clusters are restored, and both run. The earlier one in time gives out a token that the later one has given out too. Sessions tell them apart, but a bare token does not.

**Why it has no cure.** Each log is dense after its gap and has no last position, so the one that starts lower passes the other's start. Only a limit on a log's length would keep
them apart, and the 53 bits that JSON holds do not have room for both that and a clock. Starting the later one lower would give it tokens that a fenced system refuses.

**Test.** `an_earlier_restore_that_runs_on_never_reaches_the_tokens_of_a_later_one`, which is expected to fail.
