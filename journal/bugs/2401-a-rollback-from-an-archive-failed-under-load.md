# 2401: A rollback from an archive always failed on a busy cluster

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** It exited with 8 if one retention of log was written during its replay.

**Cause.** It noted the present position before the replay, and needed the log from there.

**Fix.** It notes it afterwards.

**Cost.** Without `--seen`, a write during the replay is rolled back too, like one just before the command.

**Tests.** `a_replay_that_outlasts_the_log_succeeds_and_one_that_is_ended_leaves_no_values_behind`.
