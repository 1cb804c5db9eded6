# 144: A store that was a mount point was never repaired, and one behind a link kept purged values

**Found by** an independent tester (a model), on the store and damage, on real processes.

**How it showed.** After a flipped bit, a replica whose `store/` was a mount point exited at every start with "Device or resource busy".
If `store/` was a link, the repair deleted only the link. The old store stayed on its volume, out of reach of any later purge.

**Cause.** A part was set aside by renaming its folder.

**Fix.** A mount point's files move into a folder inside it, newest first, and the data folder gets a link to that. Deleting a damaged part now removes our files behind a link too.

**What failed.** At first a link was treated like a mount point, so that its replacement stayed on its volume. But if that volume is dead, the repair then never ends, where release 0.2.0 recovered. An existing test showed that.
So a link's replacement is still a plain folder, and the log says so.

**Cost.** None.

**Tests.** `a_store_that_is_a_link_is_repaired_and_leaves_no_old_copy` and `a_store_that_is_a_mount_point_is_repaired`. Both fail against the binary of `72d7735d`.

**A regression.** An independent tester (a model) then attacked the fix on real processes. If the operator linked the new part back to the same place, the end of the repair deleted the live files through the old link.
Such a link is now only removed: `a_link_to_where_the_replacement_now_lies_takes_no_file_along`.
