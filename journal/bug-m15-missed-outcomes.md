# M15: A replica that lagged never learned the outcomes that it had missed (open)

**How it showed.** A replica that was catching up, and was deaf for 3 s, left committed appends unanswered until it was done, 30 s later.

**Cause.** Peers send each outcome twice, a second apart, and nobody ever asks for one.

**Test.** `a_replica_that_lags_answers_the_appends_whose_outcomes_it_missed` is expected to fail.

**A cure.** Ask again for any outcome that is overdue.
