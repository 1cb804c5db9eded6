# M16: A peer whose WAL had hung counted as live

**How it showed.** Found by reading. One of three had synced nothing for 30 s. Another was removed, and nothing committed any more.

**Cause.** Such a peer still hears, speaks, and applies what the others decide, which is all that the check asked.

**Fix.** Each report names the last slot after which the sender's WAL has worked. A change passes a barrier first, and counts only voters, the asker included, that report that slot or a later one.
Every slot changes counts of votes that each replica writes down, so the barrier makes even an idle WAL show that it has hung. No timer decides it.

Asking for a new *vote* would not do: a distant replica may learn of the barrier's decision before it votes.

**Tests.** `a_removal_does_not_count_on_a_peer_whose_wal_has_hung` failed before. `a_wal_that_hung_while_idle_shows_after_one_barrier_and_counts_again_once_it_works` covers a cluster without load.

**Cost.** A change waits for one more report from a majority, a few tenths of a second. A refusal comes after 3 s plus twice the barrier's time, so that a slow network is not refused. A report is a few bytes longer, in wire version 8.

**What remains.** A disk that hangs just after the check cannot be foreseen.

**Attacked.** By reading only, and nothing was found. A report from before the barrier, or from an earlier process, names too low a slot. A WAL that is frozen for lack of room keeps its counts unwritten, and so does not pass for idle.
The simulator's operator names slot 0, so the seeds do not exercise this check.
