# 712: A paged listing fails after a failover (open)

**Found by** an independent tester (a model), on release 0.2.0.

**How it showed.** `quorumline list` printed to a slow reader while others overwrote keys. Its replica was killed between two
pages, and the command failed after half of its output.

**Cause.** Only a replica that has served a page keeps the listing's position readable. The others trim as usual.

**No fix was tried.** Every replica would have to hear of every listing, and starting again is no cure once pages have been
printed.

**Test.** `a_listing_goes_on_at_another_replica_however_much_was_written_meanwhile` is expected to fail. Ranges have no test
of their own.
