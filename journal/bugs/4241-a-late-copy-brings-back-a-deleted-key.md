# 4241: At a successor, a late copy can bring back a deleted or purged key

**Fixed.** It was what remained of [2905](2905-a-late-copy-replaced-its-writers-newer-write.md). **Found by** an independent tester (a model), who tried to break that fix.

**How it showed.** The late copy of a lost put was written if its client had since deleted the key in a transaction, or had put it and somebody else had deleted or purged it.

**Cause.** Only an old client's plain deletes were noted, and a transaction's delete of an absent key leaves no write. The seeds' oracle looked only at the entry just before the copy's.

**Fix.** An old client's puts are noted too, and its transaction's deletes before that is resolved. A range counts for all of that client's absent keys.

Noting puts alone, as the tester proposed, would fill the 16,384 buckets within a second of the brief's load, and then refuse most overtaken puts of new keys. So an absent key counts as written only if a second bucket also shows a delete since. That one holds the position of the old clients' last write, and not of the delete, so it stops changing once they are gone.

**Cost.** Up to 33,800 small rows in a cluster that has been restored, and there one more lookup for each delete.

**Tests.** `a_late_copy_brings_back_no_key_that_was_deleted_since_its_clients_later_request`, `a_flood_of_open_puts_of_new_keys_is_written_in_any_order`, and the seeds of succession.
