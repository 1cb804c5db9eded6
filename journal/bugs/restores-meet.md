# An earlier restore that keeps running reaches the positions of a later one (open)

**How it shows.** Two clusters are restored, and both run. The earlier one in time gives out a token that the later one has given out too. Sessions tell them apart, but a bare token does not.

**Why it has no cure.** Each log is dense after its gap and has no last position, so the one that starts lower passes the other's start. Only a limit on a log's length would keep
them apart, and the 53 bits that JSON holds do not have room for both that and a clock. Starting the later one lower would give it tokens that a fenced system refuses.

**Checked again.** A later restore must start above every token of an earlier one, which cannot know of it. So the earlier one needs a last position, fixed when it starts. These ways to give it one were worked through:

| way | why not |
|---|---|
| A range of positions for each stretch of time | A year at 5,000 entries a second takes 37 bits, which leaves 57,000 ranges: one for every 5.5 hours of 36 years. Two restores within one would give out the same tokens at once, where now that takes 200 times the time between them. And each log would end for good. |
| The same in 64 bits | Two restores within 10 s would still collide at once, and JSON's numbers would lose positions. |
| Each restore takes every n-th position | They would not meet, but the earlier one's tokens would still overtake the later one's, so a fence would prefer the wrong holder. Nor would the log be dense. |
| Positions that follow the clock | The same, and at once. |

**Test.** `an_earlier_restore_that_runs_on_never_reaches_the_tokens_of_a_later_one`, which was expected to fail.

**Later.** Locks got a fence, which begins with the time of the restore, and the test now compares those. The bare numbers still meet.
