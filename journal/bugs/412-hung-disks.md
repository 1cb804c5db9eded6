# 412: What a hung disk still did

**Found by** a reader (a model), in what three earlier entries had left open.

- [A lookup that hangs](hung-lookup-hung-the-port.md) holds the store's lock, for which the port's threads waited 10 s.
  **Fix:** they give up once one and the same lookup has taken 0.8 s. A slot that is only long still gets 10 s, so a busy host
  or many slow lookups refuse nobody. Waiting without the thread was rejected on paper: about forty callers would change, and
  `block_in_place` runs out of threads. `a_thread_of_the_port_is_not_held_up_for_seconds_by_a_lookup_that_hangs` failed before.
  It runs no real process, since the tests' disks can hold up only syncs.
- [A hung disk that nothing has met](hung-disk-was-ready.md) counted as ready, since only calls under way were watched.
  **Fix:** a replica sets the time of access of `wal/` and `store/` and syncs them every second, and a follower its folder every
  10 s. The first version ignored that sync's errors, and so could have hidden a failed sync. It now stops the process as any
  other does. `a_replica_whose_disk_has_hung_is_not_ready_though_nobody_writes` failed before. The follower's probe has no test.
- [A replica whose overwrites were refused](refused-overwrites-closed-the-ports.md) gave no read. **Gone** with [the fix of
  108](108-unsynced-mark-was-trusted.md):
  `a_replica_that_cannot_mark_its_last_votes_serves_stale_reads_and_votes_when_it_can` passes.

**Cost.** Two syncs a second at each replica, which were not timed. They also hide from the lab's power losses a missing sync of
those folders that is over a second old. The port is still silent for 0.8 s, and a lookup that takes longer now refuses calls until
its slot is applied.

An independent tester (a model) showed a further cost: one lookup of 1.5 s ends the node's open subscriptions and watches with `UNAVAILABLE`. Our libraries and
etcd's client resume, and curl does not. It also brought [263](263-a-written-grant-was-told-not-done.md) within reach.

**Fix of that.** A slow lookup now refuses only those who need the machine itself. The summary, which needs no lock, is refused after 10 s as it was before. Subscriptions and watches take their revisions from the summary, and
one that needs the machine for its header looks again every 100 ms. A replica whose peers go on still sends its subscribers away after 5 s. `open_streams_outlast_a_slow_lookup` failed before. It holds a real process's reads up for 4 s.
