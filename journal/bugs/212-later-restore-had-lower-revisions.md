# 212: A later restore began at lower revisions

**Found by** an independent tester (a model). An older backup was restored, and then a newer one. A watcher that came from the first restore was not told "compacted" by the second, and heard nothing.

**Cause.** The revision rose by the gap's length. A backup with many entries for each revision has a shorter gap, and so ended lower, by more than the microseconds between the restores.

**Fix.** The revision begins at the new position, which is the time. A cluster makes at most one revision for each position, so that orders all restores as it does their positions.
`max(old rule, position)` was the first idea. It fails for an imported cluster, whose revision is ahead of its position by an amount that differs from backup to backup. So that lead is dropped
when the position is over a thousand times the revision, and kept for a short jump from `--first-position`.

By reading, a backup from before there were revisions got no compaction. A restore now begins revisions first. That is [232](232-old-backup-was-not-compacted.md).

**Cost.** None. A restore follows the rule at every cluster version, since one binary writes all the folders. A move follows it from version 3 on.
An imported cluster that 0.2.0 had already restored at first kept its lead, since its revision is about its position. So the lead is now weighed against the gap, and dropped if it is under a thousandth of that.

**What is left.** A greater lead stays, because the old cluster's revisions may have passed the new position. `a_restore_drops_a_lead_of_billions_that_an_earlier_release_has_kept` is expected to fail.

**Test.** `a_later_restore_has_higher_revisions_whichever_backup_it_is_of`, seen to fail with the old rule.
`a_restore_drops_the_lead_that_an_earlier_release_has_kept` has the second rule.

**Closed at cluster version 4.** No lead is kept any more. A cluster with 16 digits begins at its new position, and any other at [the time in ticks](280-restored-revisions-had-16-digits.md). `restore` and `vouch` refuse while the gap is under twice the lead. The expected failure became `a_log_with_16_digits_goes_on_from_its_new_position_whatever_its_lead`.
