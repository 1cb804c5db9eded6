# 4250: A follower that is silent at the raise never gets into the log

**Fixed.** It was what remained of 2305. **Found by** an independent tester (a model), who tried to break that fix.

**How it showed.** A follower was cut off, the version was raised to 5, and its replica then lost its disk. `wait` said that all followers had applied.

**Cause.** A replica told the log only of followers that were not silent.

**Fix.** It tells the log of every listed follower that the log lacks. Doing so only at the raise would have missed a replica that was down then, and a follower that falls silent before its first report is committed.
A lock keeps it from naming a follower again while it forgets that one.

**Cost.** The log keeps such a name for a week from then, and not from when the follower was last heard.

**Test.** `a_follower_that_is_silent_at_the_raise_becomes_known_to_every_replica`.
