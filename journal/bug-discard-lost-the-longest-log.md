# A crowded replica discarded entries that only it retained (open)

**How it showed.** It was suspected by reading. A replica with a larger `retained_bytes` than its peers returned, and had no room for their state beside its own. It deleted its store, and with it entries that
were within its retention and that the peers had trimmed.

**Cause.** A store counted as redundant once a majority held all that *they* retain.

**Fix.** Each report of room also says how much log its replica is asked to retain. A replica that keeps more than any peer is asked to does not discard its store.

**Test.** `a_crowded_replica_keeps_the_entries_that_only_it_is_asked_to_retain`.

**Cost.** Such a replica stays out of room, and serves stale reads, until an operator enlarges its disk or lowers its `retained_bytes`. It cannot tell how much log it has missed, so it also waits where all its entries are by now beyond its retention.
Replicas with equal settings are not affected. A report is a few bytes longer, in wire version 8.

**What is left.** With equal settings, a replica still discards its store if every peer's file system is too small for that retention, and its own is larger. The cluster then retains what fits the peers.
Going by what fits would keep the largest of three nearly equal disks away for good, though nobody had asked it to keep more.

**Attacked.** That remainder is real: on disks of 300, 100 and 100 MB, the first replica deleted an entry that lay 26 MB back in its retention of 62, and that both peers had trimmed.
`a_crowded_replica_keeps_the_entries_that_its_peers_disks_are_too_small_for` is expected to fail. By reading, two crowded replicas that both retain more than the rest can likewise each count on the other.
No cure was built. One that also lets the replica return would have to discard the old keys and keep the old log, and on a crowded disk that log may be just what is in the way.
