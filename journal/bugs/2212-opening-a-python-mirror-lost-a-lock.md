# 2212: Opening a blocking Python mirror lost the program's lock

**Fixed.**

**Found by** an independent tester (a model).

**How it showed.** A file of a million keys stopped the background thread for 3 s, and a lock with a TTL of 2 s was lost.

**Cause.** The file was read on the thread that all blocking clients share. So were the comparison of two copies, and the wait for a reader of the copy.

**Fix.** The caller's thread reads the file. Comparing and applying run in the loop's executor.

**Cost.** One more hop between threads for each event. The constructor of the asyncio mirror still reads the file on its caller's loop, as it says.

**Test.** `test_a_blocking_mirror_leaves_the_background_thread_to_the_locks`.
