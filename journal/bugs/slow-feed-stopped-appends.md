# A slow feed stopped a follower's appends

**How it showed.** On a crowded host, the lab's `clients_behind_followers_that_are_killed_and_cut_off` got no answers for 10 to 20 s once followers had been killed. `4bda1e4`, run beside it, passed.

**Cause.** The feeds were slow in both: see [the window](drifting-delay.md) and [the hopping](follower-hops-between-sources.md). But since [L8](l8-forwarded-to-a-copy.md), appends waited for the feed in four places.

- The check of a new connection waited until the copy had caught up.
- Its barriers, at a source that is a follower, waited for that one's copy too.
- A session that was ahead of the copy could not have its mark checked.
- A client that had just started found no node that was serving, and so sent nothing.

**Fix.** Catching up served only to tie the follower to one history, and epochs can do that without the entries. So a follower now has a *course* (`follower/course.rs`): a barrier ahead of its copy, from which no entry
or barrier may differ. The course counts as held in all four places. It is taken only from a proven connection, or from a log that more than half of the sources have, so one copy of the cluster beside the original cannot set it.
A follower no longer withholds outcomes until its copy has reached the session, since the mark is checked before the append.

**Tests.** `a_chain_of_followers_forwards_long_before_its_feed_has_caught_up`, `a_follower_that_has_acknowledged_ahead_of_its_copy_takes_no_other_history` and `a_pending_barrier_goes_only_as_far_as_most_sources_have_the_same_log`.

The first failed before, and the second fails if nothing is compared with the course. At load averages of 240 to 420 on 32 cores, the scenario passed 6 of 7 runs with this fix.
`4bda1e4`, beside the one that failed, failed too.

**Cost.** While a follower is behind, or its barriers take over 200 ms, and others wait for it, it asks each source for up to ten more barriers a second. A new connection's check that relies on the course waits for two syncs.

**What is left.** A follower that has just started, and reaches no more than half of its sources, still has to catch up. `a_follower_of_two_equal_logs_acknowledges_only_what_its_own_history_will_have` shows why, and
`a_follower_that_reaches_one_of_two_sources_forwards_before_it_has_caught_up` is expected to fail.
And a check still takes two to four barriers in a row. Where the host is so crowded that each takes a second, the scenario still fails.

**Attacked.** It broke in two ways on real processes, and each let a follower show a history that lacked an append it had acknowledged. Both tests failed before their fixes.

- The course was kept only in memory, so after a restart the follower went with the other history. It is now saved, with all its epochs, in a file of its own before a check counts it as held. If the disk refuses, the
  check waits for the copy. `a_follower_that_has_acknowledged_ahead_of_its_copy_takes_no_other_history_after_a_restart`
- Only a snapshot's first part names all its epochs. So a course that was set during a snapshot was never compared with it, and a snapshot of another history was installed. Each part, and the end, now check the first part's epochs.
  `a_follower_that_has_acknowledged_during_a_snapshot_of_another_history_does_not_install_it`

That test also showed that such a follower gave new clients the highest position of *any* source, so their request IDs could be from the future and were refused. It now gives its course's.
The rule that withheld outcomes until the copy had reached the session was only read: the mark is checked against the copy or the course before the append, and the outcome's connection against both after it. No way round that was found.

A saved course does not help the follower that reaches only half of its sources. It says nothing of the log beyond it, where the one source that answers may be a copy. The copy's own entries are still saved only once a second,
so a follower that stands before the parting and crashes within that second is as free as it was before.

**An attempt that was undone.** One source was taken to be enough if no epoch began between the copy and its barrier, since a copy of the cluster lacks the process that proposed those entries. But it can have that process's votes.

**Attacked,** that attempt lost an append on real processes. Three replicas were killed while a slot was open, and their volumes were copied. The copy decided the first proposer's opening, which begins no epoch, and the original decided otherwise.
A follower that was behind heard the copy first, bound itself to that log, shunned both of its other sources, and acknowledged an append that only the copy had. Without the attempt it goes with those two.
`a_follower_that_is_behind_does_not_go_with_one_source_that_has_settled_an_open_slot_otherwise` failed with it, and passes without. Chains of followers were not tried.
