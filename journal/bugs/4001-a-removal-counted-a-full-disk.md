# 4001: A removal counted a voter whose disk was full

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** One of three disks was full. Another member was removed with no warning, and every put then got `DISK_FULL`.

**Cause.** A full replica still syncs its WAL, and the check did not read the reports of space.

**Fix.** The removal is refused if the voters that stay and are heard have no majority with space, unless writes are refused already.

**Cost.** The operator must free that disk, or replace its member first.

**Test.** `no_voter_is_removed_while_the_rest_would_need_a_full_disk`

**The first fix missed the tester's own case** (4203, found by another independent tester). It read which disks are *low*, but the reserve shrinks with the store, so a full disk under a small store never is. The first form of the test had shown just that, and its author changed the set-up instead of asking why. A disk now counts as full with under 8 MiB to spare, and the test uses a really full one again. `quota show` still does not name such a disk.
