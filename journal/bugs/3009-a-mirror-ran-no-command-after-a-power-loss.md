# 3009: After a power loss, a mirror that was cut off never ran its command

**Fixed.**

**Found by** an independent tester (a model).

**How it showed.** `current` was whole, but the command did not run, and the mirror advised emptying the site's only copy. On XFS `status.json` was empty, and stayed so.

**Cause.** The folder is synced and the library's file is not, so that was behind. The loop skipped everything until the cluster had closed the gap.

**Fix.** Running the command and writing the status no longer depend on the library's copy. Only a switch does. The status is synced before it is renamed, and the advice
is gone.

**What else we tried.** Syncing the library's file before each switch would not help when that file is damaged or lost.

**Cost.** One sync of a small file, about every second.

**Test.** `after_a_power_loss_the_command_runs_on_the_version_that_was_synced`.
