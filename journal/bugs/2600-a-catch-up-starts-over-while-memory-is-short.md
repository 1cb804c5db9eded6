# 2600: A catch-up starts over for ever while memory is short

**Fixed.** **Found by** an independent tester (a model), on real processes of release 0.4.0.

**How it shows.** The cluster has 299,000 keys with a TTL, which the default quota allows, and a full table of request IDs. One replica is paused under 5,000 appends a second. Afterwards it copies the state every 3 s,
and stays "catching up". Twelve million request IDs, with the memory limit that the manual advises for them, do the same without any lease.

**Cause,** by reading. A catch-up builds a second set of tables ([2601](2601-a-catch-up-passes-the-memory-limit.md)), so memory turns short in every round, as the log confirms. `review_space` tells agreement so with the flag of a full disk.
Agreement then drops the slots that it had kept for after the copy, and the replica needs another.

**Fix.** Short memory is no longer the flag of a full disk. It drops only the slots that our own store has synced, which were kept for peers, and reads fewer spilled slots ahead. The slots that
pass during a copy go to the WAL as usual. And the second set of tables is gone.

**Cost.** A replica whose store is slow, and whose memory is short, holds up to two histories of slots, where it used to drop all that a majority had stored and then copy the state.

**Test.** `a_catch_up_ends_under_load_although_it_makes_memory_short` was an expected failure, with copies for 10 s and more. They now take 2 s, as with enough memory. The player tells a replica
that memory is short while it copies, and a round trip of 600 ms stands for the seconds that real tables took to load.
