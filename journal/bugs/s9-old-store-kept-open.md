# S9: A caller with no rights kept a repaired replica down

**How it showed.** While a certificate without rights kept trying to append, a replica set its damaged store aside. The files stayed open
after they were deleted, so the disk had no room for the new copy.

**Cause.** An append that seems to be denied waits for a barrier. Its reply held a handle to the engine, and the engine held the reply. That
cycle outlived the engine's threads, and kept the old store.

**Fix.** An engine that stops answers every waiting call and refuses later ones, so no reply stays in it, whatever the reply holds.

**Test.** `a_call_that_waits_during_a_repair_does_not_keep_the_damaged_store_open`.

**Cost.** None.

**Attacked.** On real processes no deleted file stayed open, but the replica [never became ready](repaired-store-holds-values-twice.md), for another reason. By reading, replies wait in the mailbox, for a request, for a barrier or for the replica's own command, and a stop empties all four. A denied append now waits in a task, which
ends with the runtime, and its reply in the engine holds no handle.
