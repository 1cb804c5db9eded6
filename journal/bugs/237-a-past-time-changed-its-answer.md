# 237: A read as of a past time changed its answer

**Found by** an independent tester (a model), on real processes. A write that committed after the read was dated before the time that it had asked for. The script was lost, so the cause is from reading the code, and was shown again only by the test below.

**Cause.** A write is dated when its replica takes it. On a quiet log nothing has moved the time beyond that when it commits, however late.

**Fix.** A linearizable query as of a time that the log has not passed first commits a fresh stamp. Readers share one. A follower has its source do that, and then waits for its copy.
Rollbacks and objects find their times by the same query.

Refusing such a time would refuse "an hour ago" on every quiet cluster. Stamping all the time would keep idle disks busy. Neither was built.

**Cost.** Such a read takes 40 ms and a commit longer, and is `UNAVAILABLE` if nothing commits. No format changes.

One stamp was not always enough, as a later reading of the code showed: the caller's clock may be a little ahead of the replica's. So if the log's time is still up to a second short, the read waits that out and stamps again.
`a_time_from_a_clock_that_is_slightly_ahead_does_not_change_once_it_has_been_read` shows it.

**What is left.** A stale read, a time that is over a second ahead, and a time at which the log's stands still can change their answers.

**Test.** `a_write_that_commits_late_does_not_change_a_time_that_has_been_read`, at a replica and at a follower.

`a_stale_read_as_of_a_past_time_keeps_its_answer` shows what is left, and is expected to fail.

## In release 0.4.0

Fixed by [the redesign](../points-between-requests.md): stale reads wait too, and a time in the future or in a standstill is refused. `a_stale_read_as_of_a_past_time_keeps_its_answer` was an expected failure, and passes. `a_time_in_the_future_is_refused_and_a_subscription_from_it_begins_now` is new.
