# 534: A request for one batch waited for its far owner twice

**Found by** the player's `lost_messages_are_made_up_for` and `a_replica_with_thin_links_delays_the_others_only_a_little`, when [quiet turns](../quiet-turns.md) moved their histories. Release 0.3.0 has the same rule.

**How it showed.** Appends waited 911 ms where 700 are allowed, and 969 where 750 are. Each test passed on its next two seeds.

**Cause.** An owner's status shows a batch before any neighbour's does. So with two gaps, or with the nearest peer busy, the owner is asked, although it may be 230 ms away. The request then covers the gap until its
deadline, which a partial answer renews. In the first test the first proposer waited 470 ms for one batch that four neighbours had long had.

**Fix.** Over idle links, a request for a few batches moves as soon as a free peer has them and would answer before the present one can. The hedges' budget pays for it. [The journal](../marginal-tests.md) has the figures.

**Tests.** Those two, and `a_small_request_moves_to_a_nearer_peer_that_has_since_got_the_batches_if_that_is_sooner`.
