# 2100: A proxy that was cut off sent no heartbeat

**Fixed.** Found by an independent tester (a model).

**How it showed.** A subscriber that was catching up heard nothing for 10 s after the source fell silent, and was then ended.

**Cause.** The wait for its own subscription had no deadline for a heartbeat. For etcd's watches the same wait held up the
stream's other watches and its requests.

**Fix.** A task does the waiting, and the subscriber looks for its result until a heartbeat is due. In the middle of one request
no heartbeat is possible, so there it ends at once with `UNAVAILABLE`.

**Cost.** None.

**Test.** `a_snapshot_and_a_catch_up_have_heartbeats_while_the_source_is_away_and_then_go_on`.
