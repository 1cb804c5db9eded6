# A replica behind a neighbour keeps to the pace of links that the majority does not need

**How it showed.** Four of seven are a majority, and one of them has a link to only one of the others. It also has links to two of the minority, which hear it at 0.1 Mbit/s. It then refuses about three quarters of its
100 appends a second, while the rest of the majority takes all of its own. That was so in three seeds of three. With the client library, some appends were still refused after 10 s. If those two links are sound, all are written within 0.5 s.

**Cause.** Admission takes a replica's best three links for those to a majority (`Allowance::of`). Here it has just three, so one that crawls sets the pace, although the neighbour passes its lane on.
[The least lane](../least-lane.md) keeps that from stopping it altogether, and [a deaf peer's link](deaf-peer-shut-the-lane.md) no longer counts. But these peers do hear it.

**Not fixed.** Admission would have to know that a neighbour carries the lane to a majority. A link that crawls can also be one that the majority needs, and then it must set the pace. Nothing more was tried than
[the options for the least lane](../least-lane.md).

**Test.** `a_replica_behind_a_neighbour_takes_all_appends_although_its_other_links_crawl` is expected to fail. `a_replica_that_reaches_the_majority_through_a_neighbour_takes_all_appends` is the same without the crawl, and passes.

**Cured later.** Admission now [counts the peers that a neighbour reaches](../admission-by-decisions.md), and both tests pass.
