# 4021: A rollback published an object without its chunks

**Fixed,** except for what [the known issues](../../README.md#known-issues) list. **Found by** an independent tester (a model), on real processes, with no fault.

**How it showed.** A plain delete of an object's key left its chunks. After a dry run, someone removed them. `rollback KEY --seen S` then put back the manifest alone, and exited with 0.

**Cause.** The plan counted on the chunks as they were seen, but the checks for later writes covered only the named keys.

**Fix.** All three checks take a part for its object: the replica's look at its index, the command's look at the log, and from cluster version 5 the guard. `ObjectPart::objects_cut_by` says which keys' parts lie beyond a range. They are beginnings of the range's end, so it needs no read.

**Cost.** An upload under way now fails a rollback of its key, as it did one of its prefix.

**At version 4** the guard cannot change, but the plan can. It ends with a nested transaction that compares the chunks, and puts an absent key with `keep_lease` if one is gone, which fails the whole. Release 0.4.0 applies that alike.
A plan has room for 1,000 comparisons. Chunks are swept from the first on, so this misses only a later chunk that is deleted by itself at that moment, or a plan that is full already.

**Tests.** `a_rollback_fails_if_the_chunks_that_it_counts_on_have_gone_since_they_were_seen`, `from_version_5_a_plan_is_void_after_a_delete_of_a_chunk_of_its_object`.

The second test also asserts that the guard of version 4 lets the plan through, and `at_version_4_a_plan_that_requires_its_chunks_fails_once_one_is_gone` that the comparisons do not.
