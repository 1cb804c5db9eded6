# 722: A cut-off follower refused a stale tail or read of a prefix

**Found by** an independent tester (a model), on real processes, while trying to break the fix of [112](112-follower-skipped-a-streams-entries.md).

**How it showed.** A follower that began with a snapshot lost its sources. `tail --stale --prefix`, `read --stale --prefix` and the same read over HTTP got `UNAVAILABLE`. Release 0.2.0 answered all three.

**Cause.** Since 112, such a follower refuses a read of a prefix from the oldest entry. `tail` began with that read, although it wants the newest entries.

**Fix, for `tail` alone.** With `--stale`, it reads from position 1, and at a follower looks back as far as the position that `TRIMMED` names. Its check of a bookmark no longer reads from the oldest entry either.

**Cost.** Up to two more reads of one entry for each `tail --stale --prefix`.

**The read from the oldest entry** was fixed later. A follower's copy does not say which prefixes are streams, so answering from its own log would skip a stream's entries in silence again. It now asks its source for the streams
once its log begins after position 1, and keeps them in the file `known-streams`. A stream has only entries from after it was set, so the answer holds until the log is trimmed past the position of the question. It asks again halfway there.
The list leaves out a stream that is wider than the follower's rights, so one read of each kept prefix looks for that. Sending the streams in the feed was rejected, since a source of 0.2.0 would send none.

That costs two calls for each kept prefix, about twice for each `retained_bytes` and more often just after a snapshot. A follower that is cut off within a quarter of a second and a few round trips of its snapshot still refuses. So does one whose prefix is a stream, as 112 requires.

**Tests.** `a_cut_off_follower_shows_the_tail_of_its_own_log` failed before the fix. `a_cut_off_follower_serves_a_stale_read_of_a_plain_prefix_from_its_oldest_entry` was an expected failure until the second fix, and now also restarts the follower.
