# 223: A read by time skipped a gap that was filled during its search

**Found by** an independent tester (a model), on real processes of 0.2.0.

**How it showed.** At a replica whose backfill ended during the search, `from_time` began after the whole gap, with no error.
Less often it began too early.

**Cause.** The search saw only each key's latest entry in the hole. It then asked the files anew whether the log was whole there,
and by then it was. The read itself, and the choice of a stream's record, each took yet another look.

**Fix.** A position counts as searched only if the log held it both before and after the search. The search returns a `Moment`,
which says whether it is exact, so that no caller looks again. A time in a hole gets the error of any read there, and the libraries
ask another replica. Revisions use the same search.

Pinning one set of files was considered. The newest entries are in memory and in none of them, so it needed a second way to read.

**Cost.** None that we expect. It was not measured.

**Test.** `a_search_that_a_backfill_overtakes_does_not_take_the_hole_for_empty` ends the backfill within a read of the disk. It fails if
the search consults only the later files.
