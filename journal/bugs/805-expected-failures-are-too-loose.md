# 805: Some expected failures stand for regressions, or are too loose (open)

**Found by** an independent reader (a model), who reviewed the tests of release 0.2.0.

- Three passing tests became expected failures after regressions: see `7e217ada`, `d26d746c` with `b5a283e5`, and `58fef702`. They concern [a restart beside
  thin replicas](restart-beside-thin-replicas.md), and [catch-ups on noisy or shared links](../one-transport.md#what-it-made-worse).
- Several expected failures have no ceiling, stop at their first case, or accept any error, so they would not notice if their bug got worse. Among them are
  `a_follower_that_reaches_one_of_two_sources_forwards_before_it_has_caught_up`, `a_subscriber_can_begin_anywhere_in_a_long_old_log`,
  `a_majority_goes_on_although_the_old_store_that_must_go_first_retains_most` and `a_bare_majority_with_one_disk_that_is_too_small_for_the_keys_can_delete_them`.
- The reader counted nine passing assertions that still say "known issue".

**No fix was tried.**
