# 726: Python's blocking client dropped callbacks at the end of a program

**Found by** an independent tester (a model), on real processes, before release 0.3.0.

**How it showed.** A program noted the outcomes of 1,000 appends from callbacks, waited for every future, closed its client and ended. As
few as 313 were noted.

**Cause.** The fix of [407](407-a-callback-hung-the-blocking-clients.md) moved callbacks to a daemon thread, which nothing waited for.

**Fix.** `close()` and the interpreter's exit wait for the callbacks that are due. They give up once no callback has begun for 20 s, and a
callback that closes a client does not wait for itself.

**Test.** `test_closing_waits_for_the_callbacks_of_finished_appends`. The suite that has it, `the_blocking_python_client`, failed before the
fix. The wait at an exit without `close()` has no test.
