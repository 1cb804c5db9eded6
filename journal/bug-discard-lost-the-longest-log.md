# A crowded replica discarded entries that only it retained

**How it showed.** It was suspected by reading. A replica with a larger `retained_bytes` than its peers returned, and had no room for their state beside its own. It deleted its store, and with it entries that
were within its retention and that the peers had trimmed.

**Cause.** A store counted as redundant once a majority held all that *they* retain.

**Fix.** Each report of room also says how much log its replica is asked to retain. A replica that keeps more than any peer is asked to does not discard its store.

**Test.** `a_crowded_replica_keeps_the_entries_that_only_it_is_asked_to_retain`.

**Cost.** Such a replica stays out of room, and serves stale reads, until an operator enlarges its disk or lowers its `retained_bytes`. It cannot tell how much log it has missed, so it also waits where all its entries are by now beyond its retention.
Replicas with equal settings are not affected. A report is a few bytes longer, in wire version 8.

**What is left.** With equal settings, a replica still discards its store if every peer's file system is too small for that retention, and its own is larger. The cluster then retains what fits the peers.
Going by what fits would keep the largest of three nearly equal disks away for good, though nobody had asked it to keep more.
