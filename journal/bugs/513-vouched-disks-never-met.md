# A majority that was vouched for never met, if its members had missed different numbers of moves

**Found by** an independent tester (a model), following the runbook for a move.

**How it showed.** a and b were moved while c was down. Later a died, and the operator vouched for b and c. They never committed, and no further `vouch` helped.

**Cause.** A `vouch` adds one to the folder's own count of moves, and two sides fit only if their counts are equal. b counted two and c one.

**Fix.** A disk that waits for its move takes the highest count among the confirmed peers that wait for theirs too. Their logs are compared as before. The one that lags applies the moves that it missed, and all then apply the new one.

It does not take the count of peers that have *finished* their move. That would have let a staging copy of any age, once vouched for, vote in the original under a live member's disk ID. So a folder that has missed two moves joins such peers only
when a majority works without it, or when they are vouched for again with it.

**What it costs.** Nothing for an append, and no format has changed. Folders that are vouched for at the same time now meet even if one is from a staging copy that has had more moves, as they always did with equal counts. Logs that differ still refuse each other.

**Test.** `a_majority_that_is_vouched_for_meets_however_many_moves_each_has_missed` failed before. The end of `an_operators_word_lets_a_disk_start_with_any_peers_only_once` asserted the stall. It now asserts that a second word for the moved disks alone joins them to nobody.
