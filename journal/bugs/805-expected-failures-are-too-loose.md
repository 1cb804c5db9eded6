# 805: Some expected failures stand for regressions, or are too loose (partly fixed)

**Found by** an independent reader (a model), who reviewed the tests of release 0.2.0.

- Three passing tests became expected failures after regressions: see `7e217ada`, `d26d746c` with `b5a283e5`, and `58fef702`. They concern [a restart beside
  thin replicas](restart-beside-thin-replicas.md), and [catch-ups on noisy or shared links](../one-transport.md#what-it-made-worse).
- Several expected failures have no ceiling, stop at their first case, or accept any error, so they would not notice if their bug got worse. Among them are
  `a_follower_that_reaches_one_of_two_sources_forwards_before_it_has_caught_up`, `a_subscriber_can_begin_anywhere_in_a_long_old_log`,
  `a_majority_goes_on_although_the_old_store_that_must_go_first_retains_most` and `a_bare_majority_with_one_disk_that_is_too_small_for_the_keys_can_delete_them`.
- The reader counted nine passing assertions that still say "known issue".

**The four regressions are open, and no cure for them was tried here.**

## What is fixed

No passing assertion says "known issue" any more. `cargo xtask tidy` refuses those words unless some test expects them, as
`only_an_assertion_that_is_expected_to_fail_may_speak_of_a_known_issue` shows.

Five expected failures that took any wrong outcome now tell the known one from the others. Three that stopped at their first case now run all of them. These have a new ceiling:

| test | seeds | measured | ceiling |
|---|--:|---|---|
| `a_restart_beside_three_thin_replicas_takes_under_three_seconds_with_any_seed` | 13 | 2.0 to 3.5 s, and up to 4.2 s on a later commit | 6 s |
| `a_site_that_returns_from_a_cut_sends_what_was_lost_without_being_asked` | 4 | 0.6 to 0.7 s | 1.5 s |
| `a_full_link_stays_busy_and_its_queue_short_however_many_write` | 4 | 0.45 to 0.58 s | 0.9 s |
| `appends_keep_flowing_through_spikes_of_delay_on_wires_that_are_nearly_full` | 20 | 6% to 26% over 10 s | 60% |
| `appends_hardly_wait_when_the_links_of_their_site_turn_thin` | 4 | up to 0.03% over 20 s | 5% |
| `appends_keep_flowing_while_each_replica_runs_in_short_slices` | 8 | 5% to 32% unanswered | 75% |
| `stale_reads_are_answered_while_four_replicas_catch_up` | 4 | 0 to 5 unanswered | 100 |
| `a_copy_fills_a_link_with_a_short_queue_however_noisy_the_delay` | 5 | 46% of the link or more, a queue of up to 68 ms | 25%, 130 ms |
| `a_bare_majority_with_one_disk_that_is_too_small_for_the_keys_can_delete_them` | 1 | 188 deletes | 100 |
| `the_wal_of_a_copying_voter_that_is_needed_stays_within_the_bound_on_disk_use` | none | 19 histories | 25 |
| `a_lease_ends_on_time_where_a_commit_takes_seconds` | none | 14 s | 15 s |
| `a_lease_ends_on_time_after_a_hundred_restarts` | none | 610 s | 630 s |
| `a_catch_up_during_an_attack_on_the_peer_port_fits_the_default_limit_too` | none | 1,184 MiB | the same |

Two expected failures depended on their seed: with another, the bug did not show. They now try seeds until it does. They are the test of stale reads, and the one below.

## What has no ceiling

In `transfers_from_machines_whose_clocks_disagree_keep_the_queue_short`, and in two cases of `copies_that_share_a_thin_wire_keep_its_queue_short`, the link's queue is full already.
`slow_readers_of_the_largest_sorted_ranges_keep_their_connections` still takes any error.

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
the two copies, so we saw no stall to cure.

Its ceiling was second 26, which two of five seeds exceeded, while a third met the target. So any change could have failed it by chance. The target is unchanged. The load now lasts for 32 s,
and the ceiling is second 30, so the copy must still end under load. The first seed keeps its 28 s and its ceiling, which a second reader (a model) restored.

## What a user still meets in 0.4.0

- **A catch-up on a jittery link** (805) can add 80 ms to appends at 20 ms of jitter, and uses only two thirds of the link at
  50 ms. Six catch-ups on one link of 20 Mbit/s fill its queue, which delays appends.
  `a_copy_fills_a_link_with_a_short_queue_however_noisy_the_delay`, `copies_that_share_a_thin_wire_keep_its_queue_short`
- If three replicas have very little bandwidth and the other four restart, an append can wait 4.2 s, against a target
  of 3 (805). `a_restart_beside_three_thin_replicas_takes_under_three_seconds_with_any_seed`
- A replica that is cut off again during its catch-up, on a link that the log half fills, can end that catch-up in second 27,
  against a target of 25 (805). `a_replica_that_is_cut_off_again_during_its_copy_ends_it_under_load`
- When a site with a capped uplink returns from a cut, appends wait 0.7 s or more, against a target of 0.5.
  `a_site_that_returns_from_a_cut_sends_what_was_lost_without_being_asked`
- Beside 100 writers that flood links with a round trip of 200 ms, a light writer waits up to 580 ms, against a target
  of 350. `a_full_link_stays_busy_and_its_queue_short_however_many_write`
