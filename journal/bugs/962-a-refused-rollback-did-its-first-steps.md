# 962: A rollback that was bound to be refused did its first steps

**Found by** `a_large_push_is_shown_refused_whole_and_undone_in_steps_that_stop_at_a_refusal_and_resume`, which had not been run since the fix of [980](980-a-rollback-from-the-log-ended-in-doubt.md).

**How it showed.** With `--in-steps --seen P`, and one key in the middle written after P, the command rolled back 999 keys and then stopped. It said so, and overwrote nothing newer. Before, it had changed nothing.

**Cause.** The command used to offer the whole rollback to a replica first, whose guard refused it before its size did. 980's fix skipped that offer, and nobody had noticed that it was also the early check.

**Fix.** Before its first step, the command reads the log since P, and checks every step's keys against it. Each step keeps its own guard from P on.
