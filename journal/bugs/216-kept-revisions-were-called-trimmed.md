# 216: Revisions that were kept were called trimmed

**Found by** an independent tester (a model), on real processes of 0.2.0.

**How it showed.** A quiet stream could be read by position, but not at the same revision. A follower of quiet prefixes refused
every watch from a revision after its snapshot. A rejoined replica without keys called the current revision compacted.

**Cause.** The search ended at the last entry that was kept, which lay before the keys' floor.

**Fix.** Two things move the answer on.

- If no delete has been forgotten since that entry, the keys have no entry between it and their floor, since each key's last one
  would have been kept. This needs no record, so it also serves the streams of 0.2.0.
- Otherwise a recorded revision decides: that of the head, of a stream's floor, of a follower's snapshot, or of its recent heads.

**Cost.** A stream that begins at cluster version 3 has its floor's revision in its row. A follower's manifest has one more field,
which 0.2.0 ignores.

**What is left.** A stream that began at cluster version 2 has no such record. Once the store has forgotten deletes, the revisions
between its floor and the next entry that is kept can still be refused, but for the last. A follower does not know the time of its
snapshot, and asks its source for a time that is near it. etcd's watches read all keys, so a stream does not lengthen their reach.

**Tests.** `every_revision_of_a_quiet_stream_can_be_read_and_watched_after_the_log_is_trimmed` and
`a_follower_of_a_quiet_prefix_finds_every_revision_since_its_snapshot` failed before.
`the_latest_revisions_are_found_after_a_catch_up_that_brought_no_entry_of_theirs` has the rejoined replica.

## Streams of cluster version 2

**Fix.** The search needs only a revision that is no earlier than the floor's. So the raise to version 3 gives each stream one: the last of its oldest page, or the log's if it has no entry. The next move of the floor makes that exact.

**What is left.** Until then, revisions from before the raise can still be refused between the floor and the next entry. Nothing recorded them, and the entries that would tell are gone.

**Tests.** `a_stream_of_version_2_has_every_revision_since_the_raise` failed before. `a_stream_of_version_2_has_every_revision_since_its_floor` is expected to fail.

## In release 0.4.0

The refusal for a stream of version 2 stays, as a limit in `docs/history.md`. Its message now says that `read` gives the entries by position, for queries and for watches. The Rust library drops that text, so the command line says it in its hint. `a_stream_of_version_2_has_every_revision_since_the_raise_and_names_read_for_earlier_ones` replaces the expected failure.
