# 2809: A mirror never recovered from a full disk

**Fixed.**

**Found by** an independent tester (a model).

**How it showed.** Large values filled its disk. It exited at every start, though they had been deleted.

**Cause.** The command wrote out its old copy before it took anything newer. The libraries had the same mistake: they had to write each event on the way, including those
that did not fit.

**Fix.** If the first version does not fit, the command catches up and tries once more. If an event does not fit, a library takes a snapshot, and fails only if that does
not fit either. Both remove what a failed write has left.

**Cost.** A snapshot for each attempt on a full disk. The disk must still have room for the new, smaller version beside the old.

**Test.** `the_command_starts_again_once_the_keys_fit_its_disk`, and `a_mirror_gets_past_values_that_did_not_fit_its_disk` in all three languages.
