# M16: A source that trickled was never passed over

**How it showed.** Found by reading. With one of three sources at 9 s for a reply and the others at 10 ms, a copy took 99 s.

**Cause.** A catch-up's entries were hedged, but its rows came from the first peer, a page at a time, and only a failed request demoted it. No later reply can overtake a page, and a transfer has no clock.

**Fix.** While a page is awaited, the catch-up puts empty requests to three other peers, one at a time and 100 ms apart (`transfer/pages.rs`). A peer that has answered eight is asked for the page too, and whoever
brings it is the source from then on. If the first source wins all the same, the count doubles, since it may be our own link that is slow.

**Tests.** `a_source_that_trickles_is_passed_over` failed before. `three_sources_are_passed_over_even_if_only_their_full_replies_trickle` and `rows_are_not_fetched_twice_for_long_if_every_source_is_as_slow` are new.

**Cost.** Up to 30 empty requests a second while rows are fetched, and a few pages twice. A change of source costs one more pass over the rows that changed meanwhile. No format changes.

**Attacked.** Nothing was found. `pages_that_race_from_sources_at_different_slots_make_one_exact_state` copies from four sources that move on, each at its own pace, with replies that are late, out of order or lost, and compares the result with the twin.
It fails if the loser of a race is still awaited. By reading: a rival that is behind refuses the page, and 64 refusals during one page make the copy give up its aim. That limit doubles each time, so the copy still ends.
