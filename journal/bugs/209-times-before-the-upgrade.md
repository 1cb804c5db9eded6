# 209: A time before the upgrade from 0.1.0 gave newer values

**Found by** an independent tester (a model), on real processes of 0.2.0.

**How it showed.** Every time before the upgrade stood for the upgrade itself. A read gave newer values, `from_time` skipped
entries, and a rollback wrote the wrong values.

**Cause.** Entries of 0.1.0 have no time, and the search took that for 1970.

**Fix.** If the last entry that seems early enough has no time, the answer is `TRIMMED`, with a message that says why and the first
position that has one. The exceptions are a time that is not before the log's latest timestamp, and one that a stream can place.

**Cost.** A time between the upgrade and the first entry after it is refused too, since nothing records the upgrade's own. So is
`from_time=1` as a way to read a log that still has such entries.

**Test.** `a_time_among_entries_that_have_none_is_refused` failed before. The model in `storage/tests/store/history.rs` began its
times at 0, which means "none", and now begins them at 1.

`a_time_among_the_entries_of_0_1_0_is_refused_after_a_migration` shows the same on real folders of 0.1.0.
