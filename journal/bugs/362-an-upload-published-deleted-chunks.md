# 362: An upload published an object whose chunks a range delete had taken

**Fixed.** **Found by** a tester (a model), on real processes. It is a sibling of [150](150-a-rollback-broke-an-object.md).

**How it showed.** During an upload of `o/x`, `DELETE /v1/range?prefix=o/&limit=2` ran. The upload answered 200, and every read of the object failed with "the object's chunks do not match its manifest".
Deletes in steps use such a limit by themselves.

**Cause.** An upload relied on its marker to show that its chunks were there. The marker sorts after the chunks, so a limit can end a delete between them. The fix of 150 spares only published chunks.

| option | verdict |
|---|---|
| Range deletes spare the chunks of an upload under way | A delete in steps would then take the marker and leave those chunks for good. |
| A delete that takes a chunk also takes the marker | It would delete beyond its range or its limit, and `last_key` would skip keys. |
| Count the chunks when they are sealed | It leaves the commit between the seal and the publication. |
| Compare every chunk in the publication | An object has up to 2,048 chunks, and a transaction 1,000 comparisons. |
| **Compare the first chunk in the publication** | Chosen, and the only one built. A delete goes in the order of the keys, so it takes that chunk first. |

All attempts of an upload must make the same request, and release 0.3.0 makes it without that comparison. So the comparison begins with cluster version 4, and an attempt whose ID is taken asks for the outcome of the other form.

**A range that begins within an upload's chunks** left the first chunk, and so still damaged the object. From cluster version 5 such a delete spares an upload's chunks while its first chunk and its marker exist. A delete in steps has taken the first chunk by then, so it goes on.
Refusing such a bound would have broken those steps, and widening it would delete beyond the range. It costs two lookups. The test is `a_range_delete_that_begins_within_an_upload_leaves_it_whole`. A put or a delete that names one chunk still damages the object, and readers get an error.

**A window, by reading.** Under an overload a later chunk could commit before the first, and a delete between them would go unseen. So the first chunk is now written before the others are sent. That costs an object of several chunks one more commit. It was not reproduced, and has no test.

**Tests.** `an_upload_fails_if_one_step_of_a_range_delete_has_taken_its_chunks_and_left_its_marker`. `an_upload_that_the_last_release_published_gets_its_first_answer_after_the_raise` guards the retry across the upgrade.
