# 2602: A catch-up keeps asking the peers that refuse it

**Fixed.** **Found by** an independent tester (a model), on real processes of release 0.4.0.

**How it shows.** Three of seven replicas return from an absence, and three others then go down. On unlimited links with a round trip of 300 ms, each catch-up runs at 5 MB/s, against 55 when all its peers can serve it.
It stays that slow after all seven are back. At 50,000 appends a second, six replicas served no linearizable read four minutes later, three of which were without load.

**Cause.** `least_busy` in `transfer/peers.rs` picks the source with the fewest open requests. A peer that is down or behind refuses at once, so that is always one of them, and sending it to the back of the line only brings up the next such peer.
Each refusal costs a round trip and a pause of 100 ms, and holds up the pieces behind it.

**Fix.** A refusal is remembered. While another source is left, such a peer gets only hedges, one at a time, and the first that it answers makes it a source again. So the hedges that existed serve as probes.

The same mistake was in the count of refusals at which a catch-up gives up its head, and all that it has fetched. Sixty-four of them fit between two replies of a good source on a thin link.
They no longer count while such a source owes a reply.

**What failed.** At first a peer went to the back of the line only if its refusal was still awaited. A hedge's never is, so the same two peers were probed for ever, and a third that had recovered was not found.

**Cost.** A peer that refuses once, because it is a moment behind, sends one reply that is not needed.

**Tests.** `peers_that_are_down_or_behind_hardly_slow_a_catch_up` was an expected failure, with 49 s against 19. `a_peer_that_has_refused_becomes_a_source_again_once_it_can_serve` shows that the
memory lets go, and `any_number_of_refusals_between_two_replies_of_a_slow_source_cost_nothing` covers the count.
