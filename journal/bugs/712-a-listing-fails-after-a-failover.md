# 712: A paged listing fails after a failover (partly open)

**Found by** an independent tester (a model), on release 0.2.0.

**How it showed.** `quorumline list` printed to a slow reader while others overwrote keys. Its replica was killed between two
pages, and the command failed after half of its output.

**Cause.** Only a replica that had served a page kept the listing's position readable. The others trimmed as usual.

**Fix.** A replica tells its peers of a page that leaves more, at once or within 100 ms, and again at each checkpoint. They keep up
to 64 such positions beside their own. The news travels as a message about marks, with a field that 0.2.0 ignores, so it needs no
cluster version. That was not run against 0.2.0.

A command in the log was rejected on paper: a read would then write, and a stale one would need a majority.

**Cost.** Up to ten messages a second to each peer while listings are open, of about 20 bytes for each. Every replica keeps the old
values that a listing needs, within the same bound on disk use.

**What is left.** Followers neither tell nor hear. Their reports could carry the news upward, but the feed would need a new field
to carry it down, and that was not tried. A replica that restarts, or is cut off until it has trimmed, loses the position too.

**Tests.** `a_listing_goes_on_at_another_replica_however_much_was_written_meanwhile` failed before.
`a_listing_that_began_at_a_follower_goes_on_at_a_replica` is expected to fail.

## Abandoned reads grew the peers' stores

An independent tester (a model) left reads unfinished at one replica, while 16 MB of keys were overwritten again and again. A peer's store grew to 265 MB, where that of 0.2.0 had 18.

**Cause.** More than four positions are kept while the store has not grown by half since the listing began. Each new listing counted what the earlier ones kept as the store's size.

**Fix.** For a peer's listing, that size is at most the log and twice the state. The four positions remain, so a peer can still keep four more copies of a state that is overwritten whole. The replica that serves the reads keeps the old rule.

**Test.** `abandoned_listings_at_a_peer_keep_no_more_than_four_copies_of_the_state` was written with the fix, and was not run without it.

## That bound ended listings of keys that were deleted

**Found by** a second reader (a model), who saw that it is lower than the promised one (C10). A test of the store then showed it: eight listings were open at a peer, their keys were deleted, and four lost their positions
although the store had not grown.

**Cause.** The bound followed the live keys down.

**Fix.** It is never less than the store's size at the last checkpoint that found no snapshot. That size has nothing that a listing keeps, so abandoned reads still do not compound.

**What failed.** Applying the bound only once, when a listing begins, let the test of abandoned reads reach 7.5 copies of the state, against its limit of 7.

**Still open.** While listings overlap, a peer counts the growth from the first of them, and not from each one's own start. To count from each is what let abandoned reads grow every replica's store, which is worse
than a listing that must start again after a failover. `a_peers_listings_are_kept_however_much_earlier_ones_have_grown_the_store` is expected to fail.

**Test.** `a_peers_listings_outlast_the_deletion_of_their_keys` fails without the fix.

**That fix let stores grow back**, as an independent tester (a model) showed. After 220 MB of keys were deleted, one limited read a second at one replica took its peers from 90 MB back to over 300.
Overlapping reads never left a checkpoint without a snapshot. That size now also falls with the store's: `a_peers_listings_cannot_grow_a_store_back_to_its_size_from_before_a_delete`.

**What is left is now a stated limit**, and is not fixed. Its tests [assert the limit](../limits-not-bugs.md).
