# A follower that starts with half of its sources forwards only once it has caught up (open)

This is left of [the slow feed that stopped appends](slow-feed-stopped-appends.md).

**How it shows.** A follower starts far behind, and reaches one of its two sources. Appends through it get `UNAVAILABLE` until its copy has caught up. No answer is wrong.

**Cause.** It binds itself to a log ahead of its copy only if more than half of its sources have that log. One source alone could be a copy of the cluster.

**Test.** `a_follower_that_reaches_one_of_two_sources_forwards_before_it_has_caught_up` is expected to fail.

**What failed.** Believing one source while no epoch had begun since the follower's own position. That lost an append, and [was undone](slow-feed-stopped-appends.md).
