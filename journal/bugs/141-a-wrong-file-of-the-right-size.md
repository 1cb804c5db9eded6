# 141: A wrong file of the right size was believed, and its gap spread

**Found by** an independent tester (a model), on the store and damage, on real processes.

**How it showed.** One `log-N` of a stopped replica was replaced by an older segment of the same size, which is common with values of one size. The replica started, and its scrub found nothing.
Its log skipped those entries without an error. A peer that caught up from it, and a new follower, then lacked an acknowledged key, in files that were all valid.

**Cause.** A checksum holds wherever its block lies. Nothing tied a file's contents to its name in the manifest. A segment was checked only against its own seek points.

| option | why or why not |
|---|---|
| **Check the seek points against the manifest's positions** | Chosen. It needs no new format, but covers only segments, and not another cluster's. |
| A digest of each whole file | Only the scrub could check it, so a start would serve from the wrong file until then. Rejected on paper. |
| An identity inside each file | It changes every file's format. Rejected on paper. |
| Samples of 8 times 4 KiB in the manifest | Built first. It broke the test that bounds what a start reads. |
| **Samples of 8 times 16 bytes** | Chosen too. The first sample has the checksum of the first block, and so stands for all of that. |

A file whose samples differ is read whole, and is refused only if all its blocks are sound. So a flipped bit is still found by its reader, as before.

**Cost.** From cluster version 3 on, about 7 bytes of manifest for each file, and eight small reads for each file at a start and when a checkpoint has changed it. An append pays nothing.

**Limits.** Before version 3 an index file has no such check. Two files that agree in their size, their first block and all samples are still not told apart. We did not manage to name an ordinary way to such a pair, and did not try to build one.

**Tests.** `a_file_of_the_right_size_with_other_contents_is_found_at_the_start_and_mended` failed before. `an_older_segment_of_the_right_size_is_found` was written after the fix.

**A regression.** An independent tester (a model) then attacked the fix on real processes. A fingerprint was remembered by the file's length. After a checkpoint that was refused for space, the retry wrote other rows of the same length, and the next start refused a sound store.
Each write now forgets it: `a_file_that_is_written_again_to_the_same_length_gets_a_new_fingerprint`.
