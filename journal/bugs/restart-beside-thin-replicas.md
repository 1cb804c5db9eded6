# A restart beside three thin replicas can take over 3 s (open)

**How it showed.** `thin_neighbours_that_hold_a_batch_do_not_delay_its_fetch` allows 3 s, and changes that have nothing to do with it have taken it past that. At `e5b60d3` its own seed takes 2.9 s, and seeds 1 to 11 take from 2.1 to 3.4.

**Cause.** This is [the limit of the one timeout](../one-timeout.md#what-is-left), and the test has a seed just within it. We traced that seed and the slowest. The sound four first vote 1.3 s after the append, for the outage, the handshakes and the grace. Meanwhile the thin three have
opened slots in several eras, with batches that only they hold. The four open the append's slot in one era, and 0.9 to 1.1 s later in another, since the slots before it did not go as they had guessed.
In the slowest seed that slot then went into rounds, which took 0.5 s more. So the spread comes from which of the thin replicas' openings get through.

**Test.** `a_restart_beside_three_thin_replicas_takes_under_three_seconds_with_any_seed` is expected to fail. The older test is unchanged, so about one change of history in twelve will fail it.

**Toward a cure.** None was tried. The eras that a minority has opened would have to be settled together.

**Since `19dc70c2` or just before, the scenario's own seed misses too**, with 3.23 s. It passed at `4fae625a`, and we did not bisect. Its test keeps its seed and its bound, and is expected to fail.

**The two tests are now one,** which plays the scenario's own seed and then the hundred others, with the same bound. The single seed passed or failed with any change of history. Four of twelve seeds miss, with up to 3.5 s.

**What failed since** (`72e32761`). A restarted receiver takes the full queue in which it starts for normal. Its thin peer then takes the drops for random loss, and sent 8.6 Mbit/s into a link of 0.9 for two seconds.
Cutting sooner after a peer's restart gave a mean of 2.9 s over those twelve seeds, against 2.7, and so did forgetting that loss after the cut. Free hedges, with equals that name only what a majority holds, gave 2.6, and three misses.
