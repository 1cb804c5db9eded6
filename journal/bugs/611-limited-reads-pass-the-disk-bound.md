# 611: Reads with a limit can take their replica past the bound on disk use (open)

**Found by** an independent tester (a model), on real processes, while trying to break a fix of [712](712-a-listing-fails-after-a-failover.md).

**How it shows.** One range with a limit of 1 went to a replica each second, while 8 MB of keys were overwritten each second. Its folder reached 344 MB, and 332 in another run, where the bound is 287.

**Cause**, by reading. Each such read counts as a listing, and may let the store grow by half. That counts from a size which includes what earlier ones keep. 712's fix bounds that only for a peer's listings.

**No fix was tried**, and there is no test, since it was found last.
