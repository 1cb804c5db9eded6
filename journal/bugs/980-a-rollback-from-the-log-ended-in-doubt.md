# 980: A rollback from the log ended in doubt across regions

**Found by** a tester (a model), on three real replicas with wide-area delays and no fault.

**How it showed.** Three of four rollbacks to a position beyond the history exited with 6, an unknown outcome, and had changed nothing.

**Cause.** The command first asked a replica to plan the rollback, and planned it from the log only after `TRIMMED`. But the library had sent a second attempt, since the first was slow. It cannot know that attempt's outcome,
so it does not report the refusal as final. On loopback no second attempt is sent, so the tests passed.

The router made that likely. While it waited for one replica, it hedged the call to others that had already refused it, and the last new refusal ended the call whatever was open.

**Fix.** The first only had the command foresee the refusal, by a read. That left `--id`, each step of a large rollback, and every user of the libraries. Now, in all three routers, `TRIMMED` does not end an append that has an attempt open,
and the append goes to no replica that has refused it meanwhile. So the last refusal speaks for all.

**Test.** `an_append_that_every_replica_refuses_as_trimmed_is_known_not_to_be_written`, whose recording the Go and Python routers replay.
