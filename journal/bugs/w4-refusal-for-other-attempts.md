# W4: One attempt's refusal was given for another that was then written

**How it showed.** Two copies of a request waited at one replica, one with an `after` that had been forgotten and one without. Both were
answered `ID_TOO_OLD`, and the second was written. And a follower passed on one source's `FUTURE_POSITION` while its attempt at another source was
open, and that one was written.

**Cause.** A replica gave `TooOld` to every waiting copy, though it can rest on the `after` of one. A follower, and the Rust client, had a list of the
refusals that speak for one attempt only, and took every other for the request's outcome. `FUTURE_POSITION` and `INVALID` were not on it.

**Fix.** A refusal that is not recorded under the request's ID answers only the copy that met it (`Outcome::answers_every_attempt`). The client's list now names
the recorded outcomes, so any other code, a future one too, becomes `OUTCOME_UNKNOWN` while another attempt is open or in doubt.

**Tests.** `a_refusal_that_is_not_recorded_answers_only_the_copy_that_met_it` and
`a_refusal_that_is_no_outcome_does_not_speak_for_an_attempt_that_is_in_doubt`. Both failed before.

**Cost.** A copy whose ID is too old waits for its own slot. A few more calls end with `OUTCOME_UNKNOWN`.

**Attacked.** By reading: each of the six codes on the client's list comes only from the machine, and never from a check before the lane. Five rest on a record under the ID, and `ID_TOO_OLD` is passed on as doubt. Nothing was found.
