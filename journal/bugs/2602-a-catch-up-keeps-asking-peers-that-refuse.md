# 2602: A catch-up keeps asking the peers that refuse it

**Open.** **Found by** an independent tester (a model), on real processes of release 0.4.0.

**How it shows.** Three of seven replicas return from an absence, and three others then go down. On unlimited links with a round trip of 300 ms, each catch-up runs at 5 MB/s, against 55 when all its peers can serve it.
It stays that slow after all seven are back. At 50,000 appends a second, six replicas served no linearizable read four minutes later, three of which were without load.

**Cause.** `least_busy` in `transfer/peers.rs` picks the source with the fewest open requests. A peer that is down or behind refuses at once, so that is always one of them, and sending it to the back of the line only brings up the next such peer.
Each refusal costs a round trip and a pause of 100 ms, and holds up the pieces behind it.

**What it would take.** Ask a peer that has refused for nothing more until a probe shows that it has the head. That has not been tried.

**Expected to fail:** `peers_that_are_down_or_behind_hardly_slow_a_catch_up`. With one good source its catch-up takes 19 s, and with five refusing peers beside that one, 49.
