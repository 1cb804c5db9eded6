# 412: What a hung disk still does (partly open)

**Found by** a reader (a model), in what three earlier entries had left open.

- [A lookup that hangs](hung-lookup-hung-the-port.md) holds the store's lock, for which the port's threads wait 10 s.
  **Open.** `a_thread_of_the_port_is_not_held_up_for_seconds_by_a_lookup_that_hangs` is expected to fail. It hangs a read of
  the index, and makes the call that those threads make. It runs no real process, since the tests' disks can hold up only
  syncs.
- [A hung disk that nothing has met](hung-disk-was-ready.md) counts as ready, since only calls under way are watched.
  **Open.** `a_replica_whose_disk_has_hung_is_not_ready_though_nobody_writes` is expected to fail.
- [A replica whose overwrites were refused](refused-overwrites-closed-the-ports.md) gave no read. **Gone** with [the fix of
  108](108-unsynced-mark-was-trusted.md):
  `a_replica_that_cannot_mark_its_last_votes_serves_stale_reads_and_votes_when_it_can` passes.

**No fix was tried.** The first needs about twenty callers to wait without their thread. The second needs a regular sync on
an idle replica.
