# 736: A follower that is upgraded on a full disk acknowledges no append

**Found by** an independent tester (a model), on real processes, while trying to break the second fix of 107. It is open, and worse than in 0.2.0.

**How it shows.** Every put is written, and answered with `OUTCOME_UNKNOWN`. The follower says that it is ready.

**Cause.** A full follower must save its course before it acknowledges. The old folder has no files for that, and there is no room to make them.

**No fix was tried.** To acknowledge anyway would bring back 107, which loses appends. The follower could make room in its own copy, or at least refuse before it forwards.

**Test.** `a_follower_that_is_upgraded_on_a_full_disk_acknowledges_appends` is expected to fail.
