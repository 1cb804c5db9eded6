# A replica that was behind when every disk filled gave up its store, and did not say why reads failed

**How it showed.** `replicas_without_a_free_byte_wait_and_say_so` failed once in the test command. One replica happened to be behind when another program took every byte of all three disks.

**Cause.** Its copy of the peers' state did not fit, so after 2 s it deleted its store. The other program took that space too, and the replica answered no stale read. Also, a replica that lags sent a linearizable read elsewhere with
"catching up", where its peers say `DISK_FULL`.

**Fix.** A voter keeps its store while no peer has any room, since nothing could commit whatever it freed. While the disks are stalled, a replica that lags gives the same answer as its peers.

**Test.** `a_replica_that_is_behind_when_no_disk_has_a_free_byte_keeps_its_store_and_says_so` failed without either part.

**Attacked.** With five replicas that made a wait for ever. One is dead, two are ahead, and two lag with old states in the way of a copy. The laggers' WALs are freed only once a third store advances, and with no room at any peer neither
gave way. So a voter now also discards its store if the peers that keep up are no majority, unless another program has taken the last of its own disk, which its own writes never do:
`two_old_stores_that_the_wals_wait_for_give_way_although_no_peer_has_room`. Batches alone did not get there, since they stop half a unit short; it took a few kilobytes of other files.

A dead peer's last report also counted as room, so a store could be given up in vain. Only current reports count now: `a_dead_peers_last_report_is_no_reason_to_discard_a_store`.
