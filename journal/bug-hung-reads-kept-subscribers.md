# A replica whose reads had hung kept its followers and subscribers

**How it showed.** The check of the promises (`stalled-disks`, seed 63000) hung every disk call at three replicas for 44 s. A follower stayed with one of them although it had a sound source, and answered no linearizable read.

**Cause.** [E3's fix](bug-e3-hung-store.md) sends subscribers away once the store stops applying. But applying changes only memory, so here it went on, and the replica's pulses were sound. The one read
that feeds all subscribers had hung, and each went on getting heartbeats at its old position.

**Fix.** While any read of the store is 10 s old, all reads fail with `UNAVAILABLE`, those that wait too. That ends subscriptions, and the clients then try other replicas. Followers share the code.

**Test.** `while_a_read_hangs_all_readers_are_sent_elsewhere`. The world passes with that seed now.

**Cost.** One read that hangs now fails those that other threads could have served from memory. A process that wakes from a long pause in the middle of a read may refuse others until that read ends.
