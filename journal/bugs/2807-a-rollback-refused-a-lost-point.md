# 2807: A rollback refused a point that a successor had given up

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** It failed with "of another history" after its dry run had listed the changes.

**Cause.** It first asked the replica to plan, with the archive's position.

**Fix.** With an archive the command plans. The replica checks only the purges after those that the archive knows, since it cannot tell which the successor has only repeated.

**Cost.** With `--id` the position sent must not change between attempts, so a key whose purge was repeated is refused there.

**Tests.** `what_a_successor_gave_up_comes_back_unless_it_was_purged`.
