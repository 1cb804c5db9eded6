# 107: A follower acknowledged appends at the cluster that it had left

**Found by** an independent tester (a model).

**How it showed.** A full follower's cluster paused, and it acknowledged appends at a clone. When the original resumed, it acknowledged at both, for as long as was tried. The manual admitted 2 s of that for any follower.

**Cause.** A connection that was once proven stayed so. Its later checks compared the source with the follower's copy, every 2 s, and a full copy never reaches the place where the logs part.

**Fix.** A full follower records the log in which it is about to acknowledge, as its pending barrier, and saves it if the disk lets it. It also records the barriers of a proven connection. And a connection's first proof withdraws the proofs of all others, before its own answers are passed on. Those are proven again against the new log. A check that was under way meanwhile is repeated. That also closes the 2 s.

**Options.** Comparing the sources with each other for every outcome would still let the follower go back once the clone is silent. Withdrawing proofs at each entry from an unproven source would keep all of them unproven for as long as that source passes no barrier.

**Cost.** After a new connection is proven, answers over the others wait for one more round trip. A full follower that has gone with a clone stays with it, as any other follower does.

**A restart forgot the choice,** because a full disk refused the file's draft. The file is now made at the start and overwritten in place, in two copies, since a crash can tear one. If even that fails, as it may on a file system
that copies on write, the follower passes on no outcome over that connection. Putting the choice into a file's name was rejected, since a list of epochs need not fit. `a_full_follower_remembers_across_a_restart_that_it_went_with_a_clone` failed before.
The refusal of a write in place has no test.

**Tests.** `a_follower_that_has_acknowledged_at_a_clone_acknowledges_nothing_more_at_the_original` failed against the binary of 0.2.0, in its first round, which has the full disk. Its second has room. An older test waited for an append to reach the clone and get an unknown outcome, which no longer happens. It now waits for the follower to leave the clone and acknowledge, and still checks every acknowledged append: `a_full_follower_acknowledges_nothing_at_a_source_that_differs_beyond_its_copy`.
