# 2407: An interrupted rollback left the decrypted store

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** After SIGTERM, `TMPDIR` kept every value, purged ones too.

**Cause.** The folder was removed only on return.

**Fix.** SIGINT, SIGTERM and SIGHUP remove it, in a restore too, unless they are ignored. A rollback first removes the user's earlier folders that no process has locked.

**Tests.** `a_replay_that_outlasts_the_log_succeeds_and_one_that_is_ended_leaves_no_values_behind`.
