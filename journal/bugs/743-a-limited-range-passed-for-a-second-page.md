# 743: A range with a limit passed for a listing's second page

**Found by** an independent tester (a model), on real processes, before release 0.3.0.

**How it showed.** While the keys were overwritten, four ranges with a limit of 1 ended a listing that had read ten times as much, with `PAGE_EXPIRED`.

**Cause.** Since 323, the four places that outlast any growth of the store go first to listings that are beyond their first page. The store took each
call for a page. But one answer asks it several times: for a few entries in place, for the rest, and for the `next_key`.

**Fix.** The server tells the store which call begins a page (`Query::begins_page`). A comparison's calls never do.

**Rejected**, by reading: leaving out only the call for the `next_key`. Any limit above 16 would still have made two pages.

**Cost.** A real listing by ranges has lost the same advantage on its first page.

**Limit**, by reading. If one service makes the same limited read twice with no write in between, that still looks like two pages.

**Test.** `a_listing_outlasts_four_shorter_reads_with_a_limit_while_the_store_grows` failed 3 of 3 runs before the fix.
