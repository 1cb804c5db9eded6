# 703: Reads that had ended made an open listing expire

**Found by** an independent tester (a model), on real processes of 0.2.0.

**How it showed.** After 80 counts, the only open listing got `PAGE_EXPIRED` within seconds.

**Cause.** The 64 snapshots went to the positions with the most pages. Counts and scans never said that they had ended. A range that
did say so still tied with a listing of one page, and reset any other reader at its position.

**Fix.** Every page says whether it leaves more, and an open reader outranks any that has ended. Readers at one position are told
apart by their kind and the end of their range.

**What is left.** A read with a limit that leaves keys out counts as an open listing for 30 s, since nothing says that its caller
wants no more.

**Cost.** A checksum of one key for each page.

**Test.** `reads_that_have_ended_take_no_snapshot_from_an_open_listing` failed before.
