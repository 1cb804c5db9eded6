# 4440: After a clean move, a successor refused a write that its survivor held

**Fixed.** **Found by** an independent tester (a model), who tried to break the fix of 4242.

**How it showed.** A writer was older than a clean move, and one of its requests overtook another. The cluster wrote both. A successor listed the overtaken one as `not written: TooOld`.

**Cause.** Only the last clean move was remembered, and only for whether a request may be a late copy at all. The jump from which its keys are compared was still the first of any kind.

**Fix.** Each clean move has a row, and one function finds a client's first loss for both questions.

**Tests.** `a_guess_that_was_overtaken_is_written_although_its_client_is_older_than_a_clean_move`.
