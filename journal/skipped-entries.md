# What a catch-up may skip

**The problem.** A catch-up takes each key's latest entry, and fetches the rest of the log later. We had documented that as
a limit of *repairs*, and the simulator excused any run in which a store was lost during a backfill. But it needs no repair.
Of three replicas, one is down and one is behind; it votes, so appends commit. Then it jumps to the third's state and drops
its batches. Those entries are now on one disk, and losing that one disk loses acknowledged appends. The same goes for three
of seven. No test saw it, because the excuse was wider than the promise.

| option | why not |
|---|---|
| Backfill the newest first | It shortens the window from minutes to seconds, and leaves it open. |
| A voter keeps its batches until it has backfilled | A batch becomes an entry only given the state before it, and whoever had that state may have jumped too. |
| Fetch a short gap whole, as we did | The length of the gap says nothing of who holds it. |
| Fetch the whole gap before serving | Minutes instead of seconds after a long absence. |
| **Fetch whole what a majority may lack** | chosen |

Each replica reports how far its synced log has no hole. The source of a catch-up takes the position up to which every
majority has such a store, and tells the receiver, which fetches every entry after that before it jumps. So an entry is either
on enough stores, or has been skipped by nobody and can still be made from the voters' batches.

The source does the reckoning, since it remembers the last report of a dead peer and a returning replica does not. If it has
restarted since, the tail is the whole gap: slow, and safe. It never names entries that it skipped itself, or a bare majority
could wait for ever for a store that is down. Of two voters both must have an entry, since one may be leaving. The special case for short gaps is gone, as the tail covers it.

**Removals had the same hole.** Replacing three hosts in a row, each as soon as the last one votes, could remove every store
with the older entries, with no disk failing. The removal of a live member is now refused while a majority of those that would
stay are still fetching. One that nobody hears can always be removed, since waiting would bring nothing back; it counts as a lost disk.

**Evidence.** The simulator now excuses a lost entry only if a majority of the disks was lost or new and not yet backfilled,
or if a member was removed unheard. With the tail switched off, the 154th seed lost an entry. It also checks the cause, that no store
skips an entry that a majority lacks, and that fails at the third.
