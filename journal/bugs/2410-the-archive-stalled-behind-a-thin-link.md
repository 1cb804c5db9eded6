# 2410: The archive stalled for good behind a thin link

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** After a burst of 2 MB over 1.6 Mbit/s, the job asked for the same slots every 4 s, for ever.

**Cause.** Each message, of up to 1 MiB, had 4 s.

**Fix.** Replicas send 32 KiB at a time. For thinner links, and replicas of 0.4.0, the job doubles its patience after each silence, until it has a piece or has caught up. The messages are cut behind the replica's queue, since a queue of four small ones that is polled would have slowed snapshots.

**Cost.** More messages. Their cost was not measured.

**Tests.** `the_log_comes_in_messages_that_a_thin_link_carries_in_time`, and `every_point_that_is_kept_restores_exactly_less_what_was_purged_or_revoked_later` ([the seeds](../archives-in-seeds.md)).
