# 425: An interrupted blocking `lock()` was renewed for nobody

**Found by** an independent tester (a model), on real processes, before release 0.3.0.

**How it showed.** A signal's handler raised just as Python's blocking client got a lock. The call failed, but the lock was renewed until
the client closed. That happened in 29 of 243 calls that were interrupted at about that time.

**Cause.** The caller only cancelled a future, which does nothing once that is done, and only from some way into the call.

**Fix.** Whatever ends `lock`, `try_lock` or `campaign` without a result, the background thread then cancels the wait or unlocks.

**Test.** `test_a_lock_that_its_interrupted_caller_never_got_is_released` failed before the fix.
