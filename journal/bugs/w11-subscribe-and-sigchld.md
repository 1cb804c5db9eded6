# W11: Python's `subscribe()` began late, and `lock` lost its exit code

**`subscribe()`** promised entries "from now on", but asked a replica only at the first iteration. What was appended in between was missed.
Now the call asks for a pulse at once, and the subscription begins after that pulse's position. The client's own appends wait for the pulse, so none can come before it.
Starting from the last pulse would have needed no wait, but that can be 30 s old. The cost is one round trip for an append that follows the call at once.
Another client's append can still come within that round trip; a `start` rules that out. Rust and Go say that they begin at the first event, and do.
Test: `test_a_subscription_begins_when_it_is_made`.

**`lock`** exited with 1 for a good command if it was started with SIGCHLD ignored, since the kernel then discards how a child ends. It now catches
the signal before it starts the watchdog. Test: `an_exit_code_is_passed_on_though_sigchld_is_ignored`.

**Attacked.** `lock` was started with every signal blocked, and with every signal ignored, and passed on its command's exit code. `subscribe()` was only read: an old pulse makes it begin too early, never too late. Nothing was found.
