# 1069: A voter that is catching up says that nothing commits

**Found by** an independent tester (a model) who was [following the manual](../following-the-manual-0.4.0.md).

**How it showed.** Of three replicas, one was dead, and one fetched the keys over a link of 16 Mbit/s while the majority needed its vote. After 25 s its `status` said "Nothing has committed
for 18736 ms, although a majority is heard. Look for disks that hang." Clients had 2,416 writes acknowledged in the last 10 s of that. The line appeared in three runs of three. It did not appear in the
one run in which the replica replayed the log instead. No write or read is affected.

**Cause.** The time of a standstill began anew only when the replica itself applied a slot, and one that copies applies none.

**Fix.** While a replica is not current, it also begins anew when the furthest peer applies a slot. A current replica still goes by its own, so `/readyz` fails as before if it alone is stuck.

**Test.** `a_needed_voter_that_is_catching_up_reports_a_standstill_only_if_there_is_one` fails without the fix. It also checks that such a voter still reports a true standstill. We did not repeat the run on real processes.
