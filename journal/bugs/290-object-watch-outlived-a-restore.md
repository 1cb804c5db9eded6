# 290: After a restore, a watch of an object kept its old file for ever

**Found by** a tester (a model), who ran every kind of wait across a restore on real processes.

**How it showed.** `quorumline object watch` printed "waiting, because no replica could be reached" every 20 s, and never exited. The same
happened after a move that had lost an entry which the session had seen. `tail -f` and `watch` beside it exited with 2.

**Cause.** The fix of [450](450-subscriptions-hung-after-a-restore.md) wrapped each kind of wait by hand, and missed `next_object` in all three libraries. That call failed with
`Unavailable`, which the command line takes for an outage and retries, as any program would.

**Fix.** `next_object` ends with `WrongCluster` like the other waits.

**Tests.** `every_wait_ends_after_a_restore_*` in Rust, Go and Python now include an object's wait, and `the_command_line_stops_following_and_renewing_after_a_restore` includes `object watch`.
