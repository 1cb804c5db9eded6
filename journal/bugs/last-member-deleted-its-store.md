# The last member of a cluster deleted its damaged store

**How it showed.** It was suspected by reading. Two of three members were removed. The last one's store was then damaged, and its disk was full at the next start. It deleted all that was left to salvage.

**Cause.** [A start without room deletes the damaged parts](f8-waiting-beside-a-damaged-store.md), to repair them from peers. It took the peers from the configuration, which still listed the old members.

**Fix.** An empty file in the data folder, `replicated`, says that other voters hold the log. A running replica keeps it true within 50 ms. Without it, a start waits for room and deletes nothing.

**Test.** `the_last_member_keeps_its_damaged_store_on_a_disk_without_a_free_byte`.

**Cost.** A folder whose store is damaged and whose disk is full at the very first start after the upgrade has no such file, so it waits for room, or for an operator to delete `store.damaged`.

**Attacked.** By reading only, through a rejoin, a removal, a cluster that grows from one, and a start on an empty store. In each the note is missing or true, and a missing one only makes a start wait.
A running replica deletes damaged parts only once it is repaired, or has no room for a peer's state. Nothing was found.
