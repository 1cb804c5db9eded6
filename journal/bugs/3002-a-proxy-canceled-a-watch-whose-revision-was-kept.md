# 3002: A proxy canceled a watch whose revision was kept

**Fixed.** Found by an independent tester (a model).

**How it showed.** One watch from a trimmed revision had the stream's other watches from the past canceled too, with the present
revision as `compact_revision`.

**Cause.** The proxy turned any `TRIMMED` into "compacted at the present revision".

**Fix.** It asks the source for the revision at the first position that is kept. If the source does not know, only the oldest
watches are canceled, and the others try again.

**Cost.** One round trip before the cancellation.

**Test.** `only_the_watch_whose_revision_is_gone_is_canceled_and_it_is_told_the_first_that_is_kept`.
