# 225: The retry of a published upload was told "not written"

**Found by** an independent tester (a model). The retry got `LEASE_GONE` once its lease had ended, and `QUOTA_EXCEEDED` once the quota was full.
Otherwise it made another writer's upload fail.

**The cause.** Each attempt wrote a new marker, under the guards, before it looked at the ID.

**The fix** and its cost are [101's](101-an-object-went-back.md). A retry's claim is a duplicate, which the log answers without judging it. Failures
are repeated too. A repeated `QUOTA_EXCEEDED` has a general message, since the log does not keep which quota a chunk met.

**Tests.** `a_retry_gets_the_first_outcome_whatever_has_become_of_its_guards_and_its_quota`, and for the other writer,
`a_late_attempt_gets_the_first_answer_at_any_node_and_disturbs_nothing`. Both fail against the binary of release 0.2.0.
