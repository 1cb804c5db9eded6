# 323: One service's reads with a limit expired another's listing

**Found by** an independent tester (a model), on real processes.

**How it showed.** One service read its first ten keys of 10 kB, 20 times a second. Another's listing of small keys got `PAGE_EXPIRED` after 4 s.

**Cause.** A read that stops at its limit counts as a listing, and the 64 that had read the most were kept, whoever's they were. The same order
decided which are remembered at all, and which the peers hear of.

**Fix.** A listing has an owner, the service that reads. In all three places each owner's longest comes first, then each one's second
(`store/owners.rs`). By that order alone, four services' single reads would take the four places that outlast any growth of the store. So those go
first to listings that are beyond their first page.

**Cost.** News of a listing is 9 bytes longer, and a full message stays within its 4 KiB.

**What is left**, by reading. More than 64 services that list at once still displace each other, and more than four once the store has grown by
half. Reads that a follower passes on all count as that follower's. `five_owners_listings_outlast_any_growth_of_the_store` is
expected to fail. The other two have no test.

**Tests.** `a_listing_outlasts_any_number_of_another_services_reads_with_a_limit` failed before the fix, and the tester's script passes. Two unit
tests in `retention.rs` cover the peers and the four places.

**What is left is now a stated limit**, and is not fixed. Its tests [assert the limit](../limits-not-bugs.md).
