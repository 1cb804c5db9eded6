# F8: A replica waited for room beside its own damaged store

**How it showed.** On a disk without a free byte, a replica set its damaged store aside and then waited for the room to make an empty one.

**Cause.** Only a running replica deleted `store.damaged`, once its repair had ended or did not fit. A follower waited likewise, since it removed its damaged copy only after making the new one.

**Fix.** A start that the file system refuses for want of room deletes the damaged parts, and tries again at once. `Store::create` does the same with the store that it replaces.

**Tests.** `a_damaged_store_gives_way_to_its_repair_on_a_disk_without_a_free_byte` and `a_damaged_copy_gives_way_to_a_new_one_on_a_disk_without_a_free_byte`.

**Cost.** On such a disk the damaged files go before any peer has been heard. If a majority of the stores is damaged and their disks are all full, none is left to salvage by hand.

**What it does not do.** The space of the damaged store is not always enough for its repair, since a copy of the keys needs more room than it ends with. With 100 MB of keys and 95 MiB freed, the replica now
starts at once and says "out of disk space". It was ready two seconds after the other program's file had gone. With 50 MiB more it served, and with 100 MiB more it also had the log and was ready.

**Attacked.** By reading. No promised entry is lost: only parts that were set aside go, nothing reads those, and a replica whose configuration lists no other member sets no damaged part aside.
That guard goes by the configuration, which [was not enough](last-member-deleted-its-store.md) for a cluster that has shrunk to one.
Both parts go, also where one would do, and also sound ones that were set aside for a damaged identity.

**In the simulator.** Seeds 61238344 and 5028372 made an empty store on a disk without room for one. The simulated disk took any such write for a bug, where a real one refuses it and the server waits. It now refuses that one write,
and the replica is started again: `a_replica_without_space_for_an_empty_store_starts_once_there_is_some`.
