# 4442: Beside a successor, an unreadable old piece blocked restores to earlier points

**Fixed.** **Found by** an independent tester (a model), who tried to break the fix of 4230.

**How it showed.** The key of the oldest pieces was lost. A later point restored, until a successor wrote to the same archive.

**Cause.** A restore did without only what pruning would delete, and pruning keeps every piece of restrictions while a later history exists.

**Fix.** A restore, and `backups --last`, need no piece that was replaced before their snapshot. Since [4232](4232-a-revoked-right-returns-beside-a-successor.md) a successor's pieces show its start themselves, and where they do not, `restore` names the keys in question.

**Tests.** `a_restore_does_without_restrictions_from_before_its_snapshot_that_cannot_be_read`.
