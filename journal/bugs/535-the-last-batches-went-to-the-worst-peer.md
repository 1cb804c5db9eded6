# 535: A catch-up's last batches were asked of deaf and crawling peers

**Found by** the player's `a_majority_that_lags_does_not_wait_for_a_current_peer_that_crawls`, which had failed on one seed of five since [807](807-tests-that-failed-now-and-then.md).

**How it showed.** A majority answered after 6,041 ms, where 6,000 are allowed.

**Cause.** While the good peer has a request, the next gaps go to any free peer. One that could not hear us was asked for the same batch three times, and held it for over a second each time. One that crawled
was asked for "the batches that we need last", but near the end those are the only ones, and everything waits for them.

**Fix.** A peer that cannot hear us gets no further request. One that keeps failing leaves a better peer's whole next window to it.

**Tests.** That one, `a_peer_that_cannot_hear_us_gets_no_share_of_the_batches` and `a_peer_that_keeps_failing_is_not_asked_for_what_a_better_one_can_send_next`.
