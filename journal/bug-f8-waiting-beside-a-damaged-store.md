# F8: A replica waits for room beside its own damaged store (open)

**How it showed.** On a disk without a free byte, a replica set its damaged store aside and then waited for the room to make an empty one.

**Cause.** Only a running replica deletes `store.damaged`.

**Test.** `a_damaged_store_gives_way_to_its_repair_on_a_disk_without_a_free_byte`, expected to fail.
