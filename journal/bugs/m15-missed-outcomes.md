# M15: A replica that lagged never learned the outcomes that it had missed

**How it showed.** A replica that was catching up, and was deaf for 3 s, left committed appends unanswered until it was done, 30 s later.

**Cause.** Peers send each outcome twice, a second apart, and nobody ever asks for one.

**Fix.** A peer keeps the outcomes that a lagging owner's status still lacks. Twice a second, the owner asks one peer that is ahead, in turn, about
its batches that are over a second old and that nobody has reported on. An answer stops at 16 KiB, so that it does not overflow a thin link.

**Tests.** `a_replica_that_lags_answers_the_appends_whose_outcomes_it_missed`, in which the slowest waited 14 s, until the links were widened; and
`an_owner_asks_for_what_is_overdue_and_gets_a_bounded_answer_from_a_bounded_store`.

**Cost.** A new message between replicas, and up to 2 MiB for each peer that lags. That is over 20 s of a lane at peak load. An older outcome is
still known only once its owner has caught up.

**Attacked.** By reading only. An answer repeats the bytes of a message that was sent before, and passes the same checks of sender, run and place, so it gives no new way to a wrong outcome.
What is kept and what is queued are bounded for each peer, and go with a removed member. Gaps that are out of order only select other messages. Nothing broke, but a peer that restarts forgets what it kept.
