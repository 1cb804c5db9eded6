# 2511: A flood of rollbacks stalled a follower's other services

**Fixed.** Found by an independent tester (a model), on release 0.4.0.

**How it showed.** One service sent thousands of rollbacks through a follower. Another's puts and linearizable gets there waited for 2 to 6 s, and at the replica for 0.16 s.

**Cause.** A follower shares its source among its services by bytes, and a rollback has a few. At the replica each takes two barriers, two commands and a plan, in the follower's one queue.

**Fix.** A rollback counts for 32 KiB in its service's window. So a service has eight at the source, and as many more as were lately answered. Queuing by author at the replica was not tried: only the follower is authenticated, so it could gain shares by making authors up.

**Cost.** Over a long link, a service's burst of rollbacks through one follower goes about 10 to 20 at a time, and what waits for 10 s gets `BUSY`.

**Test.** `a_service_has_only_a_few_rollbacks_at_the_source_until_some_are_answered`. In the tester's script the longest wait is now 0.11 s.
