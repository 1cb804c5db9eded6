# 746: `lease grant` did not say that leases were held back

**Found by** a model that checked the manual against real processes. It came with the fix of 218, so no release had it.

**How it showed.** After a restore, the command said only that a condition had failed.

**Cause.** Only the commands for locks explained that refusal, since grants used not to be held back.

**Fix.** `lease grant` gives the same explanation. It costs nothing.

**Test.** `the_command_line_says_why_a_grant_is_held_back`, which was not run without the fix.
