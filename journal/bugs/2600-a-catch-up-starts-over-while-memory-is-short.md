# 2600: A catch-up starts over for ever while memory is short

**Open.** **Found by** an independent tester (a model), on real processes of release 0.4.0.

**How it shows.** The cluster has 299,000 keys with a TTL, which the default quota allows, and a full table of request IDs. One replica is paused under 5,000 appends a second. Afterwards it copies the state every 3 s,
and stays "catching up". Twelve million request IDs, with the memory limit that the manual advises for them, do the same without any lease.

**Cause,** by reading. A catch-up builds a second set of tables ([2601](2601-a-catch-up-passes-the-memory-limit.md)), so memory turns short in every round, as the log confirms. `review_space` tells agreement so with the flag of a full disk.
Agreement then drops the slots that it had kept for after the copy, and the replica needs another.

**Workaround.** With 240,000 such keys, or a memory limit of 2 GiB, the catch-up ended.

**What it would take.** Short memory should move those slots to the WAL, and only a full disk should drop them. That has not been tried.

**Expected to fail:** `a_catch_up_ends_under_load_although_it_makes_memory_short`. The player tells a replica that memory is short while it copies. The copies then go on for 10 s and more, against 3, which confirms the cause.
It needs a round trip of 600 ms, which stands for the seconds that real tables take to load. At 400 ms the copies took 4 or 5 s, and at 200 ms no longer than usual.
