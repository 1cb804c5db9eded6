# 2004: A key that was purged often was never erased

**Fixed.** **Found by** an independent tester (a model), on real processes of release 0.4.0.

**How it showed.** With a few hundred purges a second of one key, its first value was still served and stored after 25 s.

**Cause.** A pass may carry out only purges that a checkpoint has written. It took those from the machine's table, which has only each key's latest purge. If that was always unwritten, the key was in no pass.

**Fix.** A checkpoint that writes a new purge copies the table as it writes it, and passes begin from that copy. That also removed the search for the last written purge.

**Cost.** A checkpoint with a new purge copies up to 4,096 references to keys while it holds the store's lock.

**Test.** `a_later_purge_that_is_not_written_yet_does_not_hold_up_an_earlier_one`. The tester's script needs a busy host to fail.
