# 228: A follower of a follower stored revisions that were too low

**Found by** an independent tester (a model).

**How it showed.** At a follower of prefixes that was fed by another, a read at a past position named a lower revision than at a replica.

**Cause.** The source cut its response before the next wanted entry, where it did not know the revision, and sent 0. The follower remembered each position that it left with whatever revision it had then, which was its last entry's.

**Fix.** As for [201](201-responses-ended-inside-a-request.md), a follower stands only at stops, whose revisions are known. It remembers a position when it arrives there, and only with a revision that the source has named. That table is in memory, so an upgrade clears it.

**Cost.** None.

**Tests.** `a_follower_of_prefixes_stands_only_between_requests_and_knows_the_revision_there` failed against the binary of 0.2.0, at its first check. `a_revision_that_no_source_has_named_is_not_remembered` covers the table.
