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
