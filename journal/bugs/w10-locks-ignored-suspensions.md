# W10: A lock's holder did not count the time for which it was suspended

**Cause.** All three libraries and `lock` went by the monotonic clock, which stands still in a suspension. A holder that woke up went on for the rest of its time, beside the next holder.

**Fix.** A deadline is kept on `CLOCK_BOOTTIME` too, and has come once either clock says so. Timers do not count suspensions either, so a lock reads the clock
every 50 ms. The alarms of `lock` and its watchdog are on the boot clock, and fire as the machine wakes. Outside Linux the time of day is the second clock.

**Tests.** `a_holder_counts_the_time_for_which_its_machine_was_suspended` for Rust and the CLI, and its namesakes in Go and Python. They move the clock: no real machine was suspended.

**Cost.** Twenty wake-ups a second for each lock that is held.

**Attacked.** By reading only: each deadline of a holder in the three libraries, `lock` and its watchdog was followed to its clock. All count suspensions, from before the first sending. Nothing was found.
