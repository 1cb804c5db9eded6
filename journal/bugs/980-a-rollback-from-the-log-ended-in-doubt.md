# 980: A rollback from the log ended in doubt across regions

**Found by** a tester (a model), on three real replicas with wide-area delays and no fault.

**How it showed.** Three of four rollbacks to a position beyond the history exited with 6, an unknown outcome, and had changed nothing.

**Cause.** The command first asked a replica to plan the rollback, and planned it from the log only after `TRIMMED`. But the library had sent a second attempt, since the first was slow. It cannot know that attempt's outcome,
so it does not report the refusal as final. On loopback no second attempt is sent, so the tests passed.

**Fix.** Without `--id`, the command first reads as of that position, and asks the replica to plan only if the read succeeds. With `--in-steps` it always plans by itself.

**What is left.** The same can happen with `--id`, where a repeat of the command is safe, and if the history passes the position between the read and the write.

**Test.** None in the suites, which have no wide-area delays for the command line. The tester's script was repeated by hand.
