# 3000: `vouch` took a copy that was cut off for a whole one

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** A folder was copied in two passes, and the second was cut off after the top-level files. `vouch` called the move clean, and acknowledged writes were gone.

**Cause.** `retire` left an empty file, which stood for "this has all that the source had", and which arrives before `store/` and `wal/`.

**Fix.** The mark has the WAL's first and last records and the store's slot, and `vouch` refuses a folder with less. Checksums of all files were rejected: a refused `vouch` has recovered the folder, which changes its files, and hashing a large store would lengthen the outage.

**Cost.** `retire` opens the WAL and the store. A mark of release 0.4.0 shows nothing, so such a folder must be retired again on its old host. A file of the right length and wrong content is left to the store's own checksums.

**Test.** `the_mark_of_retire_vouches_only_for_a_copy_that_has_both_parts_whole`
