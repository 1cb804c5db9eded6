# A replica whose reads had hung kept its followers and subscribers

**How it showed.** The check of the promises (`stalled-disks`, seed 63000) hung every disk call at three replicas for 44 s. A follower stayed with one of them although it had a sound source, and answered no linearizable read.

**Cause.** [E3's fix](e3-hung-store.md) sends subscribers away once the store stops applying. But applying changes only memory, so here it went on, and the replica's pulses were sound. The one read
that feeds all subscribers had hung, and each went on getting heartbeats at its old position.

**Fix.** While any read of the store is 10 s old, all reads fail with `UNAVAILABLE`, those that wait too. That ends subscriptions, and the clients then try other replicas. Followers share the code.

**Test.** `while_a_read_hangs_all_readers_are_sent_elsewhere`. The world passes with that seed now.

**Cost.** One read that hangs now fails those that other threads could have served from memory. A process that wakes from a long pause in the middle of a read may refuse others until that read ends.

**Attacked.** It broke on a real process whose disk took 4 ms for each read. One page of a listing is up to 4,096 reads, and took 17 s. From its tenth second it failed, and so did every other read.
A page now ends after 2 s, so only a few reads in a row can pass for a hang. `a_long_listing_on_a_slow_disk_is_not_taken_for_a_read_that_hangs` failed before. A page of the log reads a megabyte or so in order, and was not tried.
`stalled-disks` passed with the four seeds that had failed.

The short page was attacked in turn, by reading only. The time is looked at only after a key has been noted, so such a page moves on and has a `next_page`, even if it is empty. The three clients and the CLI go by `next_page` alone.
A snapshot ends, for all of them and for a follower, only with the first part of the tail. No test has a client meet a page that time has cut.
