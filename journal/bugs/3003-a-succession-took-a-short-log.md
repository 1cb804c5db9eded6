# 3003: A succession took a short log, and stopped the whole one

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** A survivor on a small disk was one entry ahead of another that had the whole log. The successor lacked most of the retained log, with no warning.

**Cause.** Survivors are sorted by position, and only a backfill asked for `--partial`.

**Fix.** If the furthest survivor has a short log or history, and another survivor or the backup has more, the command refuses without `--partial`. So it does for a partial backup that is ahead of a survivor with more. If nobody has more, it warns.

Taking the older log from the other survivor was not built. Survivors that reach each other catch up by themselves, and the one with the whole log is then preferred.

**Cost.** One more refusal.

**Tests.** `a_short_log_is_not_taken_over_a_whole_one_unless_the_operator_says_so`.
