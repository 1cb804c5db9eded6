# 2307: A watch at a proxy silently missed events

**Fixed.** Found by an independent tester (a model).

**How it showed.** A watch that was added to a stream lacked the event of its first revision. The stream's older watch was
catching up at a follower that had just taken a snapshot.

**Cause.** That follower passes on pages without a revision. The cursor moved while its group's revision stood still, so the group
admitted a watch whose events the cursor had left out. The merging of a replay into the live group had the same flaw.

**Fix.** A cursor also reports the latest revision that it *can* be at, which is the proxy's own while no page has told. Joining
and merging go by that. The test then showed that one late heartbeat made the follower say `TRIMMED`, which canceled the older
watch. It now says `UNAVAILABLE` until it has been stale for 5 s.

**Cost.** Such a watch replays by itself, and may be told that its revision is compacted, as it would be at that follower.

**Test.** `a_watch_that_joins_a_stream_while_that_catches_up_at_a_new_follower_misses_nothing`.
