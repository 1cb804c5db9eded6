# 109: A clock that was ahead once emptied a stream

**Found by** an independent tester (a model), on real processes. A cluster of one started once with its clock a year ahead. A stream of 30 days lost entries that were seconds old.

**Cause.** Streams aged by any jump of the log's time. So did leases of over a day, which could end after half their time.

**Fix.** A replica's first stamp, and one that has moved further than its steady clock, says how much of it the replica has measured. The rest moves the log's time but ages no entry:
each stream sums it up, and each page notes the sum at its last entry. Long leases no longer look at the log's time, but at [the stopwatch](701-leases-ended-late-after-restarts.md).

| option, weighed on paper | verdict |
|---|---|
| Bound the log's time itself | One host cannot tell a wrong clock from a year's rest. Entries after every stop would be dated early, and a rollback by time would keep them. |
| Believe jumps of up to an hour | It still empties a stream of ten minutes. |
| Age streams by ticks | An idle cluster with a stream would commit for ever. |

The first build put the measured time into every stamp, which is one byte more. Three tests of the simulator's player then failed, and passed again with only that byte left out:
`large_values_do_not_hold_light_writers_to_the_pace_of_links_that_have_healed` (310 ms against 220), `a_backlog_drains_through_spare_room_and_fresh_appends_do_not_queue_behind_it` (an append unanswered) and
`a_replica_that_is_cut_off_again_during_its_copy_ends_it_under_load` (the copy did not end). The byte says nothing while a stamp follows its replica's last, so it is now left out there. But what those tests
assert holds only for some histories, and that is not traced.

**Cost.** A new command, and longer rows, from cluster version 3 on. The idle time before a restart, and the time that a whole cluster is down, no longer age a stream, so it keeps entries for that much longer.

**While the time stands still.** Times never fall, so after such a jump they stand still until the real time has caught up. At first no stream aged meanwhile, and the hour of the purges did not pass.
Now the machine keeps the last 16 unmeasured jumps of over a minute, in a row of their own. What corrected clocks measure within one ages streams and purges.
Counting every stamp that is behind the log would count a delayed lane's time twice, and so drop entries early. For the same reason a clock that steps back now says that it has measured nothing.
`streams_and_purges_age_while_the_time_stands_still_after_a_jump` shows it. It was not run on real processes.

**A second wrong clock.** An independent tester (a model) set the clock a year ahead, then 100 days ahead, then right, and no stream aged any more: the second clock had used up the start of the span.
What a stamp skips now stays a span, less the time that the first clock counted and the last minute, where delayed stamps fall. A stamp counts only if the one before it was in the same span, so two clocks side by side
count nothing twice. Keeping all that was skipped was rejected on paper, since a delayed lane would then drop entries early. The row's format is the same.
`a_stream_ages_after_a_second_wrong_clock_and_no_time_counts_twice` fails without this, and the tester's script now passes on a real process.

**What is left.** Entries all get one time until the real time has caught up, which follows from the promise that times never fall.
At cluster version 2 streams age as before.

**Tests.** `a_stream_ages_only_by_the_time_that_a_replica_has_measured`, `neither_the_time_before_a_start_nor_a_jump_counts_as_measured`, and `no_clock_takes_anything_off_a_long_lease`, which replaces a test of the old rule.

## In release 0.4.0

**The wrong reads are fixed**, from cluster version 4 on. A read by a time at which the log's time stood still missed every entry since the jump, and a rollback to it undid them. The log now records those spans, and such calls are `INVALID`: see [the redesign](../points-between-requests.md).

**The wrong times are a limit**, stated in `docs/data-model.md`. A cluster that was stopped for a year and one whose clocks are a year ahead give the same readings.

**Tests.** `entries_share_one_time_while_the_logs_time_stands_still_and_no_node_reads_as_of_then` asserts the limit and the refusals. `a_cluster_that_was_founded_with_a_clock_ahead_does_not_read_the_present_as_empty` has the first start.
