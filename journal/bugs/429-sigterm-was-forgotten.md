# 429: A replica that was told to stop started again

**Found by** an independent tester (a model), on real processes, while trying to break the fix of [514](514-overlapping-moves.md).

**How it showed.** A replica got SIGTERM, joined a move while it waited for an open call, and ran on.

**Cause.** A failure from which a replica recovers by starting again took precedence over the signal. By reading, a full disk or a damaged store did the same in 0.2.0.

**Fix.** After the signal, any such failure is logged, and the process ends. The next start meets it again.

**Cost.** None.

**Test.** `a_replica_that_is_told_to_stop_does_so_although_it_joins_a_move_meanwhile` fails without the fix. On a slow host the drain can end before the join, and the test then shows nothing.

## A signal while the engine stops

Another tester (a model) showed that a signal was still lost if it came after the failure, while the engine stopped. Each start listened afresh, in its own runtime.

**Fix.** One thread now listens for as long as the process runs, at replicas and followers. That also replaces the first fix's flag. It costs that idle thread.

**Test.** `a_signal_counts_although_it_comes_while_the_replica_stops_to_start_again` failed before. The follower's side has no test.
