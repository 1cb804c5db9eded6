# 4252: At version 4, a waiter's value outlives a purge

**Fixed.** It was what remained of 2000. **Found by** an independent tester (a model), who tried to break that fix.

**How it showed.** A lock's key was purged while a dead waiter's place lasted. A later backup had that waiter's value, and so had the store, even after the raise.

**Cause.** At version 4 the place keeps its value, so the pass wrote it into the fresh rows, and never looked again. A store cannot leave it out, since a handover and the table's limit depend on it.

**Fix.** The pass does the rows again once every claim from before it has lapsed or been repeated, and a backup does not trust a pass that still waits for that. At version 4 the purge's answer waits for the same,
for up to 8 s, and is `INVALID` otherwise. A backup itself never waits, since no place ends at a lone survivor.

**Cost.** At version 4, the purge of a contended lock takes up to 5 s. A pass may write the rows twice.

**Tests.** `at_version_4_a_waiters_value_leaves_the_rows_once_its_place_has_ended` and `a_dead_waiters_value_is_in_no_backup_after_a_purge_and_leaves_the_store`.
