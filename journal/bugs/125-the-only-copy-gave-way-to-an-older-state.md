# 125: The only copies of an append were deleted, to make room for an older state

**Found by** an independent tester (a model), who was asked to break the fix of [414](414-unreadable-sector.md).

**How it showed.** Two of three replicas had acknowledged appends while the third was down, and then set their stores aside because of [418](418-failed-reads-stopped-the-cluster.md). The third's older state did not fit beside those, so both deleted them.

**Cause.** A damaged store gave way if other voters *existed*, whatever they held.

**Fix.** It gives way only once a peer reports that its store has synced the slot that ours had, which the anchor remembers.

**Cost.** A replica with too little space waits until such a peer is there.

**Two more ways,** known from reading, and fixed later.

- A start without room for an empty store deleted the damaged one, since it cannot reach a peer before it has a store. A folder now holds back 96 KiB and seven inodes, and gives up those instead.
  An empty store in memory was rejected on paper: it could report a slot as synced. If another program takes the room first, or only release 0.2.0 has run the folder, the start waits for space.
- Without its anchor, a replica took any peer for good enough. It now asks for the last slot that its WAL has left to a store. If that is lost too, it waits for a majority that works without it.

**Test.** `a_damaged_store_does_not_give_way_to_an_older_state` failed without the check.

`a_start_without_room_keeps_a_damaged_store_until_a_peer_has_what_it_held` and `a_damaged_store_does_not_give_way_to_an_older_state_without_its_anchor_either` failed without the later fixes.

At first, other users had access to `ballast/`. `data_keys_and_backups_are_private_and_an_old_folder_is_made_so` showed that, and it is now private.

## A folder without ballast

An independent tester (a model) showed that a damaged and full folder of 0.2.0 did not start, where that release did.

**Fix.** The empty store in memory is built after all. Its disk refuses every write once it is made, so it can report no slot as synced. The replica reaches its peers with it, and deletes the damaged store by
the same rule as before. It then starts again with a store on the disk, as it also does once there is room for the ballast.

**Cost.** One more start in the same process.

**Test.** `a_folder_without_ballast_starts_beside_its_damaged_store_on_a_full_disk` failed before.
