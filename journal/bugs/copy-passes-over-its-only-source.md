# A copy passed over its only source for ever

**How it showed.** Seed 91026673 with `--shape star`, at `e5b60d3`. Two leaves copied for 100 s and got nothing, although the centre was current and answered. It had just copied the state itself.

**Cause.** A catch-up first asks only for the rows that have changed. A source that has forgotten those says so, and is then asked for all its rows, unless another peer still owes the page: then it went to the back of the line.
While the first in line is slow to fail, a source is asked as soon as it comes near the front, so it always answered while another still owed the page, and never became the first. Any peers that drop requests in silence can cause that.

**Fix.** The catch-up remembers that answer. Once another request has failed, it asks for all the rows.

**Test.** `a_source_that_has_forgotten_the_changes_is_copied_although_others_are_slow_to_fail` did not end before. The seed passes with this fix alone, and has the same history up to that copy.

**Cost.** If any peer fails once after another has said that, all rows are fetched where the changes might have done.

**Attacked.** It broke in a unit test. The fix first waited until no peer owed the page. Two peers that answer the empty requests, and let those for rows time out, can take turns so that one always does.
One failure is now enough. `a_source_that_has_forgotten_the_changes_is_copied_although_others_take_turns_at_failing` did not end before. By reading, rows of two passes never mix, since the replies that were still owed are dropped.

**Attacked again,** and it broke in a unit test. Two sources that have both forgotten, and are slow to say so, can take turns too, and that answer did not count as a failure. Any second reply without the page is now enough.
`sources_that_take_turns_at_saying_that_they_have_forgotten_the_changes_are_copied` did not end before. We also drew 2,000 mixes of one to six sources that had forgotten, were slow, or failed some requests or all, with real rows in several pages.
Every copy had the right rows, keys and log, before this fix and after. The longest took 37,000 round trips before, and under 5,000 after. No real processes were run.

**Attacked** a third time, and nothing broke. The new test fails with the old rule. The transfers' unit tests, and the 14 tests of catch-up, lag and repair on real processes, pass. By reading, the only case that changed
is a second "forgotten" while a page is owed. It takes the way that was there before, and since all rows are then asked for, it cannot repeat within that pass. A slow third peer that had the changes is no longer waited for.
