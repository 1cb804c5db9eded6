# A lagging replica's appends hung after 522,000 in one catch-up

**Found by** an independent tester (a model), on real processes.

**How it showed.** A replica that was copying the state answered half a million appends, and then none until the copy had ended.

**Cause.** A command that a peer had answered kept its place in the lane, at 64 bytes of 32 MiB, until the store was given it. Tickets were matched to commands by counting, so no place could be dropped.

**Fix.** A place now names its batch and its offset there, and the store's commands are matched by those. Answered places are dropped, except among the latest 65,536. A peer's report about batches that may have lost places is ignored.
The commands that stamp the time, 50 a second, count as answered once a peer has applied them. By our arithmetic they would have filled the lane in two hours.

**Rejected.** Dropping only from the front, since one unanswered barrier would pin all behind it.

**What it costs.** One pass over the places for each 65,536 answers. An append whose outcome is lost for that long is sent again, as when no peer has kept the outcome. A replica's other own commands, such as barriers, still keep their places.

**Tests.** `answered_commands_never_fill_the_lane_and_the_others_keep_their_tickets` replaces `the_places_of_answered_commands_count_against_the_lanes_bound`, which asserted the refusal, and keeps its bound.
Also `a_long_copy_ends_with_only_the_unanswered_commands_sent_again` and `a_time_that_a_peer_has_applied_keeps_no_place_in_the_lane_but_a_barrier_does`.

## Three stalls that were known by reading

**[No copy began while slots trickled in](trickle-ends-a-copy.md).** A replica does not count as behind while any peer has its next slot and keeps sending. A lagging peer can do that more slowly than the log grows.
Now, while no current peer has that slot, the strategy measures the gap every 10 s, and begins a copy if it has not shrunk by a sixteenth. That changes only when a copy begins. Its checks are the same, so nothing can be lost or reordered.
It can cost a copy where the slots would have closed the gap in some minutes. `a_copy_begins_beside_slots_from_laggers_unless_those_close_the_gap` failed before. It drives the strategy alone, and the stall was not played on processes.

**[A process that restarts every 2 s never votes](stutter-never-in-touch.md).** This did not repeat. The wait that the remark was about has since been replaced by the membership check. In `a_chain_commits_although_its_end_keeps_restarting`, on a virtual clock, no append waited over 1.4 s. Nothing was changed for it.

**[A follower's slow check of a source fails its appends](slow-feed-stopped-appends.md).** This did not repeat through the Rust library. With barriers of 2 s, `an_append_outlasts_a_slow_check_of_the_followers_only_source` got its answer after 8 s, with nothing changed.
A caller that does not retry still gets `UNAVAILABLE` if no connection has been checked within 5 s, as the manual says.
