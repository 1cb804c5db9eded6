# 2211: A restarted mirror changed the previous version under its readers

**Fixed.**

**Found by** an independent tester (a model).

**How it showed.** A reader got the old certificate with the new key, 2 s into an interval of 15 s.

**Cause.** A start at once made the previous tree its spare, and switched.

**Fix.** It waits out the rest of the interval, by the age of the link. Meanwhile it runs `--exec` on the version that is shown.

**What else we tried.** A fresh spare would spare the readers, but still switch twice in an interval, and link every key again.

**Cost.** A restart soon after a switch shows no change and a `fresh_at_ms` of `null` for up to an interval, and runs the command twice. A clock that is set forward
across the restart shortens the wait.

**Test.** `a_restart_leaves_the_previous_version_to_its_readers`.
