# 722: A cut-off follower refused a stale tail or read of a prefix

**Found by** an independent tester (a model), on real processes, while trying to break the fix of [112](112-follower-skipped-a-streams-entries.md).

**How it showed.** A follower that began with a snapshot lost its sources. `tail --stale --prefix`, `read --stale --prefix` and the same read over HTTP got `UNAVAILABLE`. Release 0.2.0 answered all three.

**Cause.** Since 112, such a follower refuses a read of a prefix from the oldest entry. `tail` began with that read, although it wants the newest entries.

**Fix, for `tail` alone.** With `--stale`, it reads from position 1, and at a follower looks back as far as the position that `TRIMMED` names. Its check of a bookmark no longer reads from the oldest entry either.

**Cost.** Up to two more reads of one entry for each `tail --stale --prefix`.

**Still open.** The read from the oldest entry is still refused. A follower's copy does not say which prefixes are streams, so answering from its own log would skip a stream's entries in silence again. A cure needs the source to send its streams' prefixes, and the follower to store them. That was not tried.

**Tests.** `a_cut_off_follower_shows_the_tail_of_its_own_log` failed before the fix. `a_cut_off_follower_serves_a_stale_read_of_a_plain_prefix_from_its_oldest_entry` is expected to fail.
