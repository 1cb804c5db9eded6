# 2208: A follower of other prefixes hid that the log was trimmed

**Fixed.**

**Found by** an independent tester (a model).

**How it showed.** A mirror that was trimmed past ended with `INVALID`, and took no snapshot.

**Cause.** After a replica's `TRIMMED` the subscription asked the follower, and returned that last refusal.

**Fix.** It remembers the `TRIMMED` with the longest log, and returns that.

**Cost.** None.

**Test.** `a_mirror_that_is_trimmed_past_takes_a_snapshot_beside_followers_that_cannot_help` in all three languages, and
`a_follower_of_other_prefixes_does_not_hide_that_the_log_is_trimmed`.
