# `vouch` accepted a clock that `restore` refuses

**Found by** an independent tester (a model), on real processes of release 0.2.0. Only a one-line account of it was kept.

**How it showed.** After a `vouch` on a host with a wrong clock, fencing tokens went backward.

**Cause.** A move jumps to the time in microseconds, so as to pass every position that a lost log may have used. `vouch` took the clock unchecked, and with one that was behind, the log skipped a single position.

**Fix.** `vouch` makes the check of `restore`, against its store's position. It takes `--first-position` too, or a log that was once restored far ahead could never be moved. No format has changed.

**What is left.** As for a restore, a clock that is wrong but plausible cannot be detected.

**Test.** `nobody_can_vouch_by_a_clock_that_is_behind_the_log` puts the log ahead of the clock. It needs the new option, so it was not run on the old code.
