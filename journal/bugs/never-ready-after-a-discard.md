# A replica that had discarded its store never became ready

**How it showed.** `one_small_disk_stops_nothing_and_its_replica_returns_once_the_keys_fit` failed three runs of four. The replica had copied the keys, and served and voted, but went on saying "fetching the older log".

**Cause.** Two fixes met. [A store without the note that it was once whole](l7-ready-before-the-backfill.md) is not ready until it has the log, and the note went with the discarded store.
And [no trimming](l4-low-disk-trimmed-the-log.md) makes room for that log on a disk that the keys leave low. So a replica whose keys fitted did not return.

**Fix.** The new store inherits the note. A replica that has its vote discards only what a majority of the others hold, log included, so it is like one that was away. A replica that was under repair has no note for its disk ID, and waits as before.

**Test.** `a_replica_that_has_discarded_its_store_is_ready_without_space_for_the_log`.

**Cost.** None. The note passes through memory, so a crash in the moment between the two stores loses it. The replica then waits for the log.

**Attacked.** By reading alone, which found no loss. But the note is easier to lose than said above: any restart before the new store has passed [`reached`](w5-lost-disk-answered-too-soon.md)
deletes it, and the replica then serves and votes, but is not ready until it has the log.
