# 703: Reads that had ended made an open listing expire

**Found by** an independent tester (a model), on real processes of 0.2.0.

**How it showed.** After 80 counts, the only open listing got `PAGE_EXPIRED` within seconds.

**Cause.** The 64 snapshots went to the positions with the most pages. Counts and scans never said that they had ended. A range that
did say so still tied with a listing of one page, and reset any other reader at its position.

**Fix.** Every page says whether it leaves more, and an open reader outranks any that has ended. Readers at one position are told
apart by their kind and the end of their range.

**A second fix.** A read with a limit that leaves keys out counts as an open listing for 30 s, since nothing says that its caller
wants no more. It tied with a true listing of one page. Ranges now rank by how much they have read, and not by their pages. One that has
read as much as a listing cannot be told from one, and counts among the 64.

**Cost.** A checksum of one key for each page.

**Test.** `reads_that_have_ended_take_no_snapshot_from_an_open_listing` failed before.
`reads_that_stop_at_a_small_limit_take_no_snapshot_from_a_listing` is for the second fix.
