# 611: Reads with a limit can take their replica past the bound on disk use

**Found by** an independent tester (a model), on real processes, while trying to break a fix of [712](712-a-listing-fails-after-a-failover.md).

**How it shows.** One range with a limit of 1 went to a replica each second, while 8 MB of keys were overwritten each second. Its folder reached 344 MB, and 332 in another run, where the bound is 287.

**Cause.** Each such read counts as a listing, and may let the store grow by half. That counts from a size which includes what earlier ones keep. 712's fix bounds that only for a peer's listings.

| option | verdict |
|---|---|
| Bound only reads that are still at their first page | A client that reads two pages and stops would do the same harm. Rejected on paper. |
| Bound every reader | A crowd of subscribers' snapshots and peers' catch-ups would lose their positions sooner, and those are not abandoned as a habit. Rejected on paper. |
| **Give a node's own ranges the bound that its peers' have** | Chosen. It removes a distinction. |

**Cost.** While abandoned reads hold a store at one and a half times its size, only the four listings that rank highest keep their positions. Listings beyond their first page rank above such reads.

**Test.** `reads_that_stop_at_their_limit_keep_no_more_than_four_copies_of_the_state` reached 29.6 copies without the fix, and stays under 7 with it, for one page and for two. We did not repeat the run on real processes.

**In 0.4.0** the fix and its test stand, and no stall remains of this bug.
