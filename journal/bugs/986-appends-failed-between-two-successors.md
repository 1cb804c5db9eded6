# 986: Appends failed while two successors ran

**Found by** a tester (a model), in [the independent check](../independent-check-mirrors-and-succession.md).

**How it showed.** A second successor was founded at other addresses while the first still ran, and a Go client knew both. Fourteen of its appends failed with `FUTURE_POSITION`: "the request ID
was born at a position that this log has not reached". None was written, and the client then carried on. It takes a false `--old-cluster-stopped`.

**Cause.** The client took its identity's position from a heartbeat of the later successor, and sent the appends to the earlier one. Only an answer raises a session.

**Fix.** A replica answers `UNAVAILABLE` if the ID was born beyond its log, at a position that only a restore or a move gives. Every router then tries its other addresses, those of
0.3.0 too. A rule in the routers would have needed three ports, and new recordings. The price is that a made-up ID with such a position is refused only when the call's patience ends.

The test then found the same in a linearizable read: once an answer of the later successor had raised the session, the earlier one refused it with `FUTURE_POSITION`. It gets the same rule, except in a
follower's barrier, where that code is how the follower learns of another history.

**Test.** `an_append_whose_id_is_from_the_later_of_two_running_successors_goes_there`.
