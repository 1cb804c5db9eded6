# 4300: A majority of slow disks stopped commits for seconds

**Fixed.** Found by an independent tester (a model). That covers the standstill. [At full length](../speed-of-0.5.0.md#faults-and-higher-loads) a gap of 2.4 s remains. 2 to 3% of the appends are still refused, which also breaks the promise of progress, and is open as part of [1140](1140-a-backlog-outlasts-its-patience.md).

**How it showed.** Every sync of four replicas took 500 ms for 25 s, at 50,000 appends a second. Answers fell to 7,000 a second, and then to none for 4 to 7 s, which broke the promise of progress.

**Causes.**

1. Admission took the longer commits for a queue of its own making, and kept the window at 4 MiB.
2. A first proposer that was 20 ms late was hedged against as usual. The split slot then took several steps, each of which waited for a slow group.
3. The three quick stores answered for all, so nothing held the lanes to what the four slow ones could store, until their memory was full.
4. A store whose log had reached its limit stopped applying until the next trim.

**Fix.** [Admission by the slowest stage](../slowest-stage.md), which has the runs, the wrong guesses and the cost.

**Tests.** One for each cause: `a_majoritys_slow_syncs_cost_an_append_two_of_them_and_nothing_once_they_are_over`, `a_silent_first_proposer_gets_as_long_as_a_majoritys_syncs_take_and_no_longer_once_they_are_quick`,
`the_lane_shrinks_in_step_with_what_a_majoritys_stores_owe_but_never_closes_and_is_back_once_they_have_paid` and `applying_slows_in_steps_before_a_late_trim_would_stop_it_and_is_free_again_after_that`.
