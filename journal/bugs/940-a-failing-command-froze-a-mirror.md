# 940: A failing command froze a mirror

**Found** by its author (a model), on reading the loop again. It was never released.

**How it showed.** With `--interval` over 5 s and an `--exec` command that failed, `quorumline mirror` never switched again. So the change that
would have mended a bad configuration never arrived.

**Cause.** Every run of the command began the interval anew, and a failed command runs again after 5 s.

**Fix.** Only a switch, with its first run, begins the interval.

**Test.** `a_command_that_keeps_failing_holds_back_no_change`. The same steps by hand failed with the earlier binary.
