# 2805: A second of 503s ended a restore

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** It discarded all that it had replayed.

**Cause.** Five attempts took 0.9 s.

**Fix.** Every request is repeated for ten minutes, and says so. A failure to connect counts as passing only once the store has answered, so a wrong address still fails at once.

**Tests.** `a_bucket_that_wants_checksums_refuses_for_a_while_and_cuts_off_downloads_gives_a_whole_restore`.
