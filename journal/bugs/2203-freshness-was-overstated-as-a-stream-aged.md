# 2203: Freshness was overstated as a stream aged

**Fixed.**

**Found by** an independent tester (a model).

**How it showed.** `fresh_at_ms` was 115 ms later than a write that the copy lacked, on a stream of 140 s to a distant replica.

**Cause.** A response was dated at 1.001 times the node's clock, which allows for drift in the direction that makes it seem fresher. That grew by 3.6 s an hour, and hid
the response's time on its way. Python had a second cause, found by reading: when it merged two responses, it kept the first one's `head_age_ms` with the second one's
date.

**Fix.** The factor is 0.999. That errs to the safe side and grows as fast, so a stream that has caught up is opened again after 300 s. Python drops the old age.

**What else we tried.** By argument: clamping each date to the last one plus 1.001 times the interval lets the same error add up. Anchoring by a probe needs the node's
clock in its heartbeats, which 0.4.0 lacks.

**Cost.** Staleness seems up to 0.3 s greater than it is, or 0.6 s with the slowest clock. Each subscription makes one more call every five minutes.

**Test.** `a_response_of_an_old_stream_is_not_dated_later_than_it_was_made` in all three languages, and
`test_responses_that_are_read_ahead_end_with_the_last_ones_figures`.
