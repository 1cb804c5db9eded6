# 1030: A trim of several segments looked up every entry, and applying stood still

- **Found by** a profile of `cargo xtask scale keys`, while it overwrote 15 million keys. For all of the profile's 5 s, one replica applied nothing, and its maintenance searched the index.
  Answers came from the other replicas, so no latency showed it.
- **Cause.** A log that is far too long is trimmed by up to 16 segments at once, as of one compaction point. Each segment copied the bitmaps of live entries only when its turn came. By then checkpoints
  had moved them past that point, so they could not answer, and the index had to. Applying waits for a log that is too long.
- **Fix.** One copy for all the segments, at the start. In one run each, a restart of all replicas just after that load took 1.1 s, where it had taken 16.
- **Test.** `a_trim_of_several_segments_reads_no_superseded_entry_though_the_compaction_point_moves_meanwhile`. Its first form failed with the fix too. There one request superseded more than
  the whole history may hold, and the bitmaps then never settle. That costs only lookups, and takes values of an eighth of the retention.
