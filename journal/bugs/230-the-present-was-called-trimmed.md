# 230: A read of the present was told `TRIMMED`

**Found by** an independent tester (a model), on real processes of 0.2.0. Another saw it with slow disks, with `History`, and at followers.

**How it showed.** A stale query that named no position failed if a catch-up ended while it ran.

**Cause.** A read fixes the head, and then reads as of it in steps. A catch-up, a follower's snapshot, or enough overwrites give that
position up.

**Fix.** `service/present.rs` starts again at the new head, and from then on holds its position as a listing does. Queries, a key's
history and a listing's first page use it. After four attempts the error is `UNAVAILABLE`, which sends a client elsewhere.

Holding the position from the first attempt was rejected: every read would pay for it, and a catch-up ends a hold too.

**Cost.** Such a read is made up to four times.

**Tests.** `a_read_of_the_present_outlasts_a_catch_up` failed before.
`a_read_ends_although_each_attempt_takes_longer_than_old_values_are_kept` stands for the slow disk. No test has a follower, which runs
the same code.
