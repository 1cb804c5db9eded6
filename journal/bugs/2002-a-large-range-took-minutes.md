# 2002: A range of some thousand keys took minutes

**Fixed.** Found by an independent tester (a model), on release 0.4.0.

**How it showed.** etcd's `Range` of 10,000 keys that had been overwritten 100 times took from 6 s to minutes, and a whole core. `list` gave them in 0.1 s.

**Cause.** A turn of 20 ms found 4,096 keys in the index, fetched their entries, and then looked at the clock after each key that it returned. Once the first two steps took 20 ms, each turn kept one key and threw the rest away. `list` and snapshots had the same loop with a longer turn.

**Fix.** A page is filled in batches. The first has 32 keys and ignores the clock. Each later one has twice as many as all before it, and keys that are already fetched are always returned. So a turn keeps at least a third of its work, whatever slows it.

| option | why not |
|---|---|
| Only return what is already fetched | Entries are fetched in order of position, and returned in order of key. A fetch that is cut short has holes from the first key on. |
| Shrink the batch after a turn that overran | A listing keeps no state between its pages. |
| Give each step a third of the turn | On a busy host one preemption uses up all three, and the gain is one key again. |
| Allow 256 reads after the time is up | On a disk that takes 10 ms, each turn would take 2.5 s. |

The test showed one more such loop. Keys in a memtable that were written after the page's position were passed without being counted, and without a look at the clock.

**Cost.** Neighbours in the log share a read only within a batch. A page of 5,000 keys that lie shuffled in 500 kB makes 184 reads, where it made 2. Keys that were written in order, or lie far apart, cost what they did. A listing's page now ends after 0.5 s, not 2.5.

**Test.** `a_range_in_short_turns_wastes_only_a_bounded_share_of_its_reads`, whose clock counts reads. The tester's range takes 0.16 to 0.29 s.
