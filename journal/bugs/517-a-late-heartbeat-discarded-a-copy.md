# 517: One late heartbeat discarded the copy that regains history

**Found by** an independent tester (a model), on real processes, while trying to break the second fix of 103. No release had it.

**How it showed.** On a link of 32 Mbit/s, a copy was given up at 29.3 of 30 MB, and none followed in 80 s. The replica does not serve during an attempt.

**Cause.** The copy ran only while no needed peer's heartbeat was overdue, and it fills the link itself.

**Fix.** Once it runs, a peer counts for as long as its report of space does, which is 4 s.

**Cost.** If a peer dies during the copy, this store applies nothing for up to 4 s more.

**What is left.** The replica still does not serve during the copy. The tester's script passes, but a lease of 3 s that was renewed through that replica ran out.
A replica whose disk can never hold the history began and gave up three copies in 15 s. That is not traced.

**Test.** `a_copy_of_history_outlasts_late_heartbeats_but_not_its_peers_reports` fails without the fix.
