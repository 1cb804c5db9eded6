# Looking a slot's keys up ahead

**The problem.** [Overwrites among 50 million keys](sizes-of-0.4.0.md#keys) ran at a sixth of the rate among 100,000, where the aim is half. Each must find the version that it replaces: a filter for each run, a read of a leaf, and a
search of that leaf. That took 7 of the 9 µs on the one thread that applies, and no part of it was over a seventh.

| option | verdict |
|---|---|
| Make the search cheaper | On paper: the system call and the copy of 4 KiB alone take as long as the whole of a cached overwrite, so half is out of reach. |
| Write without knowing the old version | Quotas, revisions, leases and conditions all need it at once. |
| A larger cache of latest versions | 100 million keys take 4 GB. |
| Look up slots while they wait in the queue | The runs may change before the slot is applied, so each result would need checking, and a queue forms only once the replica is late. |
| **Share the searches of the slot that is being applied** | Chosen. The runs cannot change meanwhile, so a result needs no check. It also overlaps the reads if the index is not in the page cache. |

**When.** It costs a second decoding of the slot, which is wasted on new or cached keys. So a slot begins as before, and hands out its other keys only once it has found 16 in the runs, in at least one lookup of eight. Nothing is
remembered between slots, so there is no controller.

**Who.** The store has no threads. A node lends it up to three of its runtime's blocking threads, and the simulator lends none, so no simulated history changes. The applying thread never waits for one: if its key is under way
elsewhere it takes later keys, and then searches by itself. A helper's error is dropped, and the applying thread meets it again.

## What it gained

The store alone: `measure --overwrites 4000000 --value-bytes 24 --batch 250 --slot-writes 4000`, on four cores that also made the load, checkpointed and merged. One run each, and the last two tenths of each. Both runs among 12 million ended with the same hash of results.

| keys | helpers | overwrites a second | the applying thread, µs each |
|--:|--:|--:|--:|
| 12 million | 0 | 163,000, 165,000 | 6.1, 6.0 |
| 12 million | 3 | **303,000, 332,000** | 2.9, 2.7 |
| 100,000 | 3, which never start | 804,000, 929,000 | 1.2, 1.1 |

That is twice the rate, and 37% of the rate among few keys, where it was 19%. Seven threads shared the four cores, so the applying thread still did some of the searching. A new key costs it 2.1 µs, which is about the least that this design can reach: 50%.

**It saves no processor time.** Three replicas with 100 million keys, on four cores in all, overwrote 65,000 a second against 211,000 among 100,000. Without spare cores nothing is gained.

**What is left.** The search's profile is flat: comparing keys 10%, the kernel's copy and its page lookup 16%, the search of nodes 8%, choosing trees 5%, and the cache of nodes 9%. Leaves that are read only once could skip that cache. Mapped files would spare the copy,
but a damaged disk would then kill the process.
