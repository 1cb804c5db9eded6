# 2309: A new follower gave a wrong position for a time

**Fixed.** Found by an independent tester (a model).

**How it showed.** A follower that had begun with a snapshot answered a query without keys, at an earlier time, with too early a
position.

**Cause.** A search by time is checked against the floor of the query's keys, and no keys have the floor 0. A replica that has
trimmed its log had the same flaw. A follower of prefixes whose source was silent also gave its own, too early, position.

**Fix.** No keys stand for all keys. The follower then asks its source, and a follower of prefixes refuses if that is silent.

**Cost.** A query without keys at a time that is trimmed gets `TRIMMED`. Name a stream's keys to read its past.

**Test.** `the_position_of_a_time_is_a_replicas_at_a_proxy_and_at_a_follower_that_began_with_a_snapshot`.
