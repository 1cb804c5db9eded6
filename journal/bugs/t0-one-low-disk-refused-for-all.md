# T0 (a): One low disk told clients that all were full

**How it showed.** `no_replica_exits_when_the_last_bytes_or_inodes_are_taken_in_the_middle_of_its_writes` failed in about one run of seventy on a busy
machine. With one disk of three crowded, appends ended with "the replicas' disks are too full". A minority of low disks must stop no append.

**Cause.** A replica judges an append by the majority's room, and by its own WAL, which must take its lane. It answered `DISK_FULL` for both, and
clients take that as final. Its unit follows its capacity. So when another program took every byte while the replica held little, the longest command
was 98,940 bytes, although the majority had 49 MB to spare. The test failed if one of its first appends reached that replica just then.

**A sibling.** When a replica is cut off, its peers' reports expire one by one. For up to a second the current ones could be a bare majority
with a low disk in it, and the replica then said `DISK_FULL` although the others had room.

**Fix.** What only our own WAL cannot take gets `UNAVAILABLE`, "out of disk space", so clients go elsewhere. And a refusal is final only while a
majority's reports are under 2 s old, which ends before the first of them expires.

**Tests.** `a_replica_whose_own_disk_is_too_small_for_an_append_sends_its_client_elsewhere`,
`a_command_that_is_too_long_for_our_own_wal_is_final_only_if_the_majority_is_full_too` and
`a_replica_that_is_cut_off_does_not_blame_the_low_disks_whose_reports_expire_last`.

**Cost.** On full disks, a replica that has lost its peers' reports for 2 s says `BUSY` in place of `DISK_FULL`. That used to take 4 s.

**Attacked.** We read every source of `DISK_FULL`, for appends, barriers and subscriptions. Each rests on a majority's reports, and what rests on our own disk is `UNAVAILABLE`. Nothing was found,
but [the message](full-disks-named-ways-that-fail.md) was untrue on disks without a free byte.
