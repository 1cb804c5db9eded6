# 4111: A restart of an idle cluster left a hole

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** The job raised its alert after every restart of the only replica, or of all.

**Cause.** A replica resumed only from a slot in its history, and the archive's last one was just before that.

**Fix.** The history remembers where it begins. And if only slots without entries are lost, neither the job nor `backups` calls that a hole.

**Tests.** `a_restart_of_an_idle_cluster_leaves_no_hole` and `slots_without_entries_leave_no_hole`.
