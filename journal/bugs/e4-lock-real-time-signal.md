# E4: `lock` renewed for ever after its command died of a real-time signal

**Cause.** `nix` has no name for such a signal. Its `waitpid` reaped the child and returned an error, so the watchdog never learned of the end.

**Fix.** The watchdog waits through `rustix`, which gives the number.

**Test.** `a_command_that_dies_of_a_real_time_signal_frees_its_lock`. **Cost.** None.

**Attacked.** Commands were killed with the signals 34 and 64, and a descendant and the watchdog were sent 40. `lock` ended each time, with the right code.
