# W3: A retry said "not written" of an append that was in the log

**How it showed.** An append ended with an unknown outcome. The retry under the same ID, which the CLI advises, reached nobody and exited
with 5, "nothing was written". The entry was in the log. All three libraries did the same.

**Cause.** Doubt was kept for one call. The client knew nothing of earlier calls with that ID.

**Fix.** A call with the caller's own ID starts in doubt, and only an outcome that the cluster records under the ID ends that. The CLI does the
same when it cannot connect. `FUTURE_POSITION` is no longer taken for such an outcome. Rust has `with_unsent_id` for an ID that was made for this one call.

Two siblings: `try_lock` said "unavailable" when it had written the key but the answer came too late, and now says `LeaseInDoubt`. `lock --wait` could drop
an attempt that was on its way, and exit with 4; now it cuts only the waiting short. Its test is `the_end_of_a_wait_does_not_drop_an_attempt_that_is_on_its_way`.

**Tests.** `a_retry_that_reaches_nobody_does_not_deny_the_first_attempt` and `a_lock_that_was_granted_too_slowly_is_not_reported_as_unwritten` in each language,
`a_retry_that_reaches_nobody_leaves_the_outcome_unknown`, `a_refusal_that_is_not_recorded_under_the_id_does_not_settle_a_retry`.

**Cost.** A first attempt with the caller's own ID reports a denial, a full disk or an outage as an unknown outcome, with the reason in its text.
`lock --wait` can overrun its time by one attempt, and exits with 6 if that attempt's outcome is unknown.

**Attacked.** Every path to an error was read in the three clients. Go's `Lock` still said "unavailable" when its context ended during an attempt that may have written the key, and now keeps that doubt
(`TestAnAppendEndedByItsContextOrByCloseHasAnUnknownOutcome`). The fix had also made Rust and the CLI call an invalid append with `--id` unknown, and advise sending it again. It is invalid again
(`a_refusal_that_is_not_recorded_under_the_id_does_not_settle_a_retry`).
