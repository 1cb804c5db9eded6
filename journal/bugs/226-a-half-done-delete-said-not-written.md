# 226: A delete that was half done said "not written"

**Found by** an independent tester (a model). Rust's `delete_all` lost its right after thousands of keys, and returned the last step's `Denied`. And
the command line told the user to repeat a stepwise delete under one step's ID, which it then refused.

**The cause.** One step's error was passed on as that of the whole.

**The fix.** Once a step has deleted keys, any failure is `OutcomeUnknown`, with the count and the cause in its message, as it already was over HTTP.
Go and Python had the same mistake, and do the same. The command line says to repeat the command as it is. The cost is that a program no longer gets
the cause's own kind of error there.

**Tests.** `a_delete_that_fails_half_way_does_not_say_that_it_wrote_nothing` in three languages (Go's and Python's were seen to fail without the fix), and
`a_stepwise_delete_in_doubt_says_to_repeat_it_as_it_is`, which fails against the binary of release 0.2.0.
