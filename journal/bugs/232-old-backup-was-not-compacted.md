# 232: A restored backup of 0.1.0 compacted no revision

**Found by** an independent tester (a model), on real processes. A client with a revision of the lost history was not told to read afresh. The script was lost, so the cause is from reading the code, and was shown again only by the test below.

**Cause.** Such a log has no revisions of its own, and a compaction did nothing before they had begun.

**Fix.** A restore begins revisions first. That came with [212](212-later-restore-had-lower-revisions.md), and costs nothing.

**Test.** `a_backup_from_before_there_were_revisions_is_compacted_by_its_restore`.
