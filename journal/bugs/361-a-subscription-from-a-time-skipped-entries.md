# 361: A subscription from a time skipped entries at a lagging node

**Found by** a tester (a model), by reading, and then shown on real processes. [The change to points between requests](../points-between-requests.md) caused it.

**How it showed.** A follower lagged, and its clock was 30 s behind. A subscription there from a time of a second ago began at the head, and left out an entry of after that time, with no error.

**Cause.** The node judged the time to be in the future, since neither its log nor its clock had reached it. It then waited until it was current, and began at its head. The entries that had come during that wait were skipped.
A right clock could do the same, if the wait lasted until the time had passed.

**Fix.** The node judges again after the wait, and searches its log if that has reached the time.

**Test.** `a_lagging_follower_whose_clock_is_behind_skips_no_entry_of_a_subscription_from_a_time`.
