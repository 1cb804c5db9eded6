# 415: Purges used up the file descriptors

**Found by** an independent tester (a model), on real processes of 0.2.0.

**How it showed.** On a quiet log, a key that was purged again and again stopped all replicas at once, and a restart did not help.

**Cause.** A purge seals the open segment, however small. Each segment stays open until retention trims it.

**Fix.** Maintenance joins neighbours in the log that are under an eighth of a segment, by the rule that it had for compacted ones.
That also covers the segments that transfers seal, and those that 0.2.0 has left. Not sealing would have cured only purges.

**Cost.** Such entries are copied a logarithmic number of times. A log of 2 GB can still have about 500 segments.

**Test.** `purges_on_a_quiet_log_leave_few_segments_and_all_its_entries` failed before.
