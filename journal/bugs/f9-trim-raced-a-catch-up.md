# F9: A trim that raced a catch-up made a sound store report damage

**How it showed.** In a unit test, a read failed with "its segments do not cover every position".

**Cause.** A catch-up from nothing keeps the store's log, and replaces its thinned segments. A trim that had begun before it still found its input, and added a thinned segment that overlapped the new ones.

**Fix.** The trim looks again, when it commits, whether its positions are covered. The other jobs' inputs do not outlive such a catch-up, so they already committed nothing.

**Test.** `a_trim_that_is_overtaken_by_a_catch_up_from_nothing_leaves_a_sound_store`.

**Cost.** None.

**Attacked.** By reading only: each job of upkeep was set against a catch-up from nothing, an ordinary one, and one whose tail takes the place of staged segments. Each finds its inputs gone,
or its positions covered, when it commits. Nothing was found.
