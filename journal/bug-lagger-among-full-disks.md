# A replica that was behind when every disk filled gave up its store, and did not say why reads failed

**How it showed.** `replicas_without_a_free_byte_wait_and_say_so` failed once in the test command. One replica happened to be behind when another program took every byte of all three disks.

**Cause.** Its copy of the peers' state did not fit, so after 2 s it deleted its store. The other program took that space too, and the replica answered no stale read. Also, a replica that lags sent a linearizable read elsewhere with
"catching up", where its peers say `DISK_FULL`.

**Fix.** A voter keeps its store while no peer has any room, since nothing could commit whatever it freed. While the disks are stalled, a replica that lags gives the same answer as its peers.

**Test.** `a_replica_that_is_behind_when_no_disk_has_a_free_byte_keeps_its_store_and_says_so` failed without either part.

**Attacked.** By reading alone. With three replicas, the peers that allow a discard are a majority, and can free their WALs without it. With five, [a wait for ever](bug-suspected-by-reading.md#no-discard-while-every-peer-is-full) seems possible.
A dead peer's last report still counts as room, so the store can still be given up in vain then. A majority has all that it holds.
