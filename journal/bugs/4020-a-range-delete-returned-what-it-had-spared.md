# 4020: A range delete returned what it had spared

**Fixed.** **Found by** an independent tester (a model), on real processes, with no fault.

**How it showed.** A delete of the prefix `tables/x/` with `with_previous` returned two chunks of the object `tables/x`, which still existed, and not the two keys that it had deleted.

**Cause.** The previous entries were read as the range's first `count` keys. Since version 4 a delete passes over the chunks of an object that stays.

**Fix.** The read leaves out each part that still exists after the delete. It repeats none of the planner's rules.

Callers go on from `next_key` with a plain read, which cannot know what was spared. So a result whose later pages would meet a spared key is marked `expired`. Teaching three libraries and the etcd port to filter would have left other callers wrong.

**Cost.** A lookup for each chunk in the range, and a count of the rest for a result with a next page. A delete with more than 2 MiB of values before a spared chunk returns no previous entries.

**Test.** `a_range_delete_never_returns_the_chunks_that_it_spares`.
