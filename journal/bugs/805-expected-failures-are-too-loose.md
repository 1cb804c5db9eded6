# 805: Some expected failures stand for regressions, or are too loose (open)

**Found by** an independent reader (a model), who reviewed the tests of release 0.2.0.

- Three passing tests became expected failures after regressions: see `7e217ada`, `d26d746c` with `b5a283e5`, and `58fef702`. They concern [a restart beside
  thin replicas](restart-beside-thin-replicas.md), and [catch-ups on noisy or shared links](../one-transport.md#what-it-made-worse).
- Several expected failures have no ceiling, stop at their first case, or accept any error, so they would not notice if their bug got worse. Among them are
  `a_follower_that_reaches_one_of_two_sources_forwards_before_it_has_caught_up`, `a_subscriber_can_begin_anywhere_in_a_long_old_log`,
  `a_majority_goes_on_although_the_old_store_that_must_go_first_retains_most` and `a_bare_majority_with_one_disk_that_is_too_small_for_the_keys_can_delete_them`.
- The reader counted nine passing assertions that still say "known issue".

**No fix was tried.**

`a_follower_that_reaches_one_of_two_sources_forwards_before_it_has_caught_up` now also requires its put to succeed within 20 s of the catch-up's end.
`a_subscriber_can_begin_anywhere_in_a_long_old_log` now tries every position, takes only its own `TRIMMED`, and takes that only over 4 MiB before the end.

## A fourth test became an expected failure

`a_replica_that_is_cut_off_again_during_its_copy_ends_it_under_load` allows the copy until second 25 of a load of 28 s. These are its last seconds:

| commit | its own seed | the next two |
|---|---|---|
| `f339e5a5` and `9c25a6c9` | 25 | 25, 27 |
| `1ab00477` | 26 | 25, 27 |

So it had no margin before either. We took out four changes in turn, and none moved a figure: the declining of batches and the new bound on memory (603), the watch for
trickling slots (510), and the extended requests (502). **The change that moved it is not found.** The copy's rate is steady, but for a second after each cut and half a second between
the two copies, so we saw no stall to cure. The limit and the seed are unchanged, and the test fails outright if the copy ends a second later still.
